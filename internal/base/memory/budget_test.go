package memory

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// sumPeakBytes returns the most memory of the uses before end.
func sumPeakBytes(budget Budget, end Use) (byteCount int64) {
	for use := range end {
		byteCount += int64(float64(budget[use]) * shares[use].peakFactor)
	}
	return byteCount
}

func TestSharesFitTheHeapLimitAndTheMemory(t *testing.T) {
	for _, memoryMiB := range []int64{512, 768, 1024, 1536, 1900, 2048, 3000, 4096, 8192, 65_536, 1 << 20} {
		for _, hasArchive := range []bool{false, true} {
			memoryBytes := memoryMiB << 20
			budget := DivideMemory(memoryBytes/2, hasArchive)
			// One upload to the archive has a fixed size.
			if !hasArchive || memoryMiB >= 2048 {
				require.LessOrEqual(t, sumPeakBytes(budget, Filters), memoryBytes/2, "%d MiB, hasArchive %t", memoryMiB, hasArchive)
			}
			if !hasArchive || memoryMiB >= 1024 {
				require.LessOrEqual(t, sumPeakBytes(budget, useCount), memoryBytes, "%d MiB, hasArchive %t", memoryMiB, hasArchive)
			}
		}
	}
}

func TestEveryUseHasALimitThatNeverFallsWithMoreMemory(t *testing.T) {
	var previous Budget
	for _, heapBytes := range []int64{0, MinHeapBytes, 1 << 30, 1 << 40, math.MaxInt64} {
		budget := DivideMemory(heapBytes, true)
		for use, byteCount := range budget {
			require.GreaterOrEqual(t, byteCount, max(previous[use], 1), "use %d, heapBytes %d", use, heapBytes)
		}
		previous = budget
	}
}
