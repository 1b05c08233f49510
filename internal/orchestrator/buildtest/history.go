package buildtest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/runhistory"
)

// Run is what a realm's log records about one run.
type Run = runhistory.Run

// Runs are in the order in which they were scheduled.
type Runs []*Run

// ForPartition returns the runs of one partition.
func (runs Runs) ForPartition(name string) (selected Runs) {
	for _, run := range runs {
		if run.Partition == name {
			selected = append(selected, run)
		}
	}
	return selected
}

// ListOutcomes returns for each run "live", "succeeded", or the reason of its failure or cancel.
func (runs Runs) ListOutcomes() []string {
	outcomes := make([]string, len(runs))
	for index, run := range runs {
		outcomes[index] = map[string]string{"": "live", "RunSucceeded": "succeeded"}[run.Ended.Type] + run.Reason
	}
	return outcomes
}

// ListPartitions returns the partition of each run.
func (runs Runs) ListPartitions() []string {
	names := make([]string, len(runs))
	for index, run := range runs {
		names[index] = run.Partition
	}
	return names
}

// CheckHistory returns the runs of realm. It fails the test if runhistory.Replay finds a violation.
func CheckHistory(t testing.TB, store api.Store, realm string) (runs Runs) {
	t.Helper()
	require.NoError(t, runhistory.Replay(context.Background(), store, realm, func(run *Run, event api.Event) {
		if event.Position == run.Scheduled.Position {
			runs = append(runs, run)
		}
	}))
	return runs
}
