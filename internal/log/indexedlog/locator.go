package indexedlog

import (
	"fmt"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// Segment identifies the events after After, which is a block boundary, up to End.
// Only the newest segment of a log, and one before a gap of its archive, may end within a block.
type Segment struct{ After, End event.Mark }

// Range returns the positions of the segment.
func (s Segment) Range() eventlog.Range {
	return eventlog.Range{First: s.After.Position + 1, Last: s.End.Position}
}

// SegmentReader reads a segment at one of its locations. The ranges of its requests are within the segment.
type SegmentReader interface {
	// ReadBlocks is eventlog.Log.ReadBlocks.
	ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error)
	QueryIndex(request index.Request) (index.Response, error)
}

// Locator finds the committed segments of one log, and may also be an index.Directory. A Log uses it for the
// positions that it does not store, and returns its errors to the reader.
type Locator interface {
	// End returns the last position that Locate finds. It does no I/O and takes no lock.
	End() api.Position
	// Locate returns the range and a reader of the segment that has position.
	Locate(position api.Position) (eventlog.Range, SegmentReader, error)
}

// StreamLocator is a Locator that spares a read of one stream the segments after its last event.
type StreamLocator interface {
	Locator
	// FindStreamEnd returns a position up to limit after which stream has no event up to limit.
	FindStreamEnd(stream string, limit api.Position) api.Position
}

// NewRemote returns the eventlog.Remote that reads through locator, which may be nil.
func NewRemote(locator Locator) eventlog.Remote {
	if locator == nil {
		return nil
	}
	return remoteSegments{Locator: locator}
}

// remoteSegments implements eventlog.Remote, and with events also index.Remote.
type remoteSegments struct {
	Locator
	events *eventlog.Log
}

func (r remoteSegments) End() api.Position {
	if r.Locator == nil {
		return 0
	}
	return r.Locator.End()
}

func (r remoteSegments) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	segment, reader, err := r.Locate(positions.First)
	if err != nil {
		return buffer, err
	}
	return reader.ReadBlocks(buffer, eventlog.Range{First: positions.First, Last: min(positions.Last, segment.Last)}, maxBytes)
}

func (r remoteSegments) FindExtentEnd(position api.Position) (api.Position, bool) {
	return r.events.FindExtentEnd(position)
}

func (r remoteSegments) LocateIndex(position api.Position) (first, last api.Position, _ index.QueryFunc, _ error) {
	if r.Locator == nil {
		return 0, 0, nil, fmt.Errorf("position %d: %w", position, eventlog.ErrNotLocal)
	}
	segment, reader, err := r.Locate(position)
	if err != nil {
		return 0, 0, nil, err
	}
	return segment.First, segment.Last, reader.QueryIndex, nil
}

func (r remoteSegments) FindStream(stream string, maxVersion api.Version, limit api.Position) (first, last api.Position, _ error) {
	if directory, isDirectory := r.Locator.(index.Directory); isDirectory {
		return directory.FindStream(stream, maxVersion, limit)
	}
	return limit, limit, nil
}

func (r remoteSegments) ListStreams(prefix, after string, count int, limit api.Position) (names []string, isCovered bool, _ error) {
	if directory, isDirectory := r.Locator.(index.Directory); isDirectory {
		return directory.ListStreams(prefix, after, count, limit)
	}
	return nil, false, nil
}

func (r remoteSegments) FindPrefixStart(prefix string, first, last api.Position) (api.Position, error) {
	if directory, isDirectory := r.Locator.(index.Directory); isDirectory {
		return directory.FindPrefixStart(prefix, first, last)
	}
	return first, nil
}

// Locator returns Options.Locator.
func (l *Log) Locator() Locator { return l.remote.Locator }

