package memory

import (
	"log/slog"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// heapLimitRatio leaves the rest to the index filters, which are outside the Go heap, and to the page cache.
const heapLimitRatio = 0.5

// SetHeapLimit makes the garbage collector keep the Go heap below half of the
// memory of the cgroup, or else of the machine, if it can. GOMEMLIMIT overrides it.
func SetHeapLimit() {
	provider := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)
	if _, err := memlimit.Set(memlimit.WithRatio(heapLimitRatio), memlimit.WithProvider(provider)); err != nil {
		slog.Warn("cannot derive a heap limit from the available memory; set GOMEMLIMIT", "error", err)
	}
}
