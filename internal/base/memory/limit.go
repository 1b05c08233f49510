// Package memory sets the garbage collection policy of a node, and divides its memory.
package memory

import (
	"cmp"
	"log/slog"
	"math/bits"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// heapLimitRatio leaves the rest to the index filters, which are outside the Go heap, and to the page cache.
const heapLimitRatio = 0.5

// max32BitMemoryBytes is the address space on which a 32-bit process can count.
const max32BitMemoryBytes = 2 << 30

// ReadAvailableHeapBytes returns half of the memory of the cgroup, or else of the machine, as far as the process can address it.
func ReadAvailableHeapBytes() (uint64, error) {
	totalBytes, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return computeAvailableHeapBytes(totalBytes, bits.UintSize), err
}

func computeAvailableHeapBytes(totalBytes uint64, addressBits int) uint64 {
	if addressBits == 32 {
		totalBytes = min(totalBytes, max32BitMemoryBytes)
	}
	return uint64(float64(totalBytes) * heapLimitRatio)
}

// SetHeapLimit makes the garbage collector keep the Go heap below
// ReadAvailableHeapBytes, or up to 3/8 more while most of that is live and the indexes leave room.
// GOMEMLIMIT overrides it with a fixed limit.
func SetHeapLimit() {
	limit, err := memlimit.Set(memlimit.WithRatio(1), memlimit.WithProvider(ReadAvailableHeapBytes))
	if err != nil {
		slog.Warn("cannot derive a heap limit from the available memory; set GOMEMLIMIT", "error", err)
	} else if os.Getenv("GOMEMLIMIT") == "" && limit > 0 && derivedLimit.Swap(limit) == 0 {
		adjustHeapLimit(limit)
	}
}

// derivedLimit is the limit from SetHeapLimit, or 0.
var derivedLimit atomic.Int64

var mappedBytes atomic.Int64

// AddMappedBytes records a change of the memory that the process has mapped outside the Go heap.
func AddMappedBytes(delta int) { mappedBytes.Add(int64(delta)) }

// readBaseHeapLimit returns the heap limit without the increase by adjustHeapLimit.
func readBaseHeapLimit() int64 { return cmp.Or(derivedLimit.Load(), debug.SetMemoryLimit(-1)) }

// adjustHeapLimit runs after every garbage collection, and raises the limit while the live heap is near baseLimit.
// Otherwise collections would follow each other without a gap, and each allocation, also that of a
// heartbeat, would wait behind all requests for the start or the end of one. See journal/overload.md.
func adjustHeapLimit(baseLimit int64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	if limit := computeHeapLimit(baseLimit, int64(samples[0].Value.Uint64()), mappedBytes.Load()); limit != debug.SetMemoryLimit(-1) {
		debug.SetMemoryLimit(limit)
	}
	// An object without a pointer could share its allocation with a live one.
	runtime.AddCleanup(new(*byte), adjustHeapLimit, baseLimit)
}

// computeHeapLimit rises in few steps, because a change of the limit stops all goroutines.
// It stops where the heap and mappedBytes take 13/16 of the memory, because the heap exceeds its limit in a burst.
func computeHeapLimit(baseLimit, liveBytes, mappedBytes int64) int64 {
	const maxStepCount, sharedStepCount = 3, 5
	step := max(baseLimit/8, 1)
	neededCount, freeCount := maxStepCount-(baseLimit-liveBytes)/step, (sharedStepCount*step-mappedBytes)/step
	return baseLimit + step*max(min(neededCount, freeCount, maxStepCount), 0)
}
