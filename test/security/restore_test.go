package security_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/directory"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func TestRestoreTakesNoEventsFromANodeThatItsBackupRevokes(t *testing.T) {
	f := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}})
	f.WaitForMirror("hq", "site-01")
	config, err := node.LoadConfig(f.Node("site-01-1").ConfigPath)
	require.NoError(t, err)
	stolenFiles := map[string][]byte{}
	for _, path := range []string{config.TLS.Certificate, config.TLS.Key} {
		stolenFiles[path], err = os.ReadFile(path)
		require.NoError(t, err)
	}
	f.sendCommand("hq", "cert", "revoke", "site-01", "--yes", "--dir", t.TempDir())
	backup := filepath.Join(t.TempDir(), "hq.backup")
	f.sendCommand("hq", "backup", backup)

	// A valid certificate gives the site a continuation of the backup, which a thief would compute instead.
	f.runCert("node", "site-01-1", "--realm", "site-01", "--host", "127.0.0.1")
	f.waitForCode("", func() error { return f.appendEvent(f.NewClient("hq"), "hq/forged") })
	f.WaitForMirror("site-01", "hq")
	f.Kill("hq-1", "site-01-1")
	for path, content := range stolenFiles {
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	require.NoError(t, os.Remove(filepath.Join(config.DataDirectory, directory.FileName)))
	f.Wipe("hq-1")
	f.Restart("hq-1", "site-01-1")
	f.WaitForLeader("site-01")

	harness.WaitUntil(t, func(context.Context) error {
		// An earlier attempt may have succeeded without an answer.
		if result := f.RunCommand("hq", "restore", backup, "--yes"); result.ExitCode != 0 && !strings.Contains(result.Stderr, "already founded") {
			return errors.New(result.Stderr)
		}
		return nil
	})
	f.WaitForLeader("hq")
	_, err = f.NewClient("hq").ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/forged", History: api.CurrentHistory})
	require.Equal(t, api.CodeNotFound, api.CodeOf(err), "the restored log has an event that only the revoked node had: %v", err)
}
