package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/auth/login"
)

// addCredentialFlags defines no flag for a secret itself, because other users can read a process's arguments.
func addCredentialFlags(flags *pflag.FlagSet) {
	flags.String("ca", "", "CA certificate `file`, which enables TLS ($REALMLOG_CA)")
	flags.String("node-realm", "", "send credentials only to nodes of this `realm` ($REALMLOG_NODE_REALM)")
	flags.String("cert", "", "client certificate `file` ($REALMLOG_CERT)")
	flags.String("key", "", "private key `file` ($REALMLOG_KEY; default: --cert with the extension .key)")
	flags.String("token-file", "", "`file` with a token ($REALMLOG_TOKEN_FILE, or the token in $REALMLOG_TOKEN)")
	flags.String("user", "", "user `name` for a password ($REALMLOG_USER)")
	flags.String("password-file", "", "`file` with a password ($REALMLOG_PASSWORD_FILE, or the password in $REALMLOG_PASSWORD)")
}

type defaultLoginKey struct{}

// setDefaultLogin sets what readLogin returns if neither flags nor the environment say otherwise.
func setDefaultLogin(command *cobra.Command, settings login.Settings) {
	command.SetContext(context.WithValue(command.Context(), defaultLoginKey{}, settings))
}

// readLogin takes the identity as a whole from the flags, or else the
// environment, so that an exported token cannot override --cert.
func readLogin(command *cobra.Command) login.Settings {
	readFlag := func(name string) string {
		value, _ := command.Flags().GetString(name)
		return value
	}
	identity := login.Identity{
		Certificate: readFlag("cert"), Key: readFlag("key"), TokenFile: readFlag("token-file"),
		User: readFlag("user"), PasswordFile: readFlag("password-file"),
	}
	environment := login.ReadEnvironment()
	if identity.PasswordFile != "" {
		identity.User = cmp.Or(identity.User, environment.User)
	} else if identity.User != "" {
		identity.Password, identity.PasswordFile = environment.Password, environment.PasswordFile
	}
	defaults, _ := command.Context().Value(defaultLoginKey{}).(login.Settings)
	return login.Settings{
		CA:        cmp.Or(readFlag("ca"), environment.CA, defaults.CA),
		NodeRealm: cmp.Or(readFlag("node-realm"), environment.NodeRealm, defaults.NodeRealm),
		Identity:  cmp.Or(identity, environment.Identity, defaults.Identity),
	}
}

// resolveJobLogin returns the checked settings of a worker's jobs. Its paths are
// absolute, because each job has its own working directory.
func resolveJobLogin(ca, certificate string) (login.Settings, error) {
	settings := login.Settings{CA: ca}
	if settings.Certificate = certificate; certificate != "" {
		settings.Key = settings.ResolveKey()
	}
	_, err := login.Load(settings)
	for _, path := range []*string{&settings.CA, &settings.Certificate, &settings.Key} {
		if err == nil && *path != "" {
			*path, err = filepath.Abs(*path)
		}
	}
	return settings, err
}

// exportJobLogin replaces the worker's credentials in the environment of this
// process with those of its jobs, and returns the names of the variables.
func exportJobLogin(worker login.Settings, jobCertificate string) (names []string, err error) {
	job, err := resolveJobLogin(worker.CA, jobCertificate)
	if err != nil {
		return nil, fmt.Errorf("--job-cert: %w", err)
	}
	job.NodeRealm = worker.NodeRealm
	for name, value := range job.MapVariables() {
		if *value == "" {
			err = errors.Join(err, os.Unsetenv(name))
		} else {
			names, err = append(names, name), errors.Join(err, os.Setenv(name, *value))
		}
	}
	if worker.Token != "" || worker.Password != "" {
		// A job has the same user ID, and could otherwise read the secret from /proc.
		err = errors.Join(err, unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0))
	}
	return names, err
}
