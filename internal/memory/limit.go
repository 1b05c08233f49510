package memory

import (
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// heapLimitRatio leaves the rest to the index filters, which are outside the Go heap, and to the page cache.
const heapLimitRatio = 0.5

// ReadAvailableHeapBytes returns half of the memory of the cgroup, or else of the machine.
func ReadAvailableHeapBytes() (uint64, error) {
	totalBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return uint64(float64(totalBytes) * heapLimitRatio), err
}

// SetHeapLimit makes the garbage collector keep the Go heap below
// ReadAvailableHeapBytes, if it can. GOMEMLIMIT overrides it.
func SetHeapLimit() {
	if _, err := memlimit.Set(memlimit.WithRatio(1), memlimit.WithProvider(ReadAvailableHeapBytes)); err != nil {
		slog.Warn("cannot derive a heap limit from the available memory; set GOMEMLIMIT", "error", err)
	}
}
