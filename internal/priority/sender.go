package priority

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/priority/prioritypb"
)

// maxBatchPayloadBytes of data and metadata end a batch, together with the rest of that append.
const maxBatchPayloadBytes = 256 << 10

// ErrBehind means that the sender's node may not have applied an event that the request names.
var ErrBehind = errors.New("this node has not reached the start of the priority transfer")

// Source is the own log of the sending node.
type Source struct {
	Realm string
	Log   *indexedlog.Log
	// End is the last committed position of the history that the request names. It is the end of an append.
	End api.Position
	// IsEndCurrent is true if End includes every event that was committed before the request arrived.
	IsEndCurrent bool
}

// Sender builds the responses to one request.
type Sender struct {
	log      *indexedlog.Log
	prefixes Prefixes
	// after is the After of the next batch, and scanned the last examined position.
	after, scanned     api.Position
	isCommittedEndLost bool
	hasReportedEnd     bool
}

// NewSender returns an error unless source continues the mirror of request.
func NewSender(source Source, request *prioritypb.Request) (*Sender, error) {
	sender := &Sender{log: source.Log, prefixes: NewPrefixes(source.Realm, request.Prefixes)}
	if len(sender.prefixes) == 0 {
		return nil, fmt.Errorf("none of the %d requested prefixes is of realm %q", len(request.Prefixes), source.Realm)
	}
	watermark := decodeMark(request.Watermark)
	committedEnd := decodeMark(request.CommittedEnd)
	hasWatermark, watermarkErr := source.hasMark(watermark)
	hasCommittedEnd, err := source.hasMark(committedEnd)
	if err := errors.Join(watermarkErr, err); err != nil {
		return nil, err
	}
	if !hasWatermark {
		return nil, fmt.Errorf("the log of realm %q does not continue the mirror at position %d", source.Realm, watermark.Position)
	}
	sender.isCommittedEndLost = !hasCommittedEnd
	if request.Resumes && hasCommittedEnd {
		sender.after = committedEnd.Position
		sender.scanned = committedEnd.Position
		return sender, nil
	}
	sender.scanned = watermark.Position
	sender.after = sender.findPreviousMatch(watermark.Position)
	return sender, nil
}

func (s *Source) hasMark(expected event.Mark) (bool, error) {
	switch {
	case expected.Position == 0:
		return true, nil
	case expected.Position > s.End && s.IsEndCurrent:
		return false, nil
	case expected.Position > s.End:
		return false, ErrBehind
	}
	actual, err := s.Log.MarkAt(expected.Position)
	return actual == expected, err
}

// newRangeRequest selects the events of p, which is not empty, from position first to last.
func (p Prefixes) newRangeRequest(first, last api.Position) indexedlog.RangeRequest {
	request := indexedlog.RangeRequest{First: first, Last: last, MaxEvents: api.MaxPageEvents, MaxBytes: maxBatchPayloadBytes, Concurrency: 1}
	request.Filter.StreamPrefix = p[0]
	if len(p) > 1 {
		realm, _ := api.SplitStream(p[0])
		request.Filter.StreamPrefix = realm + "/"
		request.Prefixes = p
	}
	return request
}

// readPage returns the first priority events of log above position after, up to end, and the last position that it has examined.
func (p Prefixes) readPage(log *indexedlog.Log, after, end api.Position) (_ []api.Event, scanned api.Position, _ error) {
	page, err := log.ReadRange(p.newRangeRequest(after+1, end))
	if err != nil {
		return nil, after, err
	}
	if page.Next <= after+1 {
		return nil, after, fmt.Errorf("the log with prefix %q is not readable at position %d", p[0], after+1)
	}
	return slices.DeleteFunc(slices.Clone(page.Events), func(stored api.Event) bool { return !p.selectsEvent(&stored) }), page.Next - 1, nil
}

// findPreviousMatch returns a position after which no selected event precedes end, as low as one local search finds.
// A subscriber that has received the event at that position then continues in the chain, without a search of the mirror.
func (s *Sender) findPreviousMatch(end api.Position) api.Position {
	floor := s.log.Checkpoint().Floor.Position
	if floor >= end || !s.log.IsLocal(eventlog.Range{First: floor + 1, Last: end}) {
		return end
	}
	request := s.prefixes.newRangeRequest(floor+1, end)
	request.Backward = true
	request.MaxEvents = 1
	switch page, err := s.log.ReadRange(request); {
	case err != nil:
		return end
	case len(page.Events) > 0:
		return page.Events[0].Position
	case page.Done:
		return floor
	default:
		return page.Next
	}
}

// BuildResponse returns the next response for a log whose Source.End is now end, or nil if there is nothing to send.
func (s *Sender) BuildResponse(end api.Position) (*prioritypb.Response, error) {
	events, err := s.readBatch(end)
	if err != nil || len(events) == 0 && s.hasReportedEnd {
		return nil, err
	}
	response := &prioritypb.Response{After: uint64(s.after), IsCommittedEndLost: s.isCommittedEndLost, IsAtEnd: s.scanned >= end}
	s.hasReportedEnd = response.IsAtEnd
	if len(events) == 0 {
		return response, nil
	}
	last, err := s.log.MarkAt(events[len(events)-1].Position)
	s.after = last.Position
	response.Last = encodeMark(last)
	response.Events = compressEvents(events)
	return response, err
}

// readBatch never ends within an append, so no reader sees a part of one as the end of a stream.
func (s *Sender) readBatch(end api.Position) (events []api.Event, err error) {
	for err == nil && len(events) == 0 && s.scanned < end {
		events, s.scanned, err = s.prefixes.readPage(s.log, s.scanned, end)
	}
	if err != nil || len(events) == 0 {
		return nil, err
	}
	appendEnd, err := s.findAppendEnd(events[len(events)-1].Position, end)
	for err == nil && s.scanned < appendEnd {
		var rest []api.Event
		rest, s.scanned, err = s.prefixes.readPage(s.log, s.scanned, appendEnd)
		events = append(events, rest...)
	}
	return events, err
}

func (s *Sender) findAppendEnd(position, end api.Position) (api.Position, error) {
	for position < end {
		block, err := s.log.ReadBlock(position, eventlog.AllColumns)
		if err != nil {
			return 0, err
		}
		for ; position <= min(block.Last(), end); position++ {
			if block.Event(int(position - block.First())).EndsAppend {
				return position, nil
			}
		}
	}
	return end, nil
}

func encodeMark(mark event.Mark) *prioritypb.LogMark {
	return &prioritypb.LogMark{Position: uint64(mark.Position), Hash: mark.Hash[:]}
}

func decodeMark(message *prioritypb.LogMark) event.Mark {
	mark := event.Mark{Position: api.Position(message.GetPosition())}
	copy(mark.Hash[:], message.GetHash())
	return mark
}
