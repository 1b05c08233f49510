package e2e

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/test/harness"
)

func TestLearnerIsNotPromotedWhileAReadableMirrorEventWouldLackAMajority(t *testing.T) {
	t.Parallel()
	// The event must become readable just before the learner's report. Which sync delay gives that order depends on the host's speed.
	for _, syncDelay := range []time.Duration{0, 150 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(syncDelay.String(), func(t *testing.T) { appendDuringPromotion(t, syncDelay) })
	}
}

// appendDuringPromotion appends a large event at the site just after a learner has caught up. One voter is down and the
// learner's links stall on that event, so it reaches two nodes. They are a majority of three voters, but not of four.
func appendDuringPromotion(t *testing.T, learnerSyncDelay time.Duration) {
	const mtuBytes, observationTime = 8 << 10, 2 * time.Second
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, SpareNodes: 1, ProxyPeers: true})
	site, hq := local.NewClient("site-01"), local.Realm("hq")
	learner, large := hq.SpareNodes[0], newAppendOfIDs("site-01/image", api.NoStream, "large")
	large.Events[0].Data = make([]byte, 32*mtuBytes)
	_, _ = rand.Read(large.Events[0].Data)
	require.NoError(t, hq.SetPeerLinks(learner.Name, linkproxy.Settings{RTTMilliseconds: 100, MTUBytes: mtuBytes}))
	require.NoError(t, local.NewClient("hq").AddMember(t.Context(), learner.Member()))
	local.Kill("hq-3")
	newRecordingWriter(t, local, "site-01").appendEvents(1)
	initialEnd := local.WaitForMirror("hq", "site-01")

	local.SetSyncDelay(learner.Name, learnerSyncDelay)
	local.Restart(learner.Name)
	local.WaitForStatus(learner.Name, func(status api.Status) bool { return fleet.FindMirrorStatus(status, "site-01").Position >= initialEnd })
	results, err := appendUntilAnswered(t.Context(), site, large)
	require.NoError(t, err)
	start := time.Now()
	local.WaitForStatus("hq-1", func(status api.Status) bool {
		if harness.ContainsMember(status.Members, learner.Member()) {
			require.Less(t, fleet.FindMirrorStatus(status, "site-01").Position, results[0].Position, "the readable position of four voters")
		}
		return time.Since(start) > observationTime
	})

	local.SetSyncDelay(learner.Name, 0)
	require.NoError(t, hq.SetPeerLinks(learner.Name, linkproxy.Settings{}))
	local.WaitForStatus("hq-1", func(status api.Status) bool { return harness.ContainsMember(status.Members, learner.Member()) })
	local.WaitForPosition("hq", "site-01", results[0].Position)
}
