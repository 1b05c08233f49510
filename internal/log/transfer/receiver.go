package transfer

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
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
	// Schedule, unless nil, may block before it calls step, which stores sealed or filtered blocks
	// and returns their size. The fragments of a live tail are stored without it.
	Schedule func(step func() (byteCount int, err error)) error
	// MaxPackedShare bounds the packed blocks, whose chain hash is always verified. It must be 0 for a sender of format version 1.
	MaxPackedShare Share
	// ReadTail is the Tail method of the sink. It is required unless MaxPackedShare is 0.
	ReadTail func() *eventlog.Block
	// LANBytes, unless nil, is shared by the transfers of a node. It counts what those over a LAN have received.
	LANBytes *atomic.Int64
	// MinWindowBytes and MaxWindowBytes bound the adaptive credit window.
	MinWindowBytes, MaxWindowBytes int
	// CountOutOfOrderPackets, unless nil, returns the connection's total. Its growth indicates packet loss.
	CountOutOfOrderPackets func() uint32
	// OnProgress, unless nil, is called after each input once the source has answered.
	OnProgress func(sinkEnd, sourceEnd api.Position)
	// Subscriber and FilteredSink are both set if the receiver accepts a filtered log.
	Subscriber   *Subscriber
	FilteredSink FilteredSink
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

	unpacker       eventlog.Unpacker
	packing        shareController
	announcedShare Share
	lastLANBytes   int64

	// batchBytes is the remaining length of the blocks of the current batch.
	batchBytes  int
	batchKind   byte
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
	r := &Receiver{sink: sink, options: options, window: newWindow(options.MinWindowBytes, options.MaxWindowBytes), packing: newShareController(options.MaxPackedShare)}
	r.request = request{name: name, anchor: anchor, first: sink.End() + 1, until: cmp.Or(options.Until, noEnd), subscriber: options.Subscriber}
	if options.LANBytes != nil {
		r.lastLANBytes = options.LANBytes.Load()
	}
	r.output = appendMessage(nil, kindRequest, r.request.encode())
	return r, nil
}

