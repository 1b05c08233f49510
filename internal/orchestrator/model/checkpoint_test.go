package model_test

import (
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Retention stores the State in place of the deleted events, so one that an earlier release wrote can never be folded again.
// The release with format version 2 wrote this file. It must not be regenerated.
func TestStateOfFormatVersion2KeepsItsObligations(t *testing.T) {
	data, err := os.ReadFile("testdata/state-format2.checkpoint")
	require.NoError(t, err)
	for range 2 {
		checkpoint, err := model.DecodeCheckpoint(data)
		require.NoError(t, err)
		state := checkpoint.State
		require.NoError(t, state.CheckInvariants())
		require.Len(t, state.ActiveJobs(), 7)
		require.Equal(t, "running", state.Targets["site/a/2"].Run.WantIDs[0])
		require.Equal(t, model.SourceOptional, state.Targets["site/late"].Wants[0].Source)
		require.Equal(t, model.SourceTaint, state.Targets["site/a/1"].Wants[0].Source)
		require.Equal(t, "site/a/1", state.Taints["open"].Frontier[0].Partition)
		require.Equal(t, "hq/prices", state.OutgoingTaints["outgoing"].Roots().At(0))
		require.NotEmpty(t, state.Stale["site/rollup/1"].RunID)
		require.Equal(t, state.Position, state.LastStalePosition)
		// The record of site/report shows its omitted input, so the State need not.
		require.Equal(t, []string{"site/resumed"}, slices.Collect(maps.Keys(state.Resumptions)))
		require.Equal(t, []string{"site/broken"}, state.Resumptions["site/resumed"].Inputs)
		data = checkpoint.Encode()
	}
}
