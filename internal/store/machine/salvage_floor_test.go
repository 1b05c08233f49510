package machine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestUncommittedEventsOmitAnAppendThatAnUnappliedFloorRefuses(t *testing.T) {
	leader := openSmallFiles(t, nil, nil)
	require.Empty(t, tryAppend(leader, "site/a", formatDatedID(machinetest.StartTime, 1), false))
	deleteEverything(t, leader)
	floorEntryCount := len(leader.Entries)
	require.Equal(t, api.CodeEventIDExpired, tryAppend(leader, "site/a", formatDatedID(machinetest.StartTime, 2), false))
	acknowledged := machinetest.NewAppend("site/a", "acknowledged")
	acknowledged[0].ExpectedVersion = 0
	require.NoError(t, leader.Commit(machine.EncodeAppend(acknowledged))[0].Err)

	// The pages of the checkpoint are in the WAL or in the log, depending on appliedCount.
	for appliedCount := 1; appliedCount <= floorEntryCount; appliedCount++ {
		survivor := openSmallFiles(t, nil, nil)
		survivor.ApplyProposed(leader.Entries[:appliedCount]...)
		events, err := survivor.View().ListUncommittedEvents(survivor.View().Position(), leader.Entries[appliedCount:])
		require.NoError(t, err)
		last := events[len(events)-1]
		require.Equal(t, []any{"acknowledged", leader.View().Position()}, []any{last.ID, last.Position}, appliedCount)
	}
}