// QueryIndex implements SegmentReader with local data only.
func (l *Log) QueryIndex(request index.Request) (index.Response, error) {
	if !l.IsLocal(eventlog.Range{First: request.First, Last: request.Last}) {
		return index.Response{}, eventlog.ErrNotLocal
	}
	l.resolveLimit(request.Last)
	return l.index.QueryIndex(request)
}

// resolveStreamLimit is resolveLimit for a read of stream.
func (l *Log) resolveStreamLimit(stream string, limit api.Position) api.Position {
	limit = l.resolveLimit(limit)
	if locator, findsStreams := l.remote.Locator.(StreamLocator); findsStreams {
		return locator.FindStreamEnd(stream, limit)
	}
	return limit
}

// SkipTo is eventlog.Log.SkipTo.
func (l *Log) SkipTo(boundary event.Mark) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	if _, err := l.Sync(); err != nil {
		return err
	}
	l.index.Truncate(l.SealedEnd())
	return l.Log.SkipTo(boundary)
}

// StartAt makes a shorter log end at mark, which the Locator must find. It stores only the events of the block of mark.
func (l *Log) StartAt(mark event.Mark) error {
	boundary, err := l.FindBlockBoundary(mark.Position)
	if err == nil && boundary.Position > l.End() {
		err = l.SkipTo(boundary)
	}
	if err == nil && l.End() < mark.Position {
		var raw []byte
		raw, _, err = l.Export(nil, eventlog.Range{First: l.End() + 1, Last: mark.Position}, 1)
		if err == nil {
			err = l.AppendBlock(raw, true)
		}
	}
	if err == nil && !l.Contains(mark) {
		err = fmt.Errorf("%w: the log does not have %v", eventlog.ErrChainMismatch, mark)
	}
	return err
}

// Drop is eventlog.Log.Drop. It also deletes the index runs that end in the dropped files.
func (l *Log) Drop(positions eventlog.Range) error {
	defer l.reconcileIndex()
	return l.Log.Drop(positions)
}

// Fill is eventlog.Log.Fill. The blocks are indexed by ImportIndexRun, by Maintain or by the first query.
func (l *Log) Fill(previous event.Mark, positions eventlog.Range, pace func(byteCount int) error) (eventlog.Range, error) {
	defer l.reconcileIndex()
	return l.Log.Fill(previous, positions, pace)
}

// FillFrom is eventlog.Log.FillFrom.
func (l *Log) FillFrom(remote eventlog.Remote, previous event.Mark, positions eventlog.Range, pace func(byteCount int) error) (eventlog.Range, error) {
	defer l.reconcileIndex()
	return l.Log.FillFrom(remote, previous, positions, pace)
}

func (l *Log) reconcileIndex() {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	l.index.ReconcileAbsent()
}

// FindUnindexedStart returns the first of the local events that end at last and are not indexed yet, or last+1.
func (l *Log) FindUnindexedStart(last api.Position) api.Position {
	if last > l.End() {
		return last + 1
	}
	indexedEnd := l.IndexEnd()
	for _, absent := range l.ListAbsent() {
		if absent.First <= last {
			indexedEnd = max(indexedEnd, absent.Last)
		}
	}
	return min(indexedEnd, last) + 1
}

// ExportIndexRun is index.Index.ExportRun.
func (l *Log) ExportIndexRun(positions eventlog.Range, maxBytes int) ([]byte, error) {
	return l.index.ExportRun(positions.First, positions.Last, maxBytes)
}

// ImportIndexRun is index.Index.ImportRun.
func (l *Log) ImportIndexRun(data []byte) error {
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	return l.index.ImportRun(data)
}

// RunRemoteReads calls read for each index below count, concurrently unless ResourceOptions.ReadConcurrency is 1.
func (r *Resources) RunRemoteReads(count int, read func(index int)) {
	var readers sync.WaitGroup
	for readIndex := range count {
		if r.readConcurrency == 1 || readIndex == count-1 {
			read(readIndex)
		} else {
			readers.Go(func() { read(readIndex) })
		}
	}
	readers.Wait()
}
