package consumergroup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// blockAfterLastEvent stops the acknowledgements of m, and returns the event of its last one.
func (m *testMember) blockAfterLastEvent() (last api.Event) {
	m.updateRecord(func() { last, m.events, m.isBlocked = m.events[len(m.events)-1], nil, true })
	return last
}

func TestRepeatedAcknowledgePassesNoEventOfShardsThatWereTakenOver(t *testing.T) {
	runWithShardKey(t, api.ShardByStream, func(t *testing.T, f *fixture) {
		members := f.startMembers(2)
		survivor, leaving := members[0], members[1]
		leaving.setBlocked(true)
		for streamIndex := range 40 {
			f.appendEvent(f.sites[0], streamIndex)
		}
		time.Sleep(settleTime)
		last := survivor.blockAfterLastEvent()
		// One stream of the leaving member has events before and after last.
		f.appendEvent(f.sites[0], slices.Index(f.eventIDs, listReceived(leaving)[0]))
		time.Sleep(settleTime)
		pending := listReceived(leaving)
		require.NoError(t, leaving.Close())
		time.Sleep(settleTime)

		survivor.Acknowledge(last)
		require.NoError(t, survivor.Close())
		require.ElementsMatch(t, pending, listReceived(f.startMembers(1)...))
	})
}

func TestRepeatedAcknowledgePassesNoEventThatPrecedesItsRedelivery(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		resetGroup := func() {
			_, err := Reset(t.Context(), f.hq, groupName, api.ResetToStart, false)
			require.NoError(t, err)
			time.Sleep(settleTime)
		}
		ids := f.appendRound()
		member := f.startMembers(1)[0]
		member.blockAfterLastEvent()
		resetGroup()
		member.setBlocked(false)
		time.Sleep(settleTime)
		require.Equal(t, ids, listReceived(member))
		require.Zero(t, f.describeGroup().LagEvents, "the redelivered event can be acknowledged")

		last := member.blockAfterLastEvent()
		resetGroup()
		member.Acknowledge(last)
		require.NoError(t, member.Close())
		require.Equal(t, ids, listReceived(f.startMembers(1)...))
	})
}

func TestRedeliveredEventCanBeAcknowledgedIfItIsTheOnlyOne(t *testing.T) {
	runForEachShardKey(t, func(t *testing.T, f *fixture) {
		f.options.Types = []string{"Reading"}
		ids := []string{f.appendEvent(f.sites[0], 0)}
		member := f.startMembers(1)[0]
		_, err := Reset(t.Context(), f.hq, groupName, api.ResetToStart, false)
		require.NoError(t, err)
		time.Sleep(settleTime)
		require.Equal(t, slices.Repeat(ids, 2), listReceived(member))
		require.Zero(t, f.describeGroup().LagEvents)
	})
}
