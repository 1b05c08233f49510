package machine

import (
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// maxScannedLineagePositions are examined faster by their headers than by two queries of the index.
const maxScannedLineagePositions = 512

// recordedLineage caches the histories that the stream REALM/$realm of one log records.
type recordedLineage struct {
	// mutex is held while the log is read, so that concurrent readers share one scan.
	mutex   sync.Mutex
	lineage history.Lineage
	// end is the last position that has been examined.
	end api.Position
	// isFiltered is true if the log has a placeholder up to end. It may also be true for a later one.
	isFiltered bool
}

func appendStarts(lineage history.Lineage, incarnations []Incarnation) history.Lineage {
	for _, incarnation := range incarnations {
		lineage = append(lineage, history.Start{ID: incarnation.HistoryID(), First: incarnation.Parent.Position + 1})
	}
	return lineage
}

// load returns the lineage up to position end. It scans the part of a backlog
// that is not indexed yet, because an unfiltered replay must not wait for the index.
func (r *recordedLineage) load(found *source, end api.Position) (history.Lineage, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.end >= end {
		return r.lineage.Truncate(end), nil
	}
	indexEnd := found.log.FindUnindexedStart(end) - 1
	isShort := r.end > found.log.Checkpoint().Floor.Position && end-r.end <= maxScannedLineagePositions && found.log.IsLocal(eventlog.Range{First: r.end + 1, Last: end})
	if r.end < indexEnd && !isShort {
		incarnations, err := loadIncarnations(found.log, found.realm, api.Version(len(r.lineage)), indexEnd)
		if err != nil {
			return nil, err
		}
		hasPlaceholder, err := r.findIndexedPlaceholder(found, indexEnd)
		if err != nil {
			return nil, err
		}
		if err := r.extend(found, incarnations, hasPlaceholder, indexEnd); err != nil {
			return nil, err
		}
	}
	events, hasPlaceholder, err := found.log.ScanStream(found.realm+realmStreamSuffix, event.PlaceholderStream, r.end+1, end)
	if err != nil {
		return nil, err
	}
	incarnations, err := parseIncarnationEvents(events)
	if err == nil {
		err = r.extend(found, incarnations, hasPlaceholder, end)
	}
	return r.lineage.Truncate(end), err
}

// findIndexedPlaceholder reports whether found has a placeholder up to indexEnd, or in a deleted prefix.
// It needs no archive, and asks another node only about the positions after r.end.
func (r *recordedLineage) findIndexedPlaceholder(found *source, indexEnd api.Position) (bool, error) {
	var archived ArchivedLog
	if prefix, canDelete := found.log.Locator().(deletedPrefix); canDelete {
		archived = prefix.describeDeletedPrefix()
	}
	if r.isFiltered || archived.IsFiltered {
		return true, nil
	}
	examinedEnd := max(r.end, archived.Mark.Position)
	if floor := found.log.Checkpoint().Floor.Position; floor > examinedEnd {
		head, err := found.log.Head(event.PlaceholderStream, max(indexEnd, floor))
		return err == nil && head.Version != api.NoStream, err
	}
	request := indexedlog.RangeRequest{First: examinedEnd + 1, Last: indexEnd, MaxEvents: 1, Filter: api.Filter{StreamPrefix: event.PlaceholderStream}}
	for request.First <= request.Last {
		page, err := found.log.ReadRange(request)
		if err != nil || page.Done || len(page.Events) > 0 {
			return len(page.Events) > 0, err
		}
		request.First = page.Next
	}
	return false, nil
}

// confirmsPoint reports whether point needs no further check.
func (r *recordedLineage) confirmsPoint(point history.Point) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return point.Position <= r.end && r.lineage.FindHistory(point.Position) == point.History && (!r.isFiltered || point.Holder != 0)
}

// extend fails if a repair has truncated the log, because incarnations may then be incomplete.
func (r *recordedLineage) extend(found *source, incarnations []Incarnation, hasPlaceholder bool, end api.Position) error {
	if found.log.ReadableEnd() < end {
		return found.newBehindError()
	}
	r.lineage, r.isFiltered, r.end = appendStarts(r.lineage, incarnations), r.isFiltered || hasPlaceholder, end
	return nil
}

// loadRecordedLineage returns the lineage that the origin of found knows, up to position end, which must be readable.
func (v *View) loadRecordedLineage(found *source, end api.Position) (history.Lineage, error) {
	if end == 0 {
		return nil, nil
	}
	cache, err := v.loadReadCache()
	if err != nil {
		return nil, err
	}
	if found.name == v.machine.realm {
		// The latest own history starts with the snapshot, so no later event needs to be examined.
		end = min(end, api.Position(cache.own[len(cache.own)-1].after)+1)
	}
	recorded := cache.findLineage(found)
	v.copyRemoteLineage(found, recorded, end)
	return recorded.load(found, end)
}

