// Package prefetch loads memory into the CPU cache ahead of its use.
package prefetch

import "unsafe"

const cacheLineBytes = 64

// Line starts to load the cache line at address, and does not wait for it.
func Line[T any](address *T) { prefetchLine(unsafe.Pointer(address)) }

// Bytes is Line for the first maxBytes of data.
func Bytes(data []byte, maxBytes int) {
	for offset := 0; offset < min(len(data), maxBytes); offset += cacheLineBytes {
		Line(&data[offset])
	}
}
