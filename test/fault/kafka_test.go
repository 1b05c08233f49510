package fault

import (
	"testing"
	"time"

	"github.com/kolvana/realmlog/test/harness"
)

func TestKafkaPartitionsHaveNoGapWhileNodesAreKilled(t *testing.T) {
	t.Parallel()
	p := newShortPlan(37, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, classKill, classOutage)
	p.hasKafkaConsumer = true
	p.duration = 10 * time.Second
	requireCoverage(t, p, "kafka:subscription")
}
