// Package protoconv converts between the types of package api and their gRPC messages.
package protoconv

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
	// MaxSmallRequestBytes applies to the requests that have no appends or jobs.
	MaxSmallRequestBytes = 1 << 20
)

// IsLargeUnaryMethod reports whether the unary method fullName accepts MaxRequestBytes instead of MaxSmallRequestBytes.
func IsLargeUnaryMethod(fullName string) bool {
	return fullName == pb.Store_Append_FullMethodName || fullName == pb.Builds_ApplyJobs_FullMethodName
}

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
	Reset()
	UnmarshalVTUnsafe(data []byte) error
}

// Name implements encoding.CodecV2.
func (Codec) Name() string { return proto.Name }

// Marshal implements encoding.CodecV2. The result does not refer to message, unless
// that is a mem.BufferSlice with an encoded message, whose references pass to gRPC.
func (Codec) Marshal(message any) (mem.BufferSlice, error) {
	switch message := message.(type) {
	case mem.BufferSlice:
		return message, nil
	case Encoded:
		return mem.BufferSlice{mem.Copy(message, BufferPool{})}, nil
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
	return mem.NewBuffer(BufferPool{}.Get(size), BufferPool{})
}

// decodeMessage replaces the content of message, as the standard codec does. The
// generated code alone would merge, so that the reply of a repeated call had its events twice.
func decodeMessage(data Encoded, message fastUnmarshaler) error {
	if pooled, keepsMemory := message.(interface{ ResetVT() }); keepsMemory {
		pooled.ResetVT()
	} else {
		message.Reset()
	}
	return message.UnmarshalVTUnsafe(data)
}

// Unmarshal implements encoding.CodecV2.
func (c Codec) Unmarshal(data mem.BufferSlice, message any) error {
	switch message := message.(type) {
	case *Encoded:
		*message = joinBuffers(data)
		return nil
	case *pb.AppendRequest:
		return decodeBounded(joinBuffers(data), nestingPath[1:], message)
	case *pb.ApplyJobsRequest:
		if err := checkNestedCount(joinBuffers(data), jobsPath); err != nil {
			return err
		}
	case *pb.FetchGroupRequest:
		return decodeBounded(joinBuffers(data), furtherRangesPath, message)
	case BoundedMessage:
		if err := checkNestedCount(joinBuffers(data), message.Path); err != nil {
			return err
		}
		return c.Unmarshal(data, message.Message)
	case fastUnmarshaler:
		return decodeMessage(joinBuffers(data), message)
	}
	return encoding.GetCodecV2(proto.Name).Unmarshal(data, message)
}
