// Package wire converts between the types of package api and their gRPC messages.
package wire

import (
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"

	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

// Limits of gRPC messages. Every valid append and page fits.
const (
	MaxRequestBytes  = 16 << 20
	MaxResponseBytes = 64 << 20
)

// bufferPool has a tier for every power of two. The default pool of gRPC has
// none between 32 KiB and 1 MiB, so each pending page would hold 1 MiB.
var bufferPool = func() mem.BufferPool {
	var sizes []int
	for size := 2 << 10; size <= MaxResponseBytes; size *= 2 {
		sizes = append(sizes, size)
	}
	return mem.NewTieredBufferPool(sizes...)
}()

// Encoded is a message in protobuf wire format, which Codec passes through.
type Encoded []byte

// Codec is the standard protobuf codec without reflection. The strings and byte
// slices of a decoded message share one allocation that is never reused.
type Codec struct{}

type fastMarshaler interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

type fastUnmarshaler interface {
	UnmarshalVTUnsafe(data []byte) error
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2. The result does not refer to message.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	switch message := message.(type) {
	case Encoded:
		return mem.BufferSlice{mem.Copy(message, bufferPool)}, nil
	case fastMarshaler:
		buffer := allocateBuffer(message.SizeVT())
		_, err := message.MarshalToSizedBufferVT(buffer.ReadOnlyData())
		return mem.BufferSlice{buffer}, err
	default:
		return encoding.GetCodecV2(proto.Name).Marshal(message)
	}
}

func allocateBuffer(size int) mem.Buffer {
	if mem.IsBelowBufferPoolingThreshold(size) {
		return make(mem.SliceBuffer, size)
	}
	return mem.NewBuffer(bufferPool.Get(size), bufferPool)
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, message any) error {
	switch message := message.(type) {
	case *Encoded:
		*message = data.Materialize()
		return nil
	case *pb.AppendRequest:
		return decodeBounded(data.Materialize(), nestingPath[1:], message)
	case fastUnmarshaler:
		return message.UnmarshalVTUnsafe(data.Materialize())
	default:
		return encoding.GetCodecV2(proto.Name).Unmarshal(data, message)
	}
}