// isFilteredUpTo is true if found has a placeholder up to position end, which must be readable. It may also be true for a later one.
// Like the lineage, it does not wait for the index.
func (v *View) isFilteredUpTo(found *source, end api.Position) (bool, error) {
	if end == 0 || found.name == v.machine.realm {
		return false, nil
	}
	cache, err := v.loadReadCache()
	if err != nil {
		return false, err
	}
	recorded := cache.findLineage(found)
	v.copyRemoteLineage(found, recorded, end)
	_, err = recorded.load(found, end)
	recorded.mutex.Lock()
	defer recorded.mutex.Unlock()
	return err == nil && recorded.isFiltered, err
}

func (c *readCache) findLineage(found *source) *recordedLineage {
	cached, isCached := c.lineages.Load(found.log)
	if !isCached {
		cached, _ = c.lineages.LoadOrStore(found.log, new(recordedLineage))
	}
	return cached.(*recordedLineage)
}

// observeEvents extends the lineage of found without I/O. The parameter events must have all of REALM/$realm within positions.
func (v *View) observeEvents(found *source, positions eventlog.Range, events []api.Event, hasPlaceholder bool) error {
	cache, err := v.loadReadCache()
	if err != nil || found.name == v.machine.realm {
		return err
	}
	recorded := cache.findLineage(found)
	recorded.mutex.Lock()
	defer recorded.mutex.Unlock()
	if recorded.end+1 < positions.First || recorded.end >= positions.Last {
		return nil
	}
	var starts []api.Event
	for index, stream := 0, found.realm+realmStreamSuffix; index < len(events); index++ {
		if events[index].Stream == stream && events[index].Position > recorded.end {
			starts = append(starts, events[index])
		}
	}
	incarnations, err := parseIncarnationEvents(starts)
	if err != nil {
		return err
	}
	return recorded.extend(found, incarnations, hasPlaceholder, positions.Last)
}

// loadReaderLineage is loadRecordedLineage with one more history for each resolved
// fork that the origin has not recorded, because all of its disks were rolled back.
func (v *View) loadReaderLineage(found *source, end api.Position) (history.Lineage, error) {
	recorded, err := v.loadRecordedLineage(found, end)
	if err != nil || end == 0 || found.number == 0 {
		return recorded, err
	}
	archive, err := v.openPredecessor(found)
	if err != nil {
		return nil, err
	}
	replaced, err := v.loadReaderLineage(&archive, archive.committed)
	if err != nil || end <= found.base {
		return replaced.Truncate(end), err
	}
	lineage, first := replaced.Truncate(found.base), found.base+1
	switch id := recorded.FindHistory(first); {
	case first <= archive.committed && id == history.RemoveBranch(replaced.FindHistory(first)):
		lineage = append(lineage, history.Start{ID: history.DeriveBranchID(id, found.number), First: first})
	case id != recorded.FindHistory(found.base):
		lineage = append(lineage, history.Start{ID: id, First: first})
	}
	return append(lineage, recorded[len(recorded.Truncate(first)):]...), nil
}

// openPredecessor returns the complete archive that found replaced. The number of found must not be 0.
func (v *View) openPredecessor(found *source) (source, error) {
	for index := range v.state.histories {
		if candidate := v.state.histories[index]; candidate.Number == found.number-1 && candidate.Realm == found.realm {
			return v.openCaughtUpHistory(candidate)
		}
	}
	return source{}, newUnknownRealmError(found.name)
}

// assignHistories sets the History of events of found, which are in either order of their positions.
func (v *View) assignHistories(found *source, events []api.Event) error {
	if len(events) == 0 {
		return nil
	}
	lineage, err := v.loadReaderLineage(found, max(events[0].Position, events[len(events)-1].Position))
	lineage.AssignHistories(events)
	return err
}

// findHistoryAt returns the history of the event at position, or fallback if this node cannot read it yet.
func (v *View) findHistoryAt(found *source, position api.Position, fallback api.HistoryID) (api.HistoryID, error) {
	if position > found.readable {
		return fallback, nil
	}
	lineage, err := v.loadReaderLineage(found, position)
	return lineage.Latest(), err
}

// ReadOwnHistory returns the history in which this realm appends, or 0 before it is bootstrapped.
func (v *View) ReadOwnHistory() (api.HistoryID, error) {
	if v.state.ownEnd == 0 {
		return 0, nil
	}
	cache, err := v.loadReadCache()
	if err != nil {
		return 0, err
	}
	if cached := cache.ownHistory.Load(); cached != 0 {
		return api.HistoryID(cached), nil
	}
	own, _ := v.openSource(v.machine.realm) // The own log is always open.
	id, err := v.findHistoryAt(&own, own.readable, 0)
	if err == nil {
		cache.ownHistory.Store(uint64(id))
	}
	return id, err
}
