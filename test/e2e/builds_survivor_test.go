package e2e

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

// killWorkerAndSupervisor returns the descendant in its own session of a job whose run has then expired.
func killWorkerAndSupervisor(t *testing.T) (*harness.Fleet, buildtest.ProcessTree) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}, LeaseTimeout: expiringLeaseTimeout})
	hq := connectBuilds(t, local, "hq")
	hq.applyScript(`[ $REALMLOG_ATTEMPT = 1 ] || exit 0
		setsid sh -c 'printf "%s\n" $0 $PPID $$ > "$TEST_DIRECTORY/a.pids"; exec sleep 300' $PPID & wait`)
	hq.wantItem("a")
	tree := buildtest.AwaitProcessTree(t, hq.directory, "a")
	descendant := tree[2:]
	t.Cleanup(func() {
		if descendant.CountAlive() > 0 {
			_ = syscall.Kill(descendant[0], syscall.SIGKILL)
		}
	})
	// The pause keeps the worker from reacting to the exit of its supervisor.
	local.Pause("hq-worker-1")
	require.NoError(t, syscall.Kill(tree[0], syscall.SIGKILL))
	local.Kill("hq-worker-1")
	hq.awaitOutcomes("lease_expired")
	return local, descendant
}

func TestRestartedWorkerKillsTheDescendantThatSurvivedItsPredecessor(t *testing.T) {
	local, descendant := killWorkerAndSupervisor(t)
	local.Restart("hq-worker-1")
	descendant.AwaitExit(t)
	connectBuilds(t, local, "hq").awaitOutcomes("lease_expired", "succeeded")
}

func TestWorkerUnitKillsEveryProcessOfItsControlGroup(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/systemd/realmlog-worker.service")
	require.NoError(t, err)
	require.Regexp(t, `(?m)^KillMode=(mixed|control-group)$`, string(unit))
	require.NotContains(t, string(unit), "SendSIGKILL=")
}
