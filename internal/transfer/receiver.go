package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
)

// Sink is a log that receives a transfer, as its only writer. The methods are those of eventlog.Log.
type Sink interface {
	// AppendBlock receives one or more consecutive sealed blocks, or a fragment.
	AppendBlock(raw []byte, verifyChain bool) error
	End() api.Position
	MarkAt(position api.Position) (event.Mark, error)
}

// FetchOptions configure the receiving end. The zero value follows the log without end.
type FetchOptions struct {
	// Until, unless 0, ends the transfer when the sink reaches it. A source that is behind is awaited.
	Until api.Position
	// VerifyChain recomputes the chain hash of sealed blocks. That of fragments is always recomputed.
	VerifyChain bool
	// Pace, unless nil, may block. Fetch calls it with the size of the sealed
	// blocks that it has stored, before it grants more credit.
	Pace func(ctx context.Context, byteCount int) error
	// MinWindowBytes and MaxWindowBytes bound the adaptive credit window.
	MinWindowBytes, MaxWindowBytes int
	// OnProgress, unless nil, is called after each input once the source has answered.
	OnProgress func(sinkEnd, sourceEnd api.Position)
}

// Receiver is the receiving end of one transfer. It is not safe for concurrent use.
// It stores each block as soon as the block is complete, and never syncs the sink.
type Receiver struct {
	sink    Sink
	options FetchOptions
	request request
	window  window
	input   reassembler
	output  []byte

	// batchBytes is the remaining length of the blocks of the current batch.
	batchBytes  int
	sourceEnd   api.Position
	hasAnswered bool
}

// NewReceiver returns a Receiver that continues sink from the source's log called name.
func NewReceiver(name string, sink Sink, options FetchOptions) (*Receiver, error) {
	anchor, err := sink.MarkAt(sink.End())
	if err != nil {
		return nil, err
	}
	return newAnchoredReceiver(name, sink, anchor, options)
}

func newAnchoredReceiver(name string, sink Sink, anchor event.Mark, options FetchOptions) (*Receiver, error) {
	if len(name) > maxTextBytes {
		return nil, fmt.Errorf("log name has %d bytes; the limit is %d", len(name), maxTextBytes)
	}
	r := &Receiver{sink: sink, options: options, window: newWindow(options.MinWindowBytes, options.MaxWindowBytes)}
	r.request = request{name: name, anchor: anchor, first: sink.End() + 1, until: cmp.Or(options.Until, noEnd)}
	r.output = appendMessage(nil, kindRequest, r.request.encode())
	return r, nil
}

// NewRepairReceiver returns a Receiver that repairs a range from log.Damaged. The
// source must have the same chain hash at the end of the range.
func NewRepairReceiver(name string, log *eventlog.Log, damaged eventlog.Range) (*Receiver, error) {
	anchor, err := log.MarkAt(damaged.Last)
	for errors.Is(err, codec.ErrCorrupt) {
		// The following block, whose header has the mark, is damaged too.
		ranges := log.Damaged()
		index := slices.IndexFunc(ranges, func(other eventlog.Range) bool { return other.First <= damaged.Last && other.Last > damaged.Last })
		if index < 0 {
			break
		}
		damaged.Last = ranges[index].Last
		anchor, err = log.MarkAt(damaged.Last)
	}
	if err != nil {
		return nil, err
	}
	return newAnchoredReceiver(name, &repairSink{Log: log, end: damaged.First - 1}, anchor, FetchOptions{Until: damaged.Last})
}

// repairSink presents a damaged range as the end of a log.
type repairSink struct {
	*eventlog.Log
	end api.Position
}

func (s *repairSink) End() api.Position { return s.end }

func (s *repairSink) AppendBlock(raw []byte, _ bool) error {
	for len(raw) > 0 {
		header, err := eventlog.ParseHeader(raw)
		if err != nil {
			return err
		}
		if header.Previous.Position != s.end {
			return fmt.Errorf("%w: received block %v after position %d", codec.ErrMalformed, header.Range(), s.end)
		}
		if err := s.RepairBlock(raw[:header.Length]); err != nil {
			return err
		}
		s.end, raw = header.End.Position, raw[header.Length:]
	}
	return nil
}

// Done reports whether the sink has reached FetchOptions.Until.
func (r *Receiver) Done() bool { return r.sink.End() >= r.request.until }

