// Package memory sets the garbage collection policy of a node and prefetches into the CPU cache.
package memory

import "unsafe"

const cacheLineBytes = 64

// Prefetch starts to load the cache line at address, and does not wait for it.
func Prefetch[T any](address *T) { prefetchLine(unsafe.Pointer(address)) }

// PrefetchBytes is Prefetch for the first maxBytes of data.
func PrefetchBytes(data []byte, maxBytes int) {
	for offset := 0; offset < min(len(data), maxBytes); offset += cacheLineBytes {
		Prefetch(&data[offset])
	}
}
