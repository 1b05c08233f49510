package protoconv

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// Field numbers of AppendBatch.
const (
	batchQueueDelayField = 2
	batchTimeoutField    = 3
)

// BatchTiming has the optional fields of an AppendBatch. They are 0 if absent.
type BatchTiming struct{ QueueDelay, Timeout time.Duration }

// Append sets the fields in the AppendBatch batch.
func (t BatchTiming) Append(batch Encoded) Encoded {
	return appendMilliseconds(appendMilliseconds(batch, batchQueueDelayField, t.QueueDelay), batchTimeoutField, t.Timeout)
}

func appendMilliseconds(message Encoded, field protowire.Number, duration time.Duration) Encoded {
	if duration < time.Millisecond {
		return message
	}
	return protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), uint64(min(duration.Milliseconds(), math.MaxUint32)))
}

// InspectBatch reads the AppendBatch data without decoding its requests. Both results are zero if data is malformed.
func InspectBatch(data Encoded) (requestCount int, timing BatchTiming) {
	for len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		switch {
		case length < 0:
			return 0, BatchTiming{}
		case number == nestingPath[0]:
			requestCount++
		case number == batchQueueDelayField && wireType == protowire.VarintType:
			timing.QueueDelay = readMilliseconds(data)
		case number == batchTimeoutField && wireType == protowire.VarintType:
			timing.Timeout = readMilliseconds(data)
		}
		data = data[length:]
	}
	return requestCount, timing
}

// readMilliseconds reads the valid varint field at the start of data.
func readMilliseconds(data Encoded) time.Duration {
	_, _, tagLength := protowire.ConsumeTag(data)
	milliseconds, _ := protowire.ConsumeVarint(data[tagLength:])
	return time.Duration(uint32(milliseconds)) * time.Millisecond
}
