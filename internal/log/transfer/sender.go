package transfer

import (
	"encoding/binary"
	"errors"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// Source is a log to serve.
type Source struct {
	Log *eventlog.Log
	// Encoding is that of the fragments.
	Encoding eventlog.Encoding
	// Limit returns the last position to serve and a channel that is closed when
	// it changes. If Limit is nil, the whole log is served.
	Limit func() (api.Position, <-chan struct{})
	// NewFilter, unless nil, restricts the transfer to a receiver whose log includes anchor. The parameter subscriber and the result may be nil.
	NewFilter func(subscriber *Subscriber, anchor event.Mark) Filter
}

// Output is the next step of a Sender.
type Output struct {
	// Data must be sent. It is valid until the next Poll. If it is empty, the
	// sender has nothing to do until it receives input or one of the wake-up
	// conditions below occurs.
	Data []byte
	// IsBulk is true if Data is part of a batch of sealed blocks.
	IsBulk bool
	// WakeAt, unless zero, is when the tail delay ends.
	WakeAt time.Time
	// Changed, unless nil, is closed when the source may have more events.
	Changed <-chan struct{}
	// IsPacking is true if Changed is instead closed when the next block has been packed.
	IsPacking bool
}

// Sender is the serving end of one transfer. It is not safe for concurrent use.
//
// It sends whole sealed blocks. A receiver that is within a block gets the rest
// as fragments and seals the block itself, so each event is sent once. Both are
// sent verbatim or packed; see shareController.
type Sender struct {
	resolve   func(name string) (Source, error)
	tailDelay time.Duration
	// requestedTailDelay is that of the last kindTailDelay.
	requestedTailDelay time.Duration

	input reassembler
	// source.Log is nil until the request arrives. request.first advances as events are encoded.
	source  Source
	request request
	// filter is nil for an unrestricted source.
	filter Filter
	// receivedPrefix, unless nil, is what the receiver has of the first batch.
	receivedPrefix *blockPrefix
	// isAnchored is true once the source's history is known to include request.anchor.
	isAnchored bool
	// reportedMark is the last mark sent while the source was behind.
	reportedMark                   *event.Mark
	nextBatchAt, nextHiddenBatchAt time.Time

	lanes   senderLanes
	packing shareController
	// accumulatedShare spreads the packed blocks evenly.
	receiverShare, accumulatedShare Share
	// These are ServeOptions.Schedule and ServeOptions.ScheduleScan.
	schedule, scheduleScan func(step func() (int, error)) error

	// buffer[bufferOffset:] waits for credit.
	buffer                 []byte
	bufferOffset           int
	isBulk                 bool
	sentBytes, creditBytes uint64
	failure                error
	isFailureQueued        bool
}

// NewSender returns a Sender that looks up the requested log with resolve. After
// a fragment that reaches the source's end, it sends no batch for tailDelay.
func NewSender(resolve func(name string) (Source, error), tailDelay time.Duration) *Sender {
	// The implicit credit is enough to refuse a request that cannot be decoded.
	return &Sender{resolve: resolve, tailDelay: tailDelay, packing: newShareController(FullShare), creditBytes: messageHeaderBytes + maxTextBytes}
}

// Receive consumes the next bytes from the receiver. Poll reports any failure.
func (s *Sender) Receive(input []byte) {
	for len(input) > 0 {
		var message []byte
		if message, input = s.input.takeItem(input, peekMessageLength); message == nil {
			return
		}
		if err := s.handleMessage(message[0], bincodec.NewReader(message[messageHeaderBytes:])); s.failure == nil {
			s.failure = err
		}
	}
}

func (s *Sender) handleMessage(kind byte, body *bincodec.Reader) (err error) {
	switch {
	case kind == kindCredit:
		s.creditBytes = max(s.creditBytes, body.Uvarint())
		return body.Finish()
	case kind == kindShare:
		s.receiverShare = Share(body.Byte())
		return body.Finish()
	case kind == kindLaneLimit:
		s.lanes.setLimit(int(body.Byte()))
		return body.Finish()
	case kind == kindTailDelay:
		s.requestedTailDelay = time.Duration(min(body.Uvarint(), uint64(maxTailDelay.Milliseconds()))) * time.Millisecond
		return body.Finish()
	case kind == kindResume && s.source.Log == nil:
		s.receivedPrefix = readBlockPrefix(body)
		return body.Finish()
	case kind == kindRequest && s.source.Log == nil && s.failure == nil:
		if s.request, err = decodeRequest(body); err == nil {
			s.source, err = s.resolve(s.request.name)
		}
		if err == nil && s.source.NewFilter != nil {
			s.filter = s.source.NewFilter(s.request.subscriber, s.request.anchor)
		}
		return err
	default:
		return newKindError(kind)
	}
}

// Poll returns the next output. An error ends the transfer; it is returned only
// after the output that tells the receiver.
func (s *Sender) Poll(now time.Time) (output Output, err error) {
	isDrained := s.bufferOffset == len(s.buffer)
	if isDrained && s.isFailureQueued {
		return output, s.failure
	}
	maxBytes := int(min(s.creditBytes-s.sentBytes, MaxWriteBytes))
	if maxBytes == 0 {
		return output, nil
	}
	if isDrained {
		output = s.refillBuffer(now, maxBytes)
	}
	count := min(maxBytes, len(s.buffer)-s.bufferOffset)
	output.Data, output.IsBulk = s.buffer[s.bufferOffset:][:count], s.isBulk
	s.bufferOffset += count
	s.sentBytes += uint64(count)
	return output, nil
}

// refillBuffer queues the next messages and returns the wake-up conditions.
func (s *Sender) refillBuffer(now time.Time, maxBytes int) (output Output) {
	s.buffer, s.bufferOffset, s.isBulk = s.buffer[:0], 0, false
	switch {
	case s.failure != nil || s.source.Log == nil:
	case now.Before(s.nextBatchAt):
		output.WakeAt = s.nextBatchAt
	default:
		var end api.Position
		end, output.Changed = s.readSourceEnd()
		s.failure = s.queueNext(now, end, maxBytes)
		if s.receivedPrefix != nil && len(s.buffer) > peekMessageLength(s.buffer) {
			s.omitReceivedPrefix()
		}
		if len(s.buffer) == 0 && len(s.lanes.jobs) > 0 {
			output.Changed, output.IsPacking = s.lanes.jobs[0].done, true
		}
		if len(s.buffer) == 0 && now.Before(s.nextBatchAt) {
			output = Output{WakeAt: s.nextBatchAt}
		}
	}
	if s.failure != nil {
		text := s.failure.Error()
		s.buffer, s.isFailureQueued = appendMessage(s.buffer, kindFailure, []byte(text[:min(len(text), maxTextBytes)])), true
	}
	if len(s.buffer) == 0 && output.IsPacking {
		return output
	}
	if len(s.buffer) == 0 && cap(s.buffer) == MaxWriteBytes {
		bulkBuffers.Put((*[MaxWriteBytes]byte)(s.buffer[:MaxWriteBytes]))
	}
	s.buffer = releaseIfLarge(s.buffer)
	return output
}

func (s *Sender) readSourceEnd() (api.Position, <-chan struct{}) {
	logChanged := s.source.Log.Changed()
	end := s.source.Log.End()
	if s.source.Limit != nil {
		if limit, limitChanged := s.source.Limit(); limit <= end || limit <= s.source.Log.ReadableEnd() {
			return limit, limitChanged
		}
	}
	return end, logChanged
}

func (s *Sender) queueNext(now time.Time, end api.Position, maxBytes int) (err error) {
	verbatimEnd := end
	if s.filter != nil {
		if verbatimEnd, err = s.filter.FindVerbatimEnd(end); err != nil {
			return err
		}
	}
	switch {
	case verbatimEnd < end && s.request.subscriber == nil:
		return errors.New("the receiver does not accept a filtered log")
	case !s.isAnchored && min(end, s.request.anchor.Position) <= verbatimEnd:
		return s.checkAnchor(end, s.request.anchor, kindMark, s.source.Log.MarkAt)
	case !s.isAnchored:
		anchor := s.request.subscriber.Fingerprint
		return s.checkAnchor(end, anchor, kindFingerprint, newFingerprintReader(s.filter, anchor))
	case verbatimEnd < min(end, s.request.first) && len(s.lanes.jobs) == 0:
		return s.queueFiltered(now, end)
	}
	return s.queueBatch(now, verbatimEnd, maxBytes)
}

// checkAnchor compares anchor with the result of readMark, and reports a difference in a message of the given kind.
func (s *Sender) checkAnchor(end api.Position, anchor event.Mark, kind byte, readMark func(api.Position) (event.Mark, error)) error {
	mark, err := readMark(min(end, anchor.Position))
	if err != nil {
		return err
	}
	if mark == anchor {
		// The empty batch is never paced, so the receiver measures the round trip with it.
		s.buffer, s.isAnchored = appendBatchMessage(s.buffer, kindBatch, end), true
		return nil
	}
	if s.reportedMark == nil || *s.reportedMark != mark {
		s.buffer, s.reportedMark = appendMessage(s.buffer, kind, event.AppendMark(nil, mark)), &mark
	}
	if mark.Position == anchor.Position {
		return &ForkError{Local: mark, Remote: anchor}
	}
	return nil
}

const (
	batchLengthBytes = 4
	// minBulkEvents is the least that is worth a pooled buffer. A sender that relays
	// a catch-up becomes idle after every batch, and would allocate one for each.
	minBulkEvents = 256
)

// appendBatchMessage appends a message whose last field, the length of the blocks, is 0.
func appendBatchMessage(buffer []byte, kind byte, end api.Position) []byte {
	return appendMessage(buffer, kind, append(binary.AppendUvarint(nil, uint64(end)), make([]byte, batchLengthBytes)...))
}

func (s *Sender) queueBatch(now time.Time, end api.Position, maxBytes int) error {
	if s.packAhead(min(end, s.request.until)); len(s.lanes.jobs) > 0 {
		err := s.queuePackedAhead(end, maxBytes)
		// The workers continue while the batches are written.
		s.packAhead(min(end, s.request.until))
		return err
	}
	positions := eventlog.Range{First: s.request.first, Last: min(end, s.request.until)}
	if positions.First > positions.Last {
		return nil
	}
	if positions.Last-positions.First >= minBulkEvents && cap(s.buffer) < MaxWriteBytes {
		s.buffer = bulkBuffers.Get().(*[MaxWriteBytes]byte)[:0]
	}
	if min(s.packing.share, s.receiverShare) > 0 {
		// Export then returns a single block.
		maxBytes = 0
	}
	message := appendBatchMessage(s.buffer, kindBatch, end)
	batch, last, err := s.source.Log.ExportAs(s.source.Encoding, message, positions, max(maxBytes-len(message), 0))
	if err != nil {
		return err
	}
	header, err := eventlog.ParseHeader(batch[len(message):])
	if err != nil {
		return err
	}
	s.setBatch(batch, len(message))
	s.isBulk, s.request.first = header.IsSealed, last+1
	if last == end {
		s.nextBatchAt = now.Add(s.requestedTailDelay)
		if !header.IsSealed {
			s.nextBatchAt = now.Add(max(s.tailDelay, s.requestedTailDelay))
		}
	}
	if header.End.Position == last && s.shouldPackNext() {
		return s.packBatch(kindPackedBatch, end, header)
	}
	return nil
}
