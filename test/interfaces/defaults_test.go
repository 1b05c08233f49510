package interfaces

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTimeFiltersDoNotMakeAConsumerSkipEvents(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	node.post(t, "/v1/streams/hq/first", formatAppend(0, 1, "0"))
	require.Contains(t, local.RunCommand("hq", "replay", "--consumer=warehouse", "--since=24h").Stdout, "hq/first")
	node.post(t, "/v1/streams/hq/second", formatAppend(0, 1, "0"))
	resumed := local.RunCommand("hq", "replay", "--consumer=warehouse", "--since=0s").Stdout
	require.Contains(t, resumed, "hq/second")
	require.NotContains(t, resumed, "hq/first")

	require.Contains(t, local.RunCommand("hq", "replay", "--consumer=daily", "--until=2200-01-01").Stderr, "needs a realm to use until")
	require.Contains(t, local.RunCommand("hq", "replay", "--consumer=daily", "--until=2200-01-01", "--realm=hq").Stdout, "hq/second")
}

func TestEmptyEventIDFlagIsRefused(t *testing.T) {
	t.Parallel()
	local, _ := startSingleNode(t)
	require.Contains(t, local.RunCommand("hq", "append", "hq/a", "--type=Opened", "--data={}", "--id=").Stderr, "event id is required")
	require.NotContains(t, local.RunCommand("hq", "streams").Stdout, "hq/a")
}
