package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeapLimitRisesInStepsUpToItsMaximum(t *testing.T) {
	for liveMiB, expectedMiB := range map[int64]int64{0: 1024, 640: 1024, 700: 1152, 800: 1280, 1000: 1408, 5000: 1408} {
		require.Equal(t, expectedMiB<<20, computeHeapLimit(1<<30, liveMiB<<20, 0), liveMiB)
	}
}

func TestHeapLimitRisesOnlyIntoMemoryThatIsNotMapped(t *testing.T) {
	for mappedMiB, expectedMiB := range map[int64]int64{256: 1408, 257: 1280, 512: 1152, 608: 1024, 5000: 1024} {
		require.Equal(t, expectedMiB<<20, computeHeapLimit(1<<30, 1<<30, mappedMiB<<20), mappedMiB)
	}
}

func TestHeapLimitFollowsTheLiveHeap(t *testing.T) {
	const baseLimit = 64 << 20
	waitForLimit := func(expected int64) {
		require.Eventually(t, func() bool {
			runtime.GC()
			return debug.SetMemoryLimit(-1) == expected
		}, time.Minute, time.Millisecond)
	}
	adjustHeapLimit(baseLimit)
	live := make([]byte, baseLimit)
	waitForLimit(baseLimit / 8 * 11)
	AddMappedBytes(baseLimit)
	waitForLimit(baseLimit)
	AddMappedBytes(-baseLimit)
	waitForLimit(baseLimit / 8 * 11)
	runtime.KeepAlive(live)
	waitForLimit(baseLimit)
}

func TestHeapLimitFitsA32BitAddressSpace(t *testing.T) {
	require.EqualValues(t, 1<<30, computeAvailableHeapBytes(128<<30, 32))
	require.EqualValues(t, uint64(64<<30), computeAvailableHeapBytes(128<<30, 64))
}
