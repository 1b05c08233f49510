package protoconv

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kolvana/realmlog/api"
)

// MaxNestedMessages bounds the requests, streams, events or jobs of one
// message. An empty one takes 2 bytes encoded and over 100 decoded, so
// MaxRequestBytes alone does not bound memory well.
const MaxNestedMessages = 50_000

// BoundedMessage makes Codec apply MaxNestedMessages to a Message of another protocol, along the field numbers of Path.
type BoundedMessage struct {
	Message any
	Path    []protowire.Number
}

// nestingPath has the field numbers of AppendBatch.requests, AppendRequest.appends and StreamAppend.events.
var nestingPath = []protowire.Number{1, 1, 4}

// jobsPath has the field number of ApplyJobsRequest.jobs.
var jobsPath = []protowire.Number{1}

// furtherRangesPath is FetchGroupRequest.further.
var furtherRangesPath = []protowire.Number{6}

// checkNestedCount refuses data with more than MaxNestedMessages along the field numbers of path.
func checkNestedCount(data Encoded, path []protowire.Number) error {
	if len(data) > 2*MaxNestedMessages {
		if count := countNestedMessages(data, path); count > MaxNestedMessages {
			return api.Errorf(api.CodeTooLarge, "the message has %d nested messages; the limit is %d", count, MaxNestedMessages)
		}
	}
	return nil
}

func decodeBounded(data Encoded, path []protowire.Number, message fastUnmarshaler) error {
	if err := checkNestedCount(data, path); err != nil {
		return err
	}
	if err := decodeMessage(data, message); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "malformed message: %v", err)
	}
	return nil
}

// countNestedMessages returns an upper bound of the messages along the field numbers of path.
func countNestedMessages(data []byte, path []protowire.Number) int {
	count := 0
	for len(path) > 0 && len(data) > 0 {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			return count + len(data)/2
		}
		if number == path[0] && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			nested, _ := protowire.ConsumeBytes(data[tagLength:])
			count += 1 + countNestedMessages(nested, path[1:])
		}
		data = data[length:]
	}
	return count
}
