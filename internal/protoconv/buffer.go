package protoconv

import (
	"bytes"
	"runtime"

	"google.golang.org/grpc/mem"

	"github.com/kolvana/realmlog/internal/base/bufferpool"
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

func newTrackingPool(onFree func()) *trackingPool {
	pool := &trackingPool{onFree: onFree}
	// gRPC does not free a message that is queued just after its stream was reset.
	pool.cleanup = runtime.AddCleanup(pool, func(onFree func()) { onFree() }, onFree)
	return pool
}

func (p *trackingPool) Put(buffer *[]byte) {
	bufferpool.Put(buffer)
	p.reportFree()
}

func (p *trackingPool) reportFree() {
	p.cleanup.Stop()
	p.onFree()
}

// NewTrackedBuffers takes over chunks, of which there is at least one, and calls
// onFree once gRPC has written or dropped the last.
func NewTrackedBuffers(chunks event.Chunks, onFree func()) (buffers mem.BufferSlice) {
	for _, chunk := range chunks[:len(chunks)-1] {
		buffers = append(buffers, mem.NewBuffer(chunk, BufferPool{}))
	}
	return append(buffers, mem.NewBuffer(chunks[len(chunks)-1], newTrackingPool(onFree)))
}

// markerBytes is never accessed. gRPC counts the references of a buffer only if its capacity exceeds 1 KiB.
var markerBytes = make([]byte, 0, 2<<10)

// markerPool is the pool of one buffer from NewMarkerBuffer.
type markerPool struct{ *trackingPool }

func (p markerPool) Put(*[]byte) { p.reportFree() }

// NewMarkerBuffer returns an empty buffer that calls onFree once all its references are freed.
func NewMarkerBuffer(onFree func()) mem.Buffer {
	return mem.NewBuffer(&markerBytes, markerPool{newTrackingPool(onFree)})
}

// joinBuffers is data.Materialize without clearing the result first.
func joinBuffers(data mem.BufferSlice) []byte {
	parts := make([][]byte, len(data))
	for index, buffer := range data {
		parts[index] = buffer.ReadOnlyData()
	}
	return bytes.Join(parts, nil)
}
