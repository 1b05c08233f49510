package cli

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// configureJobEnvironment sets the variables and secrets that the jobs of a worker get.
func configureJobEnvironment(command *cobra.Command, config *worker.Config) error {
	workerLogin := readLogin(command)
	warnOfReadableCredentials(workerLogin.Identity)
	jobCertificate, _ := command.Flags().GetString("job-cert")
	loginVariables, err := exportJobLogin(workerLogin, jobCertificate)
	if err != nil {
		return err
	}
	config.InheritedVariables = slices.Concat(config.InheritedVariables, loginVariables, []string{"REALMLOG_NO_DISCOVERY"})
	config.Secrets = make(map[string]string)
	secretNames, _ := command.Flags().GetStringSlice("pass-env")
	for _, name := range secretNames {
		if slices.Contains(config.InheritedVariables, name) || strings.Contains(name, "=") {
			name, _, _ = strings.Cut(name, "=")
			return fmt.Errorf("--pass-env %s must be a name without a value, and not one that every job inherits", name)
		}
		if value := os.Getenv(name); value != "" {
			config.Secrets[name] = value
		} else {
			slog.Warn("a variable of --pass-env is not set, so the jobs that name it cannot run here", "name", name)
		}
	}
	if len(config.Secrets) == 0 {
		return nil
	}
	// A job has the same user ID, and could otherwise read the secrets from /proc.
	return unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0)
}

// warnOfReadableCredentials names the flags of the worker's credentials that are in files, which its jobs can read too.
func warnOfReadableCredentials(identity login.Identity) {
	paths := map[string]string{"--token-file": identity.TokenFile, "--password-file": identity.PasswordFile}
	if identity.Certificate != "" && identity.KeyPEM == "" {
		paths["--key"] = identity.ResolveKey()
	}
	for flag, path := range paths {
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			slog.Warn("jobs run with the worker's user ID, so they can read its credentials and act as the worker; "+
				"set REALMLOG_TOKEN from a file that only root can read", "flag", flag)
		}
	}
}
