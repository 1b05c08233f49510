package security_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

func TestInvalidCertAndUserCommandsChangeNothing(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runWords := func(words string, expectedExitCode int) string {
		command := harness.NewCommand(t.Context(), t, strings.Fields(words)...)
		command.Dir, command.Stdin = directory, strings.NewReader("long secret\r\n")
		output, _ := command.CombinedOutput()
		require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), "%s: %s", words, output)
		return string(output)
	}
	runWords("cert ca", 0)
	runWords("cert client a --realm hq", 0)
	runWords("user add a --grant read:hq/ --write-token a.token --password-stdin", 0)
	listState := func() string { return runWords("user list", 0) + runWords("cert list", 0) }
	state := listState()
	require.Regexp(t, `a +true +true +read:hq/\n`, state)
	for words, expected := range map[string]string{
		"cert ca":                              "already exists",
		"cert client ../a --realm hq":          `name "../a"`,
		"cert node a --realm hq --host a:7401": `host "a:7401"`,
		"cert revoke hq":                       "pass --yes",
		"cert revoke hq/ --yes":                "no certificate",
		"cert revoke hq --serial= --yes":       "no certificate",
		"user add a --grant admin":             "--replace",
		"user add b --grant read:":             `grant "read:"`,
		"user add b --grant read:hq/*":         "without wildcards",
		"user add b --write-token a.token":     "already exists",
		"user remove a":                        "pass --yes",
		"user remove b --yes":                  `no user "b"`,
	} {
		require.Contains(t, runWords(words, 1), expected)
	}
	require.Equal(t, state, listState())
	for _, name := range []string{"a.token", "users.yaml", "certs/ca.key", "certs/hq/client-a.key"} {
		info, err := os.Stat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode(), name)
	}
	users, err := os.ReadFile(filepath.Join(directory, "users.yaml"))
	require.NoError(t, err)
	require.NotRegexp(t, "rlt_|long secret", string(users))
}

func TestLocalFleetLeavesTheFilesOfADeploymentUnchanged(t *testing.T) {
	t.Parallel()
	withCA, withConfig := t.TempDir(), t.TempDir()
	runCommand(t, "cert", "ca", "--dir", withCA+"/certs")
	runCommand(t, "cert", "node", "hq-1", "--realm", "hq", "--host", "localhost", "--dir", withCA+"/certs")
	require.NoError(t, os.Mkdir(withConfig+"/config", 0o700))
	require.NoError(t, os.WriteFile(withConfig+"/config/hq-1.yaml", []byte("realm: hq\n"), 0o600))
	for directory, name := range map[string]string{withCA: "certs/hq/node-hq-1.key", withConfig: "config/hq-1.yaml"} {
		expected, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		local, err := fleet.New(fleet.Options{Shape: fleet.Shape{HQNodes: 1}, Directory: directory, TLS: true})
		if err == nil {
			local.Close(0)
		}
		require.ErrorContains(t, err, "use another")
		actual, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}

func TestRestoreFromAMirrorUsesOneCertificatePerRealm(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	require.NoError(t, f.appendEvent(f.NewClient("site-01"), "site-01/a"))
	f.WaitForMirror("hq", "site-01")
	f.Wipe("site-01-1")
	f.Restart("site-01-1")
	f.FetchStatus("site-01-1")
	f.WaitForStatus("hq-1", func(status api.Status) bool { return !fleet.FindLinkStatus(status, "site-01").Connected })
	site := []string{
		"--endpoint", f.Node("site-01-1").GRPCAddress,
		"--ca", f.Certificates().AdminLogin().CA, "--cert", f.locateCertificate("site-01", "node-site-01-1"),
	}
	restore := slices.Concat([]string{"restore", "--yes", "--from-mirror", f.Node("hq-1").GRPCAddress}, site)
	require.Contains(t, harness.RunCommand(t, restore...).Stderr, `is for realm "site-01", not "hq"`)
	runCommand(t, append(restore, "--mirror-cert", f.locateCertificate("hq", "node-hq-1"))...)
	require.Contains(t, runCommand(t, append([]string{"read", "site-01/a"}, site...)...), "Reading")
}
