//go:build browser

package browser

import (
	"testing"

	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/test/harness"
)

func TestDeadNodesAndALostMajorityAreShown(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}})
	console := openPage(t, local.Node("hq-1").URL("/"))
	local.Kill("site-01-2", "hq-2")
	console.waitForText("site-01: unreachable: site-01-2", "degraded", "hq-2 unreachable", "hq-1 ready")
	local.Kill("hq-3")
	console.waitForText("hq-1 no leader", "hq-3 unreachable")
}

func TestFailuresOfTheLocalRealmAreWarningsThatLeadToTheirCause(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1, Workers: 1}})
	hq := local.NewClient("hq")
	report := buildtest.NewShellJob("report/{day}", "true", t.TempDir())
	report.Inputs = []string{"rollup/{day}"}
	rollup := buildtest.NewShellJob("rollup/{day}", "exit 3", t.TempDir())
	rollup.MaxAttempts = 1
	applyJobs(t, hq, report, rollup)
	createWant(t, hq, "daily", "hq/report/1")

	console := openPage(t, local.Node("hq-1").URL("/"))
	console.clickLink("hq: wants that failed in the last hour: 2")
	console.waitForText("daily failed hq/report/1")
	console.clickLink("Partitions")
	console.waitForResult(cellLabels, "hq/report/1: blocked", "hq/rollup/1: failed")
	console.openView("#/partitions?state=failed")
	console.waitForText("hq/rollup/1 failed", "hq/report/1 daily input hq/rollup/1 failed")
	console.saveScreenshot("failed")
}

func TestPausedNodeIsMarkedBeforeItsRequestsFail(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 1}})
	console := openPage(t, local.Node("hq-1").URL("/"))
	console.waitForText("hq-1 ready")
	local.Pause("hq-1")
	console.waitForText("has stopped answering", "hq-1 unknown")
	local.Resume("hq-1")
	console.waitForCount("#silence:empty", 1)
	console.waitForText("hq-1 ready")
}
