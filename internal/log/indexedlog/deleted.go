package indexedlog

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// SplitSerialFunc returns the series and number under which a checkpoint may omit stream, and the
// stream whose end allows that. The series is empty for a stream that is never omitted.
type SplitSerialFunc func(stream string) (anchor, series string, number uint64)

// Checkpoint returns the checkpoint of the deleted prefix. Its floor is 0 if nothing is deleted.
func (l *Log) Checkpoint() *checkpoint.Checkpoint { return l.checkpoint.Load() }

// SetCheckpoint makes deleted answer for the events up to its floor, as far as it can. The Locator answers for the rest.
func (l *Log) SetCheckpoint(deleted *checkpoint.Checkpoint) { l.checkpoint.Store(deleted) }

// readWithCheckpoint repeats read if the floor has moved meanwhile, because the files that it relied on may be gone.
func readWithCheckpoint[T any](l *Log, read func(*checkpoint.Checkpoint) (T, error)) (T, error) {
	for {
		deleted := l.Checkpoint()
		if result, err := read(deleted); deleted == l.Checkpoint() {
			return result, err
		}
	}
}

// HasEventWithin is index.Index.HasEventWithin.
func (l *Log) HasEventWithin(stream string, positions eventlog.Range) (bool, error) {
	return l.index.HasEventWithin(stream, positions.First, l.resolveLimit(positions.Last))
}

// MayHaveID reports whether stream, which is not sealed, has an event with id, or may have had one that is deleted.
func (l *Log) MayHaveID(stream, id string) (bool, error) {
	return readWithCheckpoint(l, func(deleted *checkpoint.Checkpoint) (bool, error) {
		if _, found, err := l.FindEventAfter(stream, id, deleted.Floor.Position); found || err != nil {
			return found, err
		}
		return deleted.MayHaveID(stream, id)
	})
}

// IsOmitted reports whether stream, of which deleted has no summary, may have had events nevertheless.
// The result depends only on deleted and on the events between its floor and limit.
func (l *Log) IsOmitted(deleted *checkpoint.Checkpoint, stream string, limit api.Position) (bool, error) {
	if l.splitSerial == nil {
		return false, nil
	}
	anchor, series, number := l.splitSerial(stream)
	if series == "" {
		return false, nil
	}
	if isCovered, err := deleted.CoversSerial(series, number); !isCovered {
		return false, err
	}
	for _, name := range []string{stream, anchor} {
		if summary, err := deleted.FindSummary(name); err != nil || summary.Version != api.NoStream {
			return false, err
		}
	}
	isRecent, err := l.HasEventWithin(anchor, eventlog.Range{First: deleted.Floor.Position + 1, Last: limit})
	return !isRecent && err == nil, err
}

// FindRetainedHead is Head without the Locator, for a limit at or above the floor and a stream that is not omitted.
func (l *Log) FindRetainedHead(deleted *checkpoint.Checkpoint, stream string, limit api.Position) (Head, error) {
	head, err := l.FindLocalHead(stream, limit)
	if err != nil || head.Version != api.NoStream {
		return head, err
	}
	summary, err := deleted.FindSummary(stream)
	return summary.Head, err
}

// findRemoteTailStart returns the first position that follows both the floor and the local events. Only the Locator can have it.
func (l *Log) findRemoteTailStart(deleted *checkpoint.Checkpoint) api.Position {
	return max(deleted.Floor.Position, l.End()) + 1
}

