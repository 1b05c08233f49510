package transfer

import (
	"encoding/binary"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
)

// Source is a log to serve.
type Source struct {
	Log *eventlog.Log
	// Limit returns the last position to serve and a channel that is closed when
	// it changes. If Limit is nil, the whole log is served.
	Limit func() (api.Position, <-chan struct{})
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
}

// Sender is the serving end of one transfer. It is not safe for concurrent use.
//
// It sends whole sealed blocks verbatim. A receiver that is within a block gets
// the rest as fragments and seals the block itself, so each event is sent once.
// Fragments are self-contained, so no compression state outlives a call.
type Sender struct {
	resolve   func(name string) (Source, error)
	tailDelay time.Duration

	input reassembler
	// source.Log is nil until the request arrives. request.first advances as events are encoded.
	source  Source
	request request
	// isAnchored is true once the source's history is known to include request.anchor.
	isAnchored bool
	// reportedMark is the last mark sent while the source was behind.
	reportedMark *event.Mark
	nextBatchAt  time.Time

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
	return &Sender{resolve: resolve, tailDelay: tailDelay, creditBytes: messageHeaderBytes + maxTextBytes}
}

// Receive consumes the next bytes from the receiver. Poll reports any failure.
func (s *Sender) Receive(input []byte) {
	for len(input) > 0 {
		var message []byte
		if message, input = s.input.takeItem(input, peekMessageLength); message == nil {
			return
		}
		if err := s.handleMessage(message[0], codec.NewReader(message[messageHeaderBytes:])); s.failure == nil {
			s.failure = err
		}
	}
}

func (s *Sender) handleMessage(kind byte, body *codec.Reader) (err error) {
	switch {
	case kind == kindCredit:
		s.creditBytes = max(s.creditBytes, body.Uvarint())
		return body.Finish()
	case kind == kindRequest && s.source.Log == nil && s.failure == nil:
		if s.request, err = decodeRequest(body); err == nil {
			s.source, err = s.resolve(s.request.name)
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
		if end, output.Changed = s.readSourceEnd(); s.isAnchored {
			s.failure = s.queueBatch(now, end, maxBytes)
		} else {
			s.failure = s.checkAnchor(end)
		}
	}
	if s.failure != nil {
		text := s.failure.Error()
		s.buffer, s.isFailureQueued = appendMessage(s.buffer, kindFailure, []byte(text[:min(len(text), maxTextBytes)])), true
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
		if limit, limitChanged := s.source.Limit(); limit <= end {
			return limit, limitChanged
		}
	}
	return end, logChanged
}

func (s *Sender) checkAnchor(end api.Position) error {
	anchor := s.request.anchor
	mark, err := s.source.Log.MarkAt(min(end, anchor.Position))
	if err != nil {
		return err
	}
	if mark == anchor {
		// The empty batch is never paced, so the receiver measures the round trip with it.
		s.buffer, s.isAnchored = appendBatchMessage(s.buffer, end), true
		return nil
	}
	if s.reportedMark == nil || *s.reportedMark != mark {
		s.buffer, s.reportedMark = appendMessage(s.buffer, kindMark, event.AppendMark(nil, mark)), &mark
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
func appendBatchMessage(buffer []byte, end api.Position) []byte {
	return appendMessage(buffer, kindBatch, append(binary.AppendUvarint(nil, uint64(end)), make([]byte, batchLengthBytes)...))
}

func (s *Sender) queueBatch(now time.Time, end api.Position, maxBytes int) error {
	positions := eventlog.Range{First: s.request.first, Last: min(end, s.request.until)}
	if positions.First > positions.Last {
		return nil
	}
	if positions.Last-positions.First >= minBulkEvents && cap(s.buffer) < MaxWriteBytes {
		s.buffer = bulkBuffers.Get().(*[MaxWriteBytes]byte)[:0]
	}
	message := appendBatchMessage(s.buffer, end)
	batch, last, err := s.source.Log.Export(message, positions, maxBytes-len(message))
	if err != nil {
		return err
	}
	blocks := batch[len(message):]
	header, err := eventlog.ParseHeader(blocks)
	if err != nil {
		return err
	}
	binary.LittleEndian.PutUint32(batch[len(message)-batchLengthBytes:], uint32(len(blocks)))
	s.buffer, s.isBulk, s.request.first = batch, header.IsSealed, last+1
	if !header.IsSealed && last == end {
		s.nextBatchAt = now.Add(s.tailDelay)
	}
	return nil
}
