package wire

import (
	"bytes"
	"runtime"

	"google.golang.org/grpc/mem"

	"github.com/kolvana/realmlog/internal/bufferpool"
	"github.com/kolvana/realmlog/internal/event"
)

// BufferPool is package bufferpool as a mem.BufferPool.
type BufferPool struct{}

// Get implements mem.BufferPool.
func (BufferPool) Get(length int) *[]byte { return bufferpool.Get(length) }

// Put implements mem.BufferPool.
func (BufferPool) Put(buffer *[]byte) { bufferpool.Put(buffer) }

// trackingPool is the pool of one buffer.
type trackingPool struct {
	BufferPool
	onFree  func()
	cleanup runtime.Cleanup
}

func (p *trackingPool) Put(buffer *[]byte) {
	p.cleanup.Stop()
	bufferpool.Put(buffer)
	p.onFree()
}

// NewTrackedBuffers takes over chunks, of which there is at least one, and calls
// onFree once gRPC has written or dropped the last.
func NewTrackedBuffers(chunks event.Chunks, onFree func()) (buffers mem.BufferSlice) {
	for _, chunk := range chunks[:len(chunks)-1] {
		buffers = append(buffers, mem.NewBuffer(chunk, BufferPool{}))
	}
	pool := &trackingPool{onFree: onFree}
	// gRPC does not free a message that is queued just after its stream was reset.
	pool.cleanup = runtime.AddCleanup(pool, func(onFree func()) { onFree() }, onFree)
	return append(buffers, mem.NewBuffer(chunks[len(chunks)-1], pool))
}

// joinBuffers is data.Materialize without clearing the result first.
func joinBuffers(data mem.BufferSlice) []byte {
	parts := make([][]byte, len(data))
	for index, buffer := range data {
		parts[index] = buffer.ReadOnlyData()
	}
	return bytes.Join(parts, nil)
}