func (l *Log) findHead(deleted *checkpoint.Checkpoint, stream string, limit api.Position) (head Head, err error) {
	floor, isOmitted, isUnknown := deleted.Floor.Position, false, false
	if floor > 0 {
		if head, err = l.index.FindRemoteHead(stream, l.findRemoteTailStart(deleted), min(limit, l.remote.End())); err != nil || head.Version != api.NoStream {
			return head, err
		}
		head, err = l.FindRetainedHead(deleted, stream, max(limit, floor))
		if err == nil && head.Version == api.NoStream {
			isOmitted, err = l.IsOmitted(deleted, stream, l.End())
		} else if err == nil && limit < floor {
			head, isUnknown, err = findKeptHead(deleted, stream, head, limit)
		}
		// After a restart, a mirror may have skipped to a floor that is not applied yet.
		hasGap := !l.IsLocal(eventlog.Range{First: floor + 1, Last: max(floor, min(limit, l.End()))})
		if err != nil || !isOmitted && !isUnknown && !hasGap {
			return head, err
		}
	}
	head, err = l.index.Head(stream, l.resolveStreamLimit(stream, limit))
	if err == nil && isOmitted && head.Version == api.NoStream {
		err = l.checkAnchorExists(stream, floor)
	}
	return head, err
}

// checkAnchorExists returns an error if the anchor of an omitted stream never existed. It cannot be created either, so it must not seem absent.
func (l *Log) checkAnchorExists(stream string, floor api.Position) error {
	anchor, _, _ := l.splitSerial(stream)
	head, err := l.index.Head(anchor, floor)
	if err == nil && head.Version == api.NoStream {
		return api.Errorf(api.CodeEventsDeleted, "stream %q precedes others that retention has deleted; the first local position is %d", stream, floor+1)
	}
	return err
}

// findKeptHead returns the head at limit, which is below the floor, if the summary or the kept events tell it.
func findKeptHead(deleted *checkpoint.Checkpoint, stream string, last Head, limit api.Position) (_ Head, isUnknown bool, err error) {
	if summary, err := deleted.FindSummary(stream); err != nil || summary.Head == last && summary.LastPosition() <= limit {
		return last, false, err
	}
	laterCount := sort.Search(int(last.Version+1), func(offset int) bool {
		kept, found, findErr := deleted.FindEvent(stream, last.Version-api.Version(offset))
		isUnknown, err = isUnknown || !found, cmp.Or(err, findErr)
		return kept.Position <= limit
	})
	return Head{Version: last.Version - api.Version(laterCount), Sealed: last.Sealed && laterCount == 0}, isUnknown, err
}

// readRetainedVersions is readVersions that prefers the events that deleted has kept. A result that would
// lack a deleted event ends before it, so only the read that starts there fails.
func (l *Log) readRetainedVersions(deleted *checkpoint.Checkpoint, versions versionRange, limit api.Position, maxBytes int) (events []api.Event, _ error) {
	summary, err := deleted.FindSummary(versions.stream)
	for err == nil && versions.count > 0 && maxBytes > 0 {
		var next []api.Event
		next, err = l.readLeadingVersions(deleted, versions, summary.Version, limit, maxBytes)
		if events == nil {
			events = next
		} else {
			events = append(events, next...)
		}
		versions.start += versions.step * api.Version(len(next))
		versions.count -= len(next)
		maxBytes -= countPayloadBytes(next)
	}
	if len(events) > 0 && (event.IsDeleted(err) || errors.Is(err, errDeadlineReached)) {
		return events, nil
	}
	return events, err
}

// readLeadingVersions returns at least one event or an error.
func (l *Log) readLeadingVersions(deleted *checkpoint.Checkpoint, versions versionRange, lastDeleted api.Version, limit api.Position, maxBytes int) ([]api.Event, error) {
	if versions.start <= lastDeleted {
		if kept, found, err := deleted.FindEvent(versions.stream, versions.start); err != nil {
			return nil, err
		} else if found {
			return []api.Event{kept}, nil
		}
	} else if versions.step < 0 {
		versions.count = int(min(api.Version(versions.count), versions.start-lastDeleted))
	}
	events, err := l.readVersions(versions, limit, maxBytes)
	if event.IsDeleted(err) && lastDeleted == api.NoStream && versions.step < 0 && versions.count > 1 {
		// An omitted stream has no summary that tells where its deleted events end.
		versions.count = 1
		return l.readVersions(versions, limit, maxBytes)
	}
	return events, err
}

