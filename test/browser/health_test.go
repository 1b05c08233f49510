//go:build browser

package browser

import (
	"testing"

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
