package kafkaapi

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// sizeBytes is the length of the prefix of a frame.
	sizeBytes = 4
	// minRequestBytes is a header without a client ID.
	minRequestBytes = 10
	readOnlyMessage = "realmlog's Kafka endpoint is read-only; append through HTTP, gRPC or MQTT"
)

// errProtocol is wrapped by the errors that a client has caused.
var errProtocol = errors.New("invalid request")

type versionRange struct{ min, max int16 }

// supportedVersions has no flexible version but that of ApiVersions, so no header and no decoded body has tagged fields.
var supportedVersions = map[kmsg.Key]versionRange{
	// Without Produce, librdkafka does not use record batches, and never fetches.
	kmsg.Produce:          {3, 8},
	kmsg.Fetch:            {4, 11},
	kmsg.ListOffsets:      {1, 5},
	kmsg.Metadata:         {0, 8},
	kmsg.OffsetCommit:     {2, 7},
	kmsg.OffsetFetch:      {1, 5},
	kmsg.FindCoordinator:  {0, 2},
	kmsg.JoinGroup:        {0, 5},
	kmsg.Heartbeat:        {0, 3},
	kmsg.LeaveGroup:       {0, 3},
	kmsg.SyncGroup:        {0, 3},
	kmsg.DescribeGroups:   {0, 4},
	kmsg.ListGroups:       {0, 2},
	kmsg.SASLHandshake:    {0, 1},
	kmsg.ApiVersions:      {0, 3},
	kmsg.SASLAuthenticate: {0, 1},
}

func isLoginKey(key kmsg.Key) bool {
	return key == kmsg.ApiVersions || key == kmsg.SASLHandshake || key == kmsg.SASLAuthenticate
}

type requestHeader struct {
	correlationID int32
	clientID      string
}

// peekSize returns the size of the next frame, which is at least minSize.
func peekSize(reader *bufio.Reader, minSize int) (int, error) {
	prefix, err := reader.Peek(sizeBytes)
	if err != nil {
		return 0, err
	}
	size := int(int32(binary.BigEndian.Uint32(prefix)))
	if size < minSize || size > maxRequestBytes {
		return 0, fmt.Errorf("%w: the frame has %d bytes; the limits are %d and %d; client and node must both use TLS, or neither", errProtocol, size, minSize, maxRequestBytes)
	}
	return size, nil
}

// peekRequest returns the size and the key of the next request.
func peekRequest(reader *bufio.Reader) (size int, _ kmsg.Key, err error) {
	if size, err = peekSize(reader, minRequestBytes); err != nil {
		return 0, 0, err
	}
	prefix, err := reader.Peek(sizeBytes + 2)
	if err != nil {
		return 0, 0, err
	}
	return size, kmsg.Key(binary.BigEndian.Uint16(prefix[sizeBytes:])), nil
}

// decodeRequest returns a request that shares the memory of frame. It omits the body of ApiVersions, whose version may be unknown.
func decodeRequest(frame []byte) (header requestHeader, _ kmsg.Request, _ error) {
	reader := kbin.Reader{Src: frame}
	key := kmsg.Key(reader.Int16())
	version := reader.Int16()
	header.correlationID = reader.Int32()
	if clientID := reader.NullableString(); clientID != nil {
		header.clientID = *clientID
	}
	if !reader.Ok() {
		return header, nil, fmt.Errorf("%w: the header exceeds the frame of %d bytes", errProtocol, len(frame))
	}
	if key == kmsg.ApiVersions {
		return header, &kmsg.ApiVersionsRequest{Version: version}, nil
	}
	if versions, isKnown := supportedVersions[key]; !isKnown || version < versions.min || version > versions.max {
		return header, nil, fmt.Errorf("%w: version %d of request %s (key %d) is not supported", errProtocol, version, key.Name(), key)
	}
	request := key.Request()
	request.SetVersion(version)
	if err := request.ReadFrom(reader.Src); err != nil {
		return header, nil, fmt.Errorf("%w: version %d of request %s is malformed: %w", errProtocol, version, key.Name(), err)
	}
	return header, request, nil
}

// appendResponse appends a frame to the empty buffer.
func appendResponse(buffer []byte, correlationID int32, response kmsg.Response) []byte {
	buffer = kbin.AppendInt32(buffer, 0)
	buffer = kbin.AppendInt32(buffer, correlationID)
	buffer = response.AppendTo(buffer)
	binary.BigEndian.PutUint32(buffer, uint32(len(buffer)-sizeBytes))
	return buffer
}

// estimateResponseBytes spares a long response the growth of its buffer.
func estimateResponseBytes(response kmsg.Response) (byteCount int) {
	const topicBytes, partitionBytes = 512, 42
	if fetched, isFetch := response.(*kmsg.FetchResponse); isFetch {
		for _, topic := range fetched.Topics {
			byteCount += topicBytes
			for index := range topic.Partitions {
				byteCount += partitionBytes + len(topic.Partitions[index].RecordBatches)
			}
		}
	}
	return byteCount
}

// listVersions answers an unknown version in version 0, as the protocol requires.
func listVersions(request *kmsg.ApiVersionsRequest) kmsg.Response {
	response := request.ResponseKind().(*kmsg.ApiVersionsResponse)
	if request.Version < 0 || request.Version > supportedVersions[kmsg.ApiVersions].max {
		response.Version = 0
		response.ErrorCode = kerr.UnsupportedVersion.Code
	}
	for _, key := range slices.Sorted(maps.Keys(supportedVersions)) {
		versions := supportedVersions[key]
		response.ApiKeys = append(response.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MinVersion: versions.min, MaxVersion: versions.max})
	}
	return response
}

// refuseProduce closes the connection of a producer that expects no response, so that it notices the refusal.
func refuseProduce(request *kmsg.ProduceRequest) (kmsg.Response, error) {
	if request.Acks == 0 {
		return nil, fmt.Errorf("%w: %s", errProtocol, readOnlyMessage)
	}
	response := request.ResponseKind().(*kmsg.ProduceResponse)
	message := new(readOnlyMessage)
	for _, topic := range request.Topics {
		refused := kmsg.ProduceResponseTopic{Topic: topic.Topic}
		for _, partition := range topic.Partitions {
			result := kmsg.NewProduceResponseTopicPartition()
			result.Partition = partition.Partition
			result.ErrorCode = kerr.PolicyViolation.Code
			result.ErrorMessage = message
			result.BaseOffset = -1
			refused.Partitions = append(refused.Partitions, result)
		}
		response.Topics = append(response.Topics, refused)
	}
	return response, nil
}
