package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/runhistory"
)

// tallyRun counts one run whose last event has eventType and reason.
func tallyRun(eventType, reason string) *RunTally {
	var tally RunTally
	tally.countEvent(&runhistory.Run{}, api.Event{NewEvent: api.NewEvent{Type: model.TypeRunScheduled}}, false)
	last := api.Event{NewEvent: api.NewEvent{Type: eventType, Seal: eventType != model.TypeRunHeartbeat}}
	tally.countEvent(&runhistory.Run{Reason: reason}, last, false)
	return &tally
}

func TestBuildsVerificationRefusesALogThatDiffersFromTheAnswers(t *testing.T) {
	require.NoError(t, tallyRun(model.TypeRunSucceeded, "").checkTotals(1, 0))
	require.NoError(t, tallyRun(model.TypeRunCanceled, model.ReasonNoWants).checkTotals(0, 1))
	require.ErrorContains(t, tallyRun(model.TypeRunSucceeded, "").checkTotals(2, 0), "2 partitions were reported as built")
	require.ErrorContains(t, tallyRun(model.TypeRunCanceled, model.ReasonNoWants).checkTotals(0, 2), "of 2 live runs")
	require.ErrorContains(t, tallyRun(model.TypeRunHeartbeat, "").checkTotals(0, 0), "0 of 1 runs have a terminal event")
	require.ErrorContains(t, tallyRun(model.TypeRunFailed, model.ReasonLaunchFailed).checkTotals(0, 1), "ended with RunFailed")
}

func TestBuildsGateFailsOnAnElectionOrALeaseExpiry(t *testing.T) {
	result := BuildsResult{Elections: 1}
	for _, reason := range []string{model.ReasonLeaseExpired, model.ReasonNotStarted} {
		tally := tallyRun(model.TypeRunFailed, reason)
		require.NoError(t, tally.checkTotals(0, 1))
		result.addSite(&buildSite{tally: *tally})
	}
	result.evaluateGate()
	require.Equal(t, []string{"1 elections", "2 false lease expiries"}, result.GateViolations)
	require.False(t, result.GateHolds)
}
