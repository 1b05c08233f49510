package indexedlog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// Head returns the head of stream as of position limit.
func (l *Log) Head(stream string, limit api.Position) (Head, error) {
	return readWithCheckpoint(l, func(deleted *checkpoint.Checkpoint) (Head, error) { return l.findHead(deleted, stream, limit) })
}

// FindLocalHead is index.Index.FindLocalHead.
func (l *Log) FindLocalHead(stream string, limit api.Position) (Head, error) {
	return l.index.FindLocalHead(stream, l.resolveLimit(limit))
}

// FindEvent returns the event of stream that has id, unless it is deleted. It requires Options.IndexIDs.
func (l *Log) FindEvent(stream, id string) (api.Event, bool, error) {
	return l.FindEventUpTo(stream, id, l.End())
}

// FindEventUpTo is FindEvent for the events up to position limit. It reads no block after limit.
func (l *Log) FindEventUpTo(stream, id string, limit api.Position) (api.Event, bool, error) {
	return l.findEventBetween(stream, id, l.Checkpoint().Floor.Position, limit)
}

// FindEventAfter is FindEvent for the events after floor, which is a block boundary.
func (l *Log) FindEventAfter(stream, id string, floor api.Position) (api.Event, bool, error) {
	return l.findEventBetween(stream, id, floor, l.End())
}

func (l *Log) findEventBetween(stream, id string, floor, limit api.Position) (api.Event, bool, error) {
	l.resolveLimit(l.End())
	id = api.CanonicalEventID(id)
	ranges, err := l.index.FindID(l.source.hashID(stream, id))
	if err != nil {
		return api.Event{}, false, err
	}
	for rangeIndex := range ranges {
		ranges[rangeIndex].First = max(ranges[rangeIndex].First, floor+1)
		ranges[rangeIndex].Last = min(ranges[rangeIndex].Last, limit)
	}
	ranges = slices.DeleteFunc(ranges, func(candidate index.IDRange) bool { return candidate.Last < candidate.First })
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
				ranges[0].First++
				if ranges[0].First > ranges[0].Last {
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
	return l.ReadStreamUntil(nil, request, limit, maxBytes)
}

// ReadStreamUntil is ReadStreamWithin. Once deadline, which may be nil, is closed, the page ends before the next event that needs a remote block.
func (l *Log) ReadStreamUntil(deadline <-chan struct{}, request api.ReadStreamRequest, limit api.Position, maxBytes int) (api.StreamPage, error) {
	return readWithCheckpoint(l, func(deleted *checkpoint.Checkpoint) (api.StreamPage, error) {
		head, err := l.findHead(deleted, request.Stream, limit)
		if err != nil {
			return api.StreamPage{}, err
		}
		versions := selectVersions(request, head.Version)
		versions.deadline = deadline
		events, err := l.readRetainedVersions(deleted, versions, limit, max(1, maxBytes))
		if err != nil {
			return api.StreamPage{}, err
		}
		return api.StreamPage{Events: events, LastVersion: head.Version, Sealed: head.Sealed}, nil
	})
}

// versionRange is count versions of stream from start on. The step is 1 or -1.
type versionRange struct {
	stream      string
	start, step api.Version
	count       int
	// deadline is that of ReadStreamUntil.
	deadline <-chan struct{}
}

// selectVersions returns the versions of the page that request selects.
func selectVersions(request api.ReadStreamRequest, lastVersion api.Version) versionRange {
	maxCount := api.Version(cmp.Or(request.Limit, api.DefaultPageEvents))
	if request.Backward {
		end := max(0, min(request.ResolveFrom(), lastVersion)+1)
		return versionRange{stream: request.Stream, start: end - 1, step: -1, count: int(min(end, maxCount))}
	}
	start := min(max(0, request.ResolveFrom()), lastVersion+1)
	return versionRange{stream: request.Stream, start: start, step: 1, count: int(min(lastVersion+1-start, maxCount))}
}

// readVersions returns versions, which must exist at position limit, up to the event at which the payloads reach maxBytes.
func (l *Log) readVersions(versions versionRange, limit api.Position, maxBytes int) ([]api.Event, error) {
	lowest := min(versions.start, versions.start+versions.step*api.Version(versions.count-1))
	positions, err := l.index.ReadPositions(versions.stream, lowest, versions.count, l.resolveStreamLimit(versions.stream, limit))
	if err != nil {
		return nil, err
	}
	if versions.step < 0 {
		slices.Reverse(positions)
	}
	events, err := l.loadEventsUntil(versions.deadline, positions, maxBytes, l.readConcurrency)
	for eventIndex := range events {
		version := versions.start + versions.step*api.Version(eventIndex)
		if event := &events[eventIndex]; event.Stream != versions.stream || event.Version != version {
			return nil, fmt.Errorf("position %d has version %d of stream %q, expected version %d of stream %q",
				event.Position, event.Version, event.Stream, version, versions.stream)
		}
	}
	return events, err
}

// ListStreams returns, in byte order, the first count streams that have prefix
// and a name greater than after, as of position limit.
func (l *Log) ListStreams(prefix, after string, count int, limit api.Position) ([]api.StreamInfo, error) {
	limit = l.resolveLimit(limit)
	if l.Checkpoint().Floor.Position > 0 {
		return readWithCheckpoint(l, func(deleted *checkpoint.Checkpoint) ([]api.StreamInfo, error) {
			return l.listRetainedStreams(deleted, prefix, after, count, limit)
		})
	}
	names, err := l.index.ListStreams(prefix, after, count, limit)
	if err != nil {
		return nil, err
	}
	heads, err := l.index.FindHeads(names, limit)
	if err != nil {
		return nil, err
	}
	streams := make([]api.StreamInfo, len(names))
	for nameIndex, head := range heads {
		streams[nameIndex] = api.StreamInfo{Stream: names[nameIndex], LastVersion: head.Version, Sealed: head.Sealed}
	}
	return streams, nil
}
