package fault

import (
	"testing"

	"github.com/kolvana/realmlog/test/harness"
)

func TestPromisesHoldForPlacedMirrors(t *testing.T) {
	t.Parallel()
	p := newShortPlan(31, harness.Shape{Sites: 2, Nodes: 1, HQNodes: 5, Workers: 1}, classKill, classPause, classDisk, classPartition, classOutage, classLink)
	p.placesMirrors, p.BatchEvents, p.linkOutage = true, 64, p.linkOutage/2
	requireCoverage(t, p, "remote_read/ok")
}

func TestPromisesHoldWithStorageNodes(t *testing.T) {
	t.Parallel()
	p := newShortPlan(32, harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3, HQStorageNodes: 4}, classKill, classPause, classDisk)
	p.BatchEvents = 64
	requireCoverage(t, p, "remote_read/ok")
}
