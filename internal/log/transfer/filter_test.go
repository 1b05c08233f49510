package transfer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// countingFilter hides every event, and has room for batchPositions in a batch.
type countingFilter struct {
	Filter
	batchPositions, positionCount, unscheduledCount, maxStepCount api.Position
	isInStep                                                      bool
}

func (f *countingFilter) Scan(positions eventlog.Range) (ScanResult, error) {
	count := min(positions.Last+1-positions.First, f.batchPositions-f.positionCount)
	f.positionCount += count
	if f.isInStep {
		f.maxStepCount = max(f.maxStepCount, count)
	} else {
		f.unscheduledCount += count
	}
	return ScanResult{Next: positions.First + count, IsEmpty: f.positionCount == 0}, nil
}

func (f *countingFilter) Flush(buffer []byte) ([]byte, error) {
	f.positionCount = 0
	return buffer, nil
}

func (f *countingFilter) runStep(step func() (int, error)) error {
	f.isInStep = true
	defer func() { f.isInStep = false }()
	_, err := step()
	return err
}

func TestOnlyAShortLiveTailIsScannedOutsideTheScheduler(t *testing.T) {
	for _, test := range []struct{ end, batchPositions, expectedBatches, expectedUnscheduled api.Position }{
		{maxLiveScanPositions, 65_536, 1, maxLiveScanPositions},
		{maxLiveScanPositions + 1, 65_536, 1, 0},
		{1_000_000, 65_536, 16, 0},
		{100_000, 10_000, 10, 0},
	} {
		filter, sender := &countingFilter{batchPositions: test.batchPositions}, NewSender(nil, 0)
		sender.filter, sender.scheduleScan, sender.request.first, sender.request.until = filter, filter.runStep, 1, test.end
		for range test.expectedBatches {
			require.LessOrEqual(t, sender.request.first, test.end, "a step ended a batch")
			require.NoError(t, sender.queueFiltered(sender.nextBatchAt, test.end))
		}
		require.Equal(t, test.end+1, sender.request.first)
		require.Equal(t, test.expectedUnscheduled, filter.unscheduledCount)
		require.LessOrEqual(t, filter.maxStepCount, api.Position(scanStepPositions))
	}
}
