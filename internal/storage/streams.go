package storage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/storage/index"
)

// Head returns the head of stream as of position limit.
func (l *Log) Head(stream string, limit api.Position) (Head, error) {
	return l.index.Head(stream, l.resolveLimit(limit))
}

// FindEvent returns the event of stream that has id. It requires Options.IndexIDs.
func (l *Log) FindEvent(stream, id string) (api.Event, bool, error) {
	l.resolveLimit(l.End())
	id = api.CanonicalEventID(id)
	ranges, err := l.index.FindID(l.source.hashID(stream, id))
	if err != nil {
		return api.Event{}, false, err
	}
	position, err := l.scanForID(ranges, stream, id)
	if err != nil || position == 0 {
		return api.Event{}, false, err
	}
	block, err := l.ReadBlock(position, eventlog.AllColumns)
	if err != nil {
		return api.Event{}, false, err
	}
	return block.Event(int(position - block.First())), true, nil
}

// scanForID returns the position of the event of stream that has canonicalID, or 0.
// It consumes ranges, and decodes each of their blocks once.
func (l *Log) scanForID(ranges []index.IDRange, stream, canonicalID string) (position api.Position, err error) {
	slices.SortFunc(ranges, func(a, b index.IDRange) int { return cmp.Compare(a.First, b.First) })
	for err == nil && position == 0 && len(ranges) > 0 {
		err = l.VisitBlock(ranges[0].First, eventlog.Headers|eventlog.IDs, func(block *eventlog.Block) {
			for position == 0 && len(ranges) > 0 && ranges[0].First <= block.Last() {
				row := int(ranges[0].First - block.First())
				if block.Stream(row) == stream && api.CanonicalEventID(block.ID(row)) == canonicalID {
					position = ranges[0].First
				}
				if ranges[0].First++; ranges[0].First > ranges[0].Last {
					ranges = ranges[1:]
				}
			}
		})
	}
	return position, err
}

// ReadStream returns a page of a stream as of position limit. It ignores the
// Wait, Stale and MinPosition of request. LastVersion is api.NoStream if the stream has no event.
func (l *Log) ReadStream(request api.ReadStreamRequest, limit api.Position) (api.StreamPage, error) {
	return l.ReadStreamWithin(request, limit, api.MaxPageBytes)
}

// ReadStreamWithin is ReadStream with maxBytes instead of api.MaxPageBytes.
func (l *Log) ReadStreamWithin(request api.ReadStreamRequest, limit api.Position, maxBytes int) (api.StreamPage, error) {
	limit = l.resolveLimit(limit)
	head, err := l.index.Head(request.Stream, limit)
	if err != nil {
		return api.StreamPage{}, err
	}
	page := api.StreamPage{LastVersion: head.Version, Sealed: head.Sealed}
	firstVersion, count := selectVersions(request, head.Version)
	if count <= 0 {
		return page, nil
	}
	positions, err := l.index.ReadPositions(request.Stream, firstVersion, count, limit)
	if err != nil {
		return api.StreamPage{}, err
	}
	version, step := firstVersion, api.Version(1)
	if request.Backward {
		slices.Reverse(positions)
		version, step = firstVersion+api.Version(count-1), -1
	}
	if page.Events, err = l.loadEvents(positions, maxBytes); err != nil {
		return api.StreamPage{}, err
	}
	for eventIndex := range page.Events {
		if event := &page.Events[eventIndex]; event.Stream != request.Stream || event.Version != version {
			return api.StreamPage{}, fmt.Errorf("position %d has version %d of stream %q, expected version %d of stream %q",
				event.Position, event.Version, event.Stream, version, request.Stream)
		}
		version += step
	}
	return page, nil
}

// selectVersions returns the lowest version and the count of versions of the page that request selects.
func selectVersions(request api.ReadStreamRequest, lastVersion api.Version) (firstVersion api.Version, count int) {
	maxCount := api.Version(cmp.Or(request.Limit, api.DefaultPageEvents))
	if request.Backward {
		end := max(0, min(request.ResolveFrom(), lastVersion)+1)
		return max(0, end-maxCount), int(min(end, maxCount))
	}
	firstVersion = min(max(0, request.ResolveFrom()), lastVersion+1)
	return firstVersion, int(min(lastVersion+1-firstVersion, maxCount))
}

// ListStreams returns, in byte order, the first count streams that have prefix
// and a name greater than after, as of position limit.
func (l *Log) ListStreams(prefix, after string, count int, limit api.Position) ([]api.StreamInfo, error) {
	limit = l.resolveLimit(limit)
	names, err := l.index.ListStreams(prefix, after, count, limit)
	if err != nil {
		return nil, err
	}
	streams := make([]api.StreamInfo, len(names))
	for nameIndex, name := range names {
		head, err := l.index.Head(name, limit)
		if err != nil {
			return nil, err
		}
		streams[nameIndex] = api.StreamInfo{Stream: name, LastVersion: head.Version, Sealed: head.Sealed}
	}
	return streams, nil
}