// Poll returns the bytes to send, if any, which are valid until the next Poll.
// Call it first, and after each Receive.
func (r *Receiver) Poll(now time.Time) []byte {
	output := r.output
	if totalBytes, isDue := r.window.grantCredit(now); isDue {
		output = appendMessage(output, kindCredit, binary.AppendUvarint(nil, uint64(totalBytes)))
	}
	r.output = output[:0]
	return output
}

// Receive consumes the next bytes from the sender, which arrived at now, and
// returns the size of the sealed blocks that it stored. An error ends the transfer.
func (r *Receiver) Receive(now time.Time, input []byte) (sealedBytes int, err error) {
	r.window.recordArrival(now, len(input))
	for len(input) > 0 && err == nil && !r.Done() {
		var item []byte
		if r.batchBytes == 0 {
			if item, input = r.input.takeItem(input, peekMessageLength); item != nil {
				err = r.handleMessage(item[0], codec.NewReader(item[messageHeaderBytes:]))
			}
		} else if item, input = r.takeBlocks(input); item != nil {
			var isSealed bool
			if isSealed, err = r.storeBlocks(item); isSealed {
				sealedBytes += len(item)
			}
		}
	}
	if r.hasAnswered {
		r.reportProgress()
	}
	return sealedBytes, err
}

func (r *Receiver) reportProgress() {
	sinkEnd := r.sink.End()
	if sinkEnd >= r.sourceEnd {
		r.window.recordIdleSource()
		r.input.partial = releaseIfLarge(r.input.partial)
	}
	if r.options.OnProgress != nil {
		r.options.OnProgress(sinkEnd, r.sourceEnd)
	}
}

// maxStoreBytes bounds the blocks of one AppendBlock, which the sink's own readers then receive in one burst.
const maxStoreBytes = 112 << 10

// takeBlocks returns the next complete blocks of the batch, if any. Storing them
// together costs one file write, and one network write to each reader of the sink.
func (r *Receiver) takeBlocks(input []byte) (blocks, rest []byte) {
	length, limit := 0, min(len(input), r.batchBytes, maxStoreBytes)
	for next := eventlog.PeekLength(input); len(r.input.partial) == 0 && next <= limit; next += eventlog.PeekLength(input[next:]) {
		length = next
	}
	if length == 0 {
		return r.input.takeItem(input, eventlog.PeekLength)
	}
	return input[:length], input[length:]
}

func (r *Receiver) storeBlocks(raw []byte) (isSealed bool, err error) {
	lastBlock := raw
	for eventlog.PeekLength(lastBlock) < len(lastBlock) {
		lastBlock = lastBlock[eventlog.PeekLength(lastBlock):]
	}
	header, err := eventlog.ParseHeader(lastBlock)
	if err != nil {
		return false, err
	}
	if r.batchBytes -= len(raw); r.batchBytes < 0 || header.End.Position > r.request.until {
		return false, fmt.Errorf("%w: block %v exceeds its batch or the requested end %d", codec.ErrMalformed, header.Range(), r.request.until)
	}
	return header.IsSealed, r.sink.AppendBlock(raw, r.options.VerifyChain)
}

func (r *Receiver) handleMessage(kind byte, body *codec.Reader) error {
	switch kind {
	case kindBatch:
		sourceEnd, length := api.Position(body.Uvarint()), body.Raw(batchLengthBytes)
		if err := body.Finish(); err != nil {
			return err
		}
		r.sourceEnd, r.batchBytes, r.hasAnswered = sourceEnd, int(binary.LittleEndian.Uint32(length)), true
		return nil
	case kindMark:
		remote := event.ReadMark(body)
		if err := body.Finish(); err != nil {
			return err
		}
		return r.compareMark(remote)
	case kindFailure:
		return fmt.Errorf("%w: %q", ErrSourceFailed, body.Raw(body.Len()))
	default:
		return newKindError(kind)
	}
}

func (r *Receiver) compareMark(remote event.Mark) error {
	if isRepair := r.request.anchor.Position >= r.request.first; isRepair && remote.Position < r.request.anchor.Position {
		return fmt.Errorf("%w: it ends at %d, expected at least %d", ErrSourceBehind, remote.Position, r.request.anchor.Position)
	}
	local, err := r.sink.MarkAt(remote.Position)
	if err != nil {
		return err
	}
	if local != remote {
		return &ForkError{Local: local, Remote: remote}
	}
	r.sourceEnd, r.hasAnswered = remote.Position, true
	return nil
}
