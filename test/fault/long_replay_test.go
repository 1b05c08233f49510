package fault

import (
	"testing"

	"github.com/kolvana/realmlog/test/harness"
)

// The restricted user is granted every second group of streams, and so a part of most blocks.
func TestPromisesHoldForLongReplaysWhileNodesDieOrLag(t *testing.T) {
	p := newExtendedPlan(31, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, classKill, classPause, classPartition)
	p.LongReplayers, p.BatchEvents, p.extendedRate = 4, 250, 1
	requireCoverage(t, p, "long_replayer:merged_replay", "long_restricted_replayer:merged_replay")
}
