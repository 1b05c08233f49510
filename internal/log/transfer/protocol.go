// Package transfer copies an event log over a byte stream. One protocol serves
// shipping between realms, fan-out within a realm, follower catch-up and block
// repair; docs/internals/formats.md describes it.
//
// Sender and Receiver hold the protocol logic and use no network, and by themselves no clock or goroutine.
// Serve, Fetch and Repair drive them over a connection, and let a backlog use several cores.
package transfer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
)

// A request has the lowest version that can express it.
const (
	plainVersion      = 1
	subscriberVersion = 2
)

// MaxWriteBytes bounds one output of a Sender, and so the byteCount of ServeOptions.Pace.
const MaxWriteBytes = 256 << 10

const (
	// A message is a kind, a 16-bit length and a body.
	messageHeaderBytes = 3
	// maxIdleBufferBytes is the largest buffer that a transfer keeps while it has no backlog.
	maxIdleBufferBytes = 16 << 10
	maxTextBytes       = 1024
)

// Message kinds. A receiver sends kindRequest, kindCredit, kindShare, kindResume, kindTailDelay and kindLaneLimit, and a sender the rest.
const (
	// kindRequest has a request.
	kindRequest = 1 + iota
	// kindCredit has the total count of bytes that the sender may have sent.
	kindCredit
	// kindBatch has the source's end and the length of the encoded blocks that follow the message.
	kindBatch
	// kindMark has the source's mark at its end or at the request's anchor,
	// whichever is lower. It is sent if that mark differs from the anchor.
	kindMark
	// kindFailure has an error text and ends the transfer.
	kindFailure
	// kindFilteredBatch and kindFingerprint replace kindBatch and kindMark beyond a Filter's verbatim end.
	kindFilteredBatch
	kindFingerprint
	// kindShare has the Share of the blocks that the sender may pack, which is 0 before the first such message.
	kindShare
	// kindPackedBatch is kindBatch for one block or fragment from an eventlog.Packer.
	kindPackedBatch
	// kindPackedFilteredBatch is kindPackedBatch for the fragment of a kindFilteredBatch.
	kindPackedFilteredBatch
	// kindResume precedes kindRequest, and has the blockPrefix of a PartialBlock.
	kindResume
	// kindResumed is empty. The blocks of the next batch lack that prefix, which its length includes.
	kindResumed
	// kindTailDelay has the milliseconds for which the sender should pause after a batch that reaches the source's end.
	kindTailDelay
	// kindLaneLimit has the count of lanes that the sender may use. It precedes the first kindShare, and selects eventlog.LinkCodec.
	kindLaneLimit
	// kindLane has the lane of the packed batches that follow, and the count of lanes whose models stay in use.
	kindLane
)

// maxTailDelay bounds what a kindTailDelay can request.
const maxTailDelay = 2 * time.Second

func isPackedKind(kind byte) bool { return kind == kindPackedBatch || kind == kindPackedFilteredBatch }

var (
	// ErrSourceFailed reports that the source refused the request or could not read its log.
	ErrSourceFailed = errors.New("transfer source failed")
	// ErrSourceBehind reports that the source of a repair does not have the range.
	ErrSourceBehind = errors.New("transfer source is behind")
)

// ForkError reports that two logs have different chain hashes at one position.
type ForkError struct{ Local, Remote event.Mark }

func (e *ForkError) Error() string {
	return fmt.Sprintf("histories have forked: local mark %v, remote mark %v", e.Local, e.Remote)
}

// request asks for the events from first to until of a log whose history includes anchor.
type request struct {
	name   string
	anchor event.Mark
	first  api.Position
	// until is noEnd for a transfer that follows the log.
	until api.Position
	// subscriber is nil if the receiver accepts only the source's own blocks.
	subscriber *Subscriber
}

const noEnd api.Position = math.MaxInt64

func (r request) encode() []byte {
	body := event.AppendMark(bincodec.AppendBytes([]byte{plainVersion}, r.name), r.anchor)
	body = binary.AppendUvarint(binary.AppendUvarint(body, uint64(r.first)), uint64(r.until))
	if r.subscriber == nil {
		return body
	}
	body[0] = subscriberVersion
	return r.subscriber.appendTo(body)
}

func decodeRequest(body *bincodec.Reader) (request, error) {
	version := body.Byte()
	if version > subscriberVersion {
		return request{}, fmt.Errorf("%w: transfer protocol version %d, supported %d", bincodec.ErrNewerFormat, version, subscriberVersion)
	}
	result := request{name: body.Text(), anchor: event.ReadMark(body), first: api.Position(body.Uvarint()), until: api.Position(body.Uvarint())}
	if version == subscriberVersion {
		result.subscriber = readSubscriber(body)
	}
	return result, body.Finish()
}

func appendMessage(buffer []byte, kind byte, body []byte) []byte {
	return append(binary.LittleEndian.AppendUint16(append(buffer, kind), uint16(len(body))), body...)
}

func peekMessageLength(data []byte) int {
	if len(data) < messageHeaderBytes {
		return messageHeaderBytes
	}
	return messageHeaderBytes + int(binary.LittleEndian.Uint16(data[1:]))
}

func newKindError(kind byte) error {
	return fmt.Errorf("%w: unexpected transfer message of kind %d", bincodec.ErrMalformed, kind)
}

// reassembler splits a byte stream into messages and blocks. It copies only an item that spans two inputs.
type reassembler struct{ partial []byte }

// takeItem consumes input up to the end of the next item, whose length
// peekLength derives from a prefix. item is nil if it is still incomplete, and
// otherwise valid until the next call.
func (r *reassembler) takeItem(input []byte, peekLength func([]byte) int) (item, rest []byte) {
	if length := peekLength(input); len(r.partial) == 0 && length <= len(input) {
		return input[:length], input[length:]
	}
	for len(input) > 0 {
		count := min(peekLength(r.partial)-len(r.partial), len(input))
		r.partial, input = append(r.partial, input[:count]...), input[count:]
		if len(r.partial) == peekLength(r.partial) {
			item, r.partial = r.partial, r.partial[:0]
			break
		}
	}
	return item, input
}

// releaseIfLarge returns nil for an empty buffer that is too large to keep while idle.
func releaseIfLarge(buffer []byte) []byte {
	if len(buffer) == 0 && cap(buffer) > maxIdleBufferBytes {
		return nil
	}
	return buffer
}
