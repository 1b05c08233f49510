package fault

import (
	"testing"

	"github.com/kolvana/realmlog/test/harness"
)

func TestConsumerGroupsKeepTheirPromisesUnderNodeAndMemberFaults(t *testing.T) {
	t.Parallel()
	p := newShortPlan(38, harness.Shape{Sites: 2, Nodes: 1, HQNodes: 3}, classKill, classPause, classPartition, classClock, classLink)
	p.GroupMembers = 3
	requireCoverage(t, p, "client:group_page", "http:group_page", "group_repeated_events")
}
