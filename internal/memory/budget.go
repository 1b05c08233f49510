package memory

const (
	// fullSizeHeapBytes is the heap limit from which caches have their default sizes. A machine with 2 GiB exceeds it.
	fullSizeHeapBytes = 768 << 20
	// MinHeapBytes is the lowest heap limit that caches shrink for.
	MinHeapBytes = 48 << 20
)

// ComputeCacheShare returns the share of their default sizes, at most 1, that caches may have under the heap limit.
func ComputeCacheShare() float64 {
	return min(float64(max(readBaseHeapLimit(), MinHeapBytes))/fullSizeHeapBytes, 1)
}

// ComputeFilterBytes returns the budget of the index filters, which lie outside the Go heap: half of the heap limit.
func ComputeFilterBytes() int64 { return max(readBaseHeapLimit(), MinHeapBytes) / 2 }
