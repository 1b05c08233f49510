package fault

import (
	"testing"

	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/harness"
)

func configurePlacement(options *harness.Options) {
	configureOthers := options.ConfigureNode
	options.ConfigureNode = func(config *node.Config) {
		config.MinPlacedEvents = 1
		if configureOthers != nil {
			configureOthers(config)
		}
	}
}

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
