// Package bufferpool recycles byte buffers in sizes that are powers of two.
//
// The pools of gRPC clear a whole buffer before each use, and its default pool
// has no size between 32 KiB and 1 MiB.
package bufferpool

import (
	"math/bits"
	"sync"
)

// minCapacity is above the capacity up to which gRPC never returns a buffer to its pool.
const minCapacity = 2 << 10

// pools[n] has buffers with a capacity of at least 1<<n.
var pools [bits.UintSize]sync.Pool

// Get returns a buffer of the given length. It has the bytes of its previous use,
// so the caller must overwrite all that it passes on.
func Get(length int) *[]byte {
	exponent := bits.Len(uint(max(length, minCapacity) - 1))
	if buffer, found := pools[exponent].Get().(*[]byte); found {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<exponent))
}

// Put recycles a buffer from Get, which may have grown since.
func Put(buffer *[]byte) { pools[bits.Len(uint(cap(*buffer)))-1].Put(buffer) }
