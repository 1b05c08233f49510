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
	// MaxPackedShare bounds the packed blocks, whose chain hash is always verified.
	MaxPackedShare Share
	// Codec is that of the packed blocks. eventlog.LinkCodec needs a sender of format version 3.
	Codec eventlog.Codec
	// Planner, unless nil, is shared by the transfers of a node, and only Fetch may be given one. It can restrict the packing of a
	// backlog, and let it use several cores. Calls of Schedule are then concurrent. Those of the sink and of OnProgress never are.
	Planner *Planner
	// ScheduleCritical, unless nil, replaces Schedule while Planner expects this backlog to be among the last. It then packs even if its steps wait.
	ScheduleCritical func(step func() (byteCount int, err error)) error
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
	// PartialBlock, unless nil, is shared with the earlier transfers to the sink. It needs a sender of format version 3.
	PartialBlock *PartialBlock
	// ReadTailDelay, unless nil, returns the least pause after a batch that reaches the source's end. It needs a sender of format version 3.
	ReadTailDelay func() time.Duration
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

	lanes    receiverLanes
	pipeline pipeline
	// sealedEnd is the end of the last received block while that is sealed, and otherwise has position 0.
	sealedEnd event.Mark
	backlog   backlog

	packing            shareController
	announcedShare     Share
	lastLANBytes       int64
	announcedTailDelay time.Duration

	// batchBytes is the remaining length of the blocks of the current batch.
	batchBytes  int
	batchKind   byte
	sourceEnd   api.Position
	hasAnswered bool
	// isResumed is true between a kindResumed and its batch, and hasStartedBlock from the first batch with blocks on.
	isResumed, hasStartedBlock bool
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
	r.lanes.codec, r.backlog.planner = options.Codec, options.Planner
	r.pipeline.initialize(r.storeVerified)
	if options.LANBytes != nil {
		r.lastLANBytes = options.LANBytes.Load()
	}
	r.output = appendMessage(options.PartialBlock.appendAnnouncement(nil), kindRequest, r.request.encode())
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
func (r *Receiver) Done() bool { return r.findEnd() >= r.request.until }

// findEnd returns the end of the sink, including the blocks in the pipeline. Those end before the request and the source do.
func (r *Receiver) findEnd() api.Position {
	if r.pipeline.isActive {
		return r.sealedEnd.Position
	}
	return r.sink.End()
}

// Poll returns the bytes to send, if any, which are valid until the next Poll.
// Call it first, and after each Receive.
func (r *Receiver) Poll(now time.Time) []byte {
	output := r.output
	if limit := max(r.backlog.plan.laneCount, 1); r.options.Codec == eventlog.LinkCodec && limit != r.lanes.announcedLimit {
		r.lanes.announcedLimit, r.lanes.highestLimit = limit, max(limit, r.lanes.highestLimit)
		output = appendMessage(output, kindLaneLimit, []byte{byte(limit)})
	}
	if share := r.computeShare(); r.announcedShare != share {
		r.announcedShare = share
		output = appendMessage(output, kindShare, []byte{byte(r.announcedShare)})
	}
	if r.options.ReadTailDelay != nil {
		if delay := r.options.ReadTailDelay(); delay != r.announcedTailDelay {
			r.announcedTailDelay = delay
			output = appendMessage(output, kindTailDelay, binary.AppendUvarint(nil, uint64(delay.Milliseconds())))
		}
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
	r.window.isHostBusy = r.backlog.plan.needsLargeWindow && r.options.ScheduleCritical != nil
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
	r.savePartialBlock()
	if r.pipeline.isActive && (err != nil || r.pipeline.isDrained()) {
		err = cmp.Or(r.pipeline.drain(), err)
	}
	if r.hasAnswered && !r.pipeline.isActive {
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
	case r.batchKind == kindBatch:
		return r.storeBlocks(item)
	}
	return true, r.storeFiltered(item)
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
	r.batchBytes -= len(raw)
	header, err := r.parseRequestedBlock(lastBlock)
	if err != nil {
		return false, err
	}
	if header.IsSealed && r.options.VerifyChain && r.canUsePipeline(header.End) {
		return true, r.submitStored(raw, header.End)
	}
	return header.IsSealed, r.runAfterPipeline(header.IsSealed, func() (int, error) {
		r.recordBlocks(header)
		return len(raw), r.sink.AppendBlock(raw, r.options.VerifyChain)
	})
}

// recordBlocks takes the header of the last block that is stored without the pipeline.
func (r *Receiver) recordBlocks(last eventlog.Header) {
	if last.IsSealed {
		r.sealedEnd = last.End
		r.backlog.recordBlock(last)
	}
}

// storeFiltered is storeBlocks and storePacked for a filtered batch, which follows no event.
func (r *Receiver) storeFiltered(item []byte) error {
	if len(item) != r.batchBytes {
		return fmt.Errorf("%w: filtered batch of %d bytes, expected %d", bincodec.ErrMalformed, len(item), r.batchBytes)
	}
	r.batchBytes = 0
	return r.runAfterPipeline(true, func() (_ int, err error) {
		raw := item
		if r.batchKind == kindPackedFilteredBatch {
			raw, err = r.lanes.findCurrent().unpacker.Unpack(nil, item, new(eventlog.Block))
		}
		if err == nil {
			err = r.options.FilteredSink.AppendFiltered(raw)
		}
		return len(item), err
	})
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
		r.hasStartedBlock = r.hasStartedBlock || r.batchBytes > 0
		return r.restorePartialBlock()
	case kindResumed:
		if r.options.PartialBlock == nil || r.hasStartedBlock {
			return newKindError(kind)
		}
		r.isResumed = true
		return body.Finish()
	case kindLane:
		return r.lanes.selectLane(body)
	case kindMark, kindFingerprint:
		if err := r.pipeline.drain(); err != nil {
			return err
		}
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
