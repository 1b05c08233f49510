package export

import (
	"cmp"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// maxBufferedEvents bounds the memory that expanding a batch takes.
const maxBufferedEvents = 1024

// HasPlaceholder reports whether events has a placeholder.
func HasPlaceholder(events []api.Event) bool {
	for index := range events {
		if events[index].Stream == event.PlaceholderStream {
			return true
		}
	}
	return false
}

// DescribeSubscriber returns the subscriber id with this copy up to position end, without IsCurrent.
func (l *Log) DescribeSubscriber(id string, end api.Position) (*transfer.Subscriber, error) {
	isFiltered, filterErr := l.IsFiltered(end)
	fingerprint, err := l.ReadFingerprint(end)
	return &transfer.Subscriber{ID: id, Fingerprint: fingerprint, IsFiltered: isFiltered}, cmp.Or(filterErr, err)
}

// sink expands the batches that follow position start of a copy, and passes the rows to store.
type sink struct {
	*Log
	start api.Position
	store func([]api.Event) error
	// last is the last row so far.
	last     api.Event
	buffered []api.Event
	// nextVersions has the streams that the batches have named.
	nextVersions map[string]api.Version
}

func (l *Log) newSink(start api.Position, store func([]api.Event) error) (s *sink, err error) {
	s = &sink{Log: l, start: start, store: store, last: api.Event{EndsAppend: true}, nextVersions: map[string]api.Version{}}
	if start > 0 {
		s.last, err = l.readEvent(start, eventlog.Headers)
	}
	return s, err
}

// AppendFiltered implements transfer.FilteredSink. It is for the log's one writer. The result does
// not depend on where batches end. After an error the log may have a part of the batch.
func (l *Log) AppendFiltered(raw []byte) error {
	s, err := l.newSink(l.events.End(), l.events.Append)
	if err != nil {
		return err
	}
	return s.AppendFiltered(raw)
}

func (s *sink) AppendFiltered(raw []byte) error {
	batch, err := eventlog.DecodeBatch(raw)
	for index := 0; err == nil && index < batch.Len(); index++ {
		err = s.addItem(batch.Event(index))
	}
	if err != nil {
		return err
	}
	return s.storeBuffered()
}

func (s *sink) storeBuffered() error {
	err := s.store(s.buffered)
	s.buffered = s.buffered[:0]
	return err
}

// addItem adds an event or a gap.
func (s *sink) addItem(item api.Event) error {
	if item.Stream == "" {
		return s.addPlaceholders(&item, item.Version)
	}
	next, err := s.readNextVersion(item.Stream)
	if err != nil {
		return err
	}
	if item.Version != next {
		return s.addPlaceholders(&item, 1)
	}
	s.nextVersions[item.Stream]++
	return s.addEvent(item)
}

func (s *sink) readNextVersion(stream string) (api.Version, error) {
	if next, found := s.nextVersions[stream]; found {
		return next, nil
	}
	head, err := s.events.Head(stream, s.start)
	s.nextVersions[stream] = head.Version + 1
	return head.Version + 1, err
}

// addPlaceholders ends an append wherever no reader can have seen a part of one, so a watermark can advance there.
func (s *sink) addPlaceholders(item *api.Event, count api.Version) error {
	if count < 1 || count > maxBatchPositions {
		return fmt.Errorf("%w: gap of %d events after position %d", bincodec.ErrMalformed, count, s.last.Position)
	}
	placeholder := api.Event{NewEvent: api.NewEvent{Type: event.PlaceholderStream}, Stream: event.PlaceholderStream, Time: s.last.Time, EndsAppend: s.last.EndsAppend || item.EndsAppend}
	if rounded := item.Time.Truncate(hiddenTimePrecision); rounded.After(placeholder.Time) {
		placeholder.Time = rounded
	}
	first, err := s.readNextVersion(event.PlaceholderStream)
	s.nextVersions[event.PlaceholderStream] += count
	for placeholder.Version = first; err == nil && placeholder.Version < first+count; placeholder.Version++ {
		err = s.addEvent(placeholder)
	}
	return err
}

func (s *sink) addEvent(added api.Event) error {
	added.Position = s.last.Position + 1
	s.last, s.buffered = added, append(s.buffered, added)
	if len(s.buffered) < maxBufferedEvents {
		return nil
	}
	return s.storeBuffered()
}
