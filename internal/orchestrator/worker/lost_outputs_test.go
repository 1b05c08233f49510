package worker_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestLostLargeOutputIsRebuilt(t *testing.T) {
	for _, fault := range []string{"deleted", "damaged", "worker stopped"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, 0)
			stop, wait := f.startWorker("first")
			f.startJob("large", `head -c 16777217 /dev/zero > "$REALMLOG_OUTPUT"`)
			lost := f.awaitOutput("large")
			file := filepath.Join(f.directory, "outputs-first", filepath.Base(lost.URI))
			switch fault {
			case "deleted":
				require.NoError(t, os.Remove(file))
			case "damaged":
				require.NoError(t, os.Truncate(file, 1))
			default:
				stop()
				require.NoError(t, wait())
				f.startWorker("second")
			}
			f.startJob("hash", `sha256sum < "$REALMLOG_INPUT_DIR/site/large" > "$REALMLOG_OUTPUT"`, setInputs("large"))
			run := f.awaitRun("hash")
			require.Equal(t, api.RunSucceeded, run.State, run.Message)
			require.NotEqual(t, lost.RunID, run.Inputs[0].RunID)
			require.Contains(t, string(f.awaitOutput("hash").Data), lost.SHA256)
		})
	}
}
