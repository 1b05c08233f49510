package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplayOfOnlyUnknownOriginsFails(t *testing.T) {
	local := startRestoreFleet(t, 1)
	local.appendBatch(100, 1)
	local.WaitForMirror("hq", "site-01")
	for _, flags := range [][]string{{"--origin", "site-1"}, {"--origin", "site-1", "--consumer", "stock"}, {"--origin", "site-1", "--group", "stock"}, {"--realm", "site-1", "--group", "stock"}} {
		local.requireFailure("unknown_realm", "hq", append([]string{"replay"}, flags...)...)
	}
	require.NotContains(t, local.requireSuccess("hq", "group", "list"), "stock")
	// A site that has not connected yet does not stop the replay of others, or of a pattern.
	local.requireSuccess("hq", "replay", "--type", "Unused", "--origin", "site-02", "--origin", "site-01")
	local.requireSuccess("hq", "replay", "--origin", "plant-*")
	local.requireSuccess("hq", "replay", "--realm", "site-01", "--group", "stock")
}
