package monitoring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

func TestMetricsFollowTheLagOfAGroup(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	const lagEvents, lagSeconds = `realmlog_group_lag_events{group="stock"}`, `realmlog_group_lag_seconds{group="stock"}`
	consumeAll := func() {
		require.Zero(t, local.RunCommand("hq", "replay", "--group=stock", "--stream-prefix=site-01/item").ExitCode)
		waitForSamples(t, local, "hq-1", map[string]float64{lagEvents: 0, lagSeconds: 0, `realmlog_group_members{group="stock"}`: 0})
	}
	consumeAll()
	for range 3 {
		require.Zero(t, local.RunCommand("site-01", "append", "site-01/item", "--type=Counted", "--data={}").ExitCode)
	}
	local.WaitForMirror("hq", "site-01")
	samples := scrapeNode(t, local, "hq-1")
	require.GreaterOrEqual(t, samples[lagEvents], 3.0)
	require.Positive(t, samples[lagSeconds])
	consumeAll()
}