// listRetainedStreams is ListStreams without the Locator for the deleted prefix, and so without the omitted streams.
func (l *Log) listRetainedStreams(deleted *checkpoint.Checkpoint, prefix, after string, count int, limit api.Position) (streams []api.StreamInfo, _ error) {
	for len(streams) < count {
		missingCount := count - len(streams)
		remote, remoteErr := l.index.ListRemoteStreams(prefix, after, missingCount, l.findRemoteTailStart(deleted), limit)
		local, localErr := l.index.ListLocalStreams(prefix, after, missingCount, limit)
		summarized, err := deleted.ListStreams(prefix, after, missingCount)
		err = cmp.Or(remoteErr, localErr, err)
		if err != nil {
			return nil, err
		}
		names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(remote, local, summarized))))
		for _, after = range names[:min(missingCount, len(names))] {
			// The index of a node that has not deleted its files yet still has the omitted streams.
			isOmitted, err := l.IsOmitted(deleted, after, l.End())
			head := Head{Version: api.NoStream}
			if err == nil && !isOmitted {
				head, err = l.findHead(deleted, after, limit)
			}
			if err != nil {
				return nil, err
			}
			if head.Version != api.NoStream {
				streams = append(streams, api.StreamInfo{Stream: after, LastVersion: head.Version, Sealed: head.Sealed})
			}
		}
		if len(names) < missingCount {
			break
		}
	}
	return streams, nil
}

// skipDeleted moves the start of request above the floor if its filter excludes the
// deleted events, or if a backward read has other events to return first. In the latter case more remains.
func (l *Log) skipDeleted(request *RangeRequest) (hasRemainder bool) {
	deleted := l.Checkpoint()
	floor := deleted.Floor.Position
	if max(1, request.First) > floor {
		return false
	}
	endsBeforeAllEvents := !request.Filter.Until.IsZero() && request.Filter.Until.Unix() < 0
	isExcluded := endsBeforeAllEvents || request.Filter.Since.After(deleted.FloorTime) || !deleted.MayHavePrefix(request.Filter.StreamPrefix, request.First)
	if !isExcluded && (!request.Backward || request.Last <= floor) {
		return false
	}
	request.First = min(floor, request.Last) + 1
	return !isExcluded
}

// ReadAnyBlocks is eventlog.Log.ReadBlocks that also uses the Locator. It continues across segments, because its caller is far away.
func (l *Log) ReadAnyBlocks(positions eventlog.Range, maxBytes int) (blocks []byte, _ error) {
	boundary, err := l.FindBlockBoundary(positions.First - 1)
	for end := boundary.Position; err == nil && end < positions.Last && len(blocks) <= maxBytes/2; {
		blocks, end, err = l.Export(blocks, eventlog.Range{First: end + 1, Last: positions.Last}, maxBytes-len(blocks))
	}
	return blocks, err
}

// QueryAnyIndex is QueryIndex that also uses the Locator.
func (l *Log) QueryAnyIndex(request index.Request) (index.Response, error) {
	l.resolveLimit(request.Last)
	return l.index.QueryWithRemote(request)
}

// ReadKeptEvents returns the floor and, in the order of their positions, the events below it that are in bounds and
// whose stream has prefix. The checkpoint must have kept all events of those streams.
func (l *Log) ReadKeptEvents(prefix string, bounds eventlog.Range) (events []api.Event, floor api.Position, err error) {
	deleted := l.Checkpoint()
	var streams []string
	if bounds.First <= deleted.Floor.Position {
		streams, err = deleted.ListStreams(prefix, "", math.MaxInt)
	}
	for _, stream := range streams {
		for version, found := api.Version(0), true; found && err == nil; version++ {
			var kept api.Event
			kept, found, err = deleted.FindEvent(stream, version)
			if found && bounds.First <= kept.Position && kept.Position <= bounds.Last {
				events = append(events, kept)
			}
		}
	}
	slices.SortFunc(events, func(a, b api.Event) int { return cmp.Compare(a.Position, b.Position) })
	return events, deleted.Floor.Position, err
}
