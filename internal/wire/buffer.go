package wire

import (
	"bytes"
	"runtime"

	"google.golang.org/grpc/mem"

	"github.com/kolvana/realmlog/internal/bufferpool"
)

// sharedPool is package bufferpool as a mem.BufferPool.
type sharedPool struct{}

func (sharedPool) Get(length int) *[]byte { return bufferpool.Get(length) }

func (sharedPool) Put(buffer *[]byte) { bufferpool.Put(buffer) }

// trackingPool is the pool of one buffer.
type trackingPool struct {
	sharedPool
	onFree  func()
	cleanup runtime.Cleanup
}

func (p *trackingPool) Put(buffer *[]byte) {
	p.cleanup.Stop()
	bufferpool.Put(buffer)
	p.onFree()
}

// NewTrackedBuffer takes over data, which is from package bufferpool, and calls onFree once gRPC has written or dropped it.
func NewTrackedBuffer(data *[]byte, onFree func()) mem.Buffer {
	pool := &trackingPool{onFree: onFree}
	// gRPC does not free a message that is queued just after its stream was reset.
	pool.cleanup = runtime.AddCleanup(pool, func(onFree func()) { onFree() }, onFree)
	return mem.NewBuffer(data, pool)
}

// joinBuffers is data.Materialize without clearing the result first.
func joinBuffers(data mem.BufferSlice) []byte {
	parts := make([][]byte, len(data))
	for index, buffer := range data {
		parts[index] = buffer.ReadOnlyData()
	}
	return bytes.Join(parts, nil)
}