// NewRepairReceiver returns a Receiver that repairs a range from log.Damaged. The
// source must have the same chain hash at the end of the range.
func NewRepairReceiver(name string, log *eventlog.Log, damaged eventlog.Range) (*Receiver, error) {
	anchor, err := log.MarkAt(damaged.Last)
	for errors.Is(err, bincodec.ErrCorrupt) {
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
			return fmt.Errorf("%w: received block %v after position %d", bincodec.ErrMalformed, header.Range(), s.end)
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
	if r.announcedShare != r.packing.share {
		r.announcedShare = r.packing.share
		output = appendMessage(output, kindShare, []byte{byte(r.announcedShare)})
	}
	if totalBytes, isDue := r.window.grantCredit(now); isDue {
		output = appendMessage(output, kindCredit, binary.AppendUvarint(nil, uint64(totalBytes)))
	}
	r.output = output[:0]
	return output
}

// Receive consumes the next bytes from the sender, which arrived at now, and
// returns the size of the sealed blocks that it stored. An error ends the transfer.
func (r *Receiver) Receive(now time.Time, input []byte) (sealedBytes int, err error) {
	if r.options.CountOutOfOrderPackets != nil {
		r.window.recordOutOfOrder(r.options.CountOutOfOrderPackets())
	}
	r.window.recordArrival(now, len(input))
	for len(input) > 0 && err == nil && !r.Done() {
		var item []byte
		item, input = r.takeItem(input)
		if item == nil {
			break
		}
		var isSealed bool
		isSealed, err = r.handleItem(item)
		if isSealed {
			sealedBytes += len(item)
		}
	}
	if r.hasAnswered {
		r.reportProgress()
	}
	return sealedBytes, err
}

func (r *Receiver) takeItem(input []byte) (item, rest []byte) {
	switch {
	case r.batchBytes == 0:
		return r.input.takeItem(input, peekMessageLength)
	case isPackedKind(r.batchKind):
		return r.input.takeItem(input, func([]byte) int { return r.batchBytes })
	}
	return r.takeBlocks(input)
}

func (r *Receiver) handleItem(item []byte) (isSealed bool, err error) {
	switch {
	case r.batchBytes == 0:
		return false, r.handleMessage(item[0], bincodec.NewReader(item[messageHeaderBytes:]))
	case r.batchKind == kindPackedBatch:
		return r.storePacked(item)
	case r.batchKind == kindPackedFilteredBatch:
		return true, r.storePackedFiltered(item)
	}
	return r.storeBlocks(item)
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
	if r.batchKind == kindFilteredBatch {
		if len(raw) != r.batchBytes {
			return false, fmt.Errorf("%w: filtered batch of %d bytes, expected %d", bincodec.ErrMalformed, len(raw), r.batchBytes)
		}
		r.batchBytes = 0
		return true, runStep(r.options.Schedule, true, func() (int, error) { return len(raw), r.options.FilteredSink.AppendFiltered(raw) })
	}
	lastBlock := raw
	for eventlog.PeekLength(lastBlock) < len(lastBlock) {
		lastBlock = lastBlock[eventlog.PeekLength(lastBlock):]
	}
	r.batchBytes -= len(raw)
	header, err := r.parseRequestedBlock(lastBlock)
	if err != nil {
		return false, err
	}
	return header.IsSealed, runStep(r.options.Schedule, header.IsSealed, func() (int, error) { return len(raw), r.sink.AppendBlock(raw, r.options.VerifyChain) })
}

func (r *Receiver) parseRequestedBlock(raw []byte) (eventlog.Header, error) {
	header, err := eventlog.ParseHeader(raw)
	if err == nil && (r.batchBytes < 0 || header.End.Position > r.request.until) {
		err = fmt.Errorf("%w: block %v exceeds its batch or the requested end %d", bincodec.ErrMalformed, header.Range(), r.request.until)
	}
	return header, err
}

// runStep calls step through schedule, unless that is nil or the step is for the live tail.
func runStep(schedule func(step func() (int, error)) error, isBulk bool, step func() (byteCount int, err error)) error {
	if schedule != nil && isBulk {
		return schedule(step)
	}
	_, err := step()
	return err
}

func (r *Receiver) handleMessage(kind byte, body *bincodec.Reader) error {
	isFiltered := kind == kindFilteredBatch || kind == kindPackedFilteredBatch || kind == kindFingerprint
	if isFiltered && r.options.FilteredSink == nil || isPackedKind(kind) && r.options.MaxPackedShare == 0 {
		return newKindError(kind)
	}
	switch kind {
	case kindBatch, kindFilteredBatch, kindPackedBatch, kindPackedFilteredBatch:
		sourceEnd, length := api.Position(body.Uvarint()), body.Raw(batchLengthBytes)
		if err := body.Finish(); err != nil {
			return err
		}
		r.sourceEnd, r.batchBytes, r.hasAnswered = sourceEnd, int(binary.LittleEndian.Uint32(length)), true
		r.batchKind = kind
		if isPackedKind(kind) && uint(r.batchBytes) > eventlog.MaxEncodedBytes {
			return fmt.Errorf("%w: packed batch of %d bytes, limit %d", bincodec.ErrMalformed, r.batchBytes, eventlog.MaxEncodedBytes)
		}
		return nil
	case kindMark, kindFingerprint:
		return r.compareMark(kind, body)
	case kindFailure:
		return fmt.Errorf("%w: %q", ErrSourceFailed, body.Raw(body.Len()))
	default:
		return newKindError(kind)
	}
}

func (r *Receiver) compareMark(kind byte, body *bincodec.Reader) error {
	remote, readMark := event.ReadMark(body), r.sink.MarkAt
	if kind == kindFingerprint {
		readMark = newFingerprintReader(r.options.FilteredSink, remote)
	}
	if err := body.Finish(); err != nil {
		return err
	}
	if isRepair := r.request.anchor.Position >= r.request.first; isRepair && remote.Position < r.request.anchor.Position {
		return fmt.Errorf("%w: it ends at %d, expected at least %d", ErrSourceBehind, remote.Position, r.request.anchor.Position)
	}
	local, err := readMark(remote.Position)
	if err != nil {
		return err
	}
	// At the anchor a sender reports only a difference, which a fingerprint may show to it alone.
	if kind == kindFingerprint && remote.Position == r.request.subscriber.Fingerprint.Position {
		local = r.request.subscriber.Fingerprint
	}
	if local != remote {
		return &ForkError{Local: local, Remote: remote}
	}
	r.sourceEnd, r.hasAnswered = remote.Position, true
	return nil
}
