package security_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
