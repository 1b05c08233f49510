package interfaces

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// TestCommands runs each script in testdata against its own local fleet of hq and site-01.
func TestCommands(t *testing.T) {
	t.Parallel()
	scripts, err := filepath.Glob("testdata/*.txtar")
	require.NoError(t, err)
	require.NotEmpty(t, scripts)
	for _, script := range scripts {
		t.Run(filepath.Base(script), func(t *testing.T) {
			t.Parallel()
			local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 1, Workers: 1}, WorkerSlots: 4})
			control := httptest.NewServer(fleet.NewControlHandler(local.Fleet))
			t.Cleanup(control.Close)
			leader, nodes := local.WaitForLeader("site-01"), local.Realm("site-01").Nodes
			binaryDirectory, follower := t.TempDir(), nodes[slices.IndexFunc(nodes, func(node *fleet.Node) bool { return node != leader })]
			require.NoError(t, os.Symlink(harness.BuildBinary(t), filepath.Join(binaryDirectory, "realmlog")))
			testscript.RunT(sequentialT{t}, testscript.Params{Files: []string{script}, Setup: func(environment *testscript.Env) error {
				environment.Setenv("PATH", fmt.Sprintf("%s%c%s", binaryDirectory, os.PathListSeparator, os.Getenv("PATH")))
				environment.Setenv("GORACE", "atexit_sleep_ms=0")
				environment.Setenv("REALMLOG_CONTROL", control.Listener.Addr().String())
				environment.Setenv("LEADER_GRPC", leader.GRPCAddress)
				environment.Setenv("FOLLOWER", follower.Name)
				environment.Setenv("FOLLOWER_GRPC", follower.GRPCAddress)
				environment.Setenv("FOLLOWER_HTTP", follower.HTTPAddress)
				return nil
			}})
		})
	}
}

// sequentialT keeps a script from waiting for a parallel test slot while it
// holds a fleet slot, which the tests in those slots may be waiting for.
type sequentialT struct{ *testing.T }

func (sequentialT) Parallel() {}

func (sequentialT) Verbose() bool { return testing.Verbose() }

func (t sequentialT) Run(_ string, run func(testscript.T)) { run(t) }

func TestStatusShowsAnUnknownBacklogForACutSite(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	local.WaitForMirror("hq", "site-01")
	require.Regexp(t, `MIRROR OF.*\nsite-01 +\S+ ago +1 +0 +\d+ +0s`, local.RunCommand("hq", "status").Stdout)
	local.Cut("site-01")
	local.WaitForStatus("hq-1", func(status api.Status) bool { return !status.Links[0].Connected })
	require.Regexp(t, `MIRROR OF.*\nsite-01 +\S+ ago +1 +unknown +\d+ +unknown`, local.RunCommand("hq", "status").Stdout)
}
