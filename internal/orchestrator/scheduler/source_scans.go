package scheduler

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// scanKey names one replay of the streams with a literal prefix of the jobs' sources.
type scanKey struct {
	prefix string
	// isMerged selects the merged order instead of the realm's own log.
	isMerged bool
	// abandoned, unless it is zero, selects the events that a resolved fork has removed.
	abandoned api.LostRange
	// gap, unless it is zero, selects the events that no job has examined for its partitions.
	gap model.SourceGap
}

// sourceScan is the progress of a replay.
//
// A run has read a source event if and only if its start follows that event in the realm's merged order. So every scan
// counts in positions of the own log, and an event of another realm has that of the last own event before it. One
// number per prefix then covers any count of origins, also future ones, and stays valid when a restore changes the cursors.
type sourceScan struct {
	scanKey
	// position is that of an own event. Every event up to it in the merged order has been read.
	position api.Position
	// cursor continues the replay, if hasCursor is true. A page can end without an event, or between two own ones.
	cursor    api.Cursor
	hasCursor bool
	// lastEventPosition is the position of the last event that has been read.
	lastEventPosition api.Position
	// pendingSince is the position of the State at which the read of the next page went to the background, or 0.
	pendingSince api.Position
	// wasPending is true if the last page was read in the background, as deleted events of the own log are.
	wasPending bool
	// isComplete is true once a bounded scan has read all its events.
	isComplete bool
	// restores has the own realm's restores after position, from the search for cursor until the first page is accepted.
	restores []api.Event
	// findings have not been recorded yet.
	findings model.SourceFindings
}

// sourceReader reads the pages of scans.
type sourceReader struct {
	// Of state, it uses Realm, Position, SourcePositions, SourceFindings and SourceGaps.
	state       *model.State
	topology    *model.Topology
	environment *Environment
	// endPosition is that of an own event which precedes every read.
	endPosition api.Position
}

func (s *staleSearcher) newSourceReader() sourceReader {
	return sourceReader{state: s.state, topology: &s.topology, environment: &s.environment, endPosition: s.search.topologyPosition}
}

func (k scanKey) isAbandoned() bool { return k.abandoned != api.LostRange{} }

// isBounded reports whether the scan reads past events once, and so has no part in State.SourcePositions.
func (k scanKey) isBounded() bool { return k.isAbandoned() || k.gap.Last > 0 }

func (k scanKey) isOfSource(job *model.Job, source *jobspec.Source) bool {
	return source.LiteralPrefix() == k.prefix && (k.gap.Last == 0 || k.gap.Partition == job.Info.Partition)
}

func (s *sourceScan) advance(page sourcePage) {
	s.cursor = page.Cursor
	s.hasCursor = true
	s.position = page.end
	s.restores = nil
	s.isComplete = s.isAbandoned() && page.End || s.gap.Last > 0 && s.position >= s.gap.Last
}

// newMergedFilter selects the realm by Origins, so that the store does not refuse a prefix that has yet to be exported.
func newMergedFilter(prefix string) api.Filter {
	realm, name := api.SplitStream(strings.TrimPrefix(prefix, "@"))
	return api.Filter{Origins: []string{realm}, StreamPrefix: "*/" + name}
}

// listScanKeys returns the replays that the active jobs need.
func (r sourceReader) listScanKeys() (keys []scanKey) {
	var abandonedRanges []api.LostRange
	if r.environment.ListAbandonedRanges != nil && r.topology.FormatVersion >= format.V3 {
		abandonedRanges = r.environment.ListAbandonedRanges()
	}
	for _, prefix := range slices.Sorted(maps.Keys(r.state.SourcePositions)) {
		if !strings.HasPrefix(prefix, "@") {
			keys = append(keys, scanKey{prefix: prefix})
			realm, _, hasRealm := strings.Cut(prefix, "/")
			if _, isMirrored := r.topology.Statuses[realm]; !hasRealm || !isMirrored {
				continue
			}
		}
		keys = append(keys, scanKey{prefix: prefix, isMerged: true})
		filter := newMergedFilter(prefix)
		for _, abandoned := range abandonedRanges {
			if filter.SelectsRealm(abandoned.Realm) && !slices.Contains(r.state.SourceFindings.AbandonedRanges, abandoned) {
				keys = append(keys, scanKey{prefix: prefix, abandoned: abandoned})
			}
		}
	}
	return append(keys, r.listGapKeys(keys)...)
}

// listGapKeys repeats each unbounded one of keys for the gaps of its prefix that have ended.
func (r sourceReader) listGapKeys(keys []scanKey) (gapKeys []scanKey) {
	for _, gap := range r.state.SourceGaps {
		for _, key := range keys {
			if gap.Last > 0 && key.prefix == gap.Prefix && !key.isBounded() && r.topology.FormatVersion >= format.V3 {
				key.gap = gap
				gapKeys = append(gapKeys, key)
			}
		}
	}
	return gapKeys
}

// sourcePage is a page of a scan. end is the position that the scan has after it.
type sourcePage struct {
	api.EventPage
	end api.Position
	// partitionEvents has, in a merged page, the own realm's partition events among its events.
	partitionEvents []api.Event
}

// findPosition returns the position of an event of the page, as far as it matters for the starts of runs.
func (p *sourcePage) findPosition(scan *sourceScan, event api.Event) api.Position {
	if !scan.isMerged && !scan.isAbandoned() {
		return event.Position
	}
	count := sort.Search(len(p.partitionEvents), func(index int) bool { return p.partitionEvents[index].Cursor > event.Cursor })
	if count == 0 {
		return scan.position
	}
	return p.partitionEvents[count-1].Position
}

func (r sourceReader) readSourcePage(scan *sourceScan) (page sourcePage, err error) {
	if recorded := cmp.Or(scan.gap.After, r.state.SourcePositions[scan.prefix]); recorded > scan.position && !scan.isAbandoned() {
		scan.position = recorded
		scan.hasCursor = false
	}
	switch {
	case scan.isAbandoned():
		return r.readAbandonedPage(scan)
	case scan.isMerged:
		return r.readMergedPage(scan)
	}
	if !scan.hasCursor {
		scan.cursor = api.Cursor(scan.position)
	}
	filter := api.Filter{StreamPrefix: r.state.Realm + "/" + scan.prefix}
	if page.End = isUnmatchable(filter); !page.End {
		page.EventPage, err = r.readEvents(api.ReadEventsRequest{Realm: r.state.Realm, After: scan.cursor, Filter: filter})
	}
	page.end = scan.position
	if len(page.Events) > 0 {
		page.end = page.Events[len(page.Events)-1].Position
	}
	if page.End {
		page.end = max(page.end, r.endPosition)
	}
	return page, err
}

// isUnmatchable reports whether the prefix of filter is longer than any stream. The store refuses such a filter.
func isUnmatchable(filter api.Filter) bool { return len(filter.StreamPrefix) > api.MaxStreamBytes }

func (r sourceReader) readEvents(request api.ReadEventsRequest) (api.EventPage, error) {
	request.History = api.CurrentHistory
	request.Limit = cmp.Or(request.Limit, maxRoundSourceEvents)
	request.Stale = true
	return r.environment.ReadEvents(request)
}

// readMergedPage reads only the origins that have grown since the last page.
func (r sourceReader) readMergedPage(scan *sourceScan) (page sourcePage, err error) {
	if !scan.hasCursor {
		if scan.cursor, err = r.findMergedCursor(scan.position); err != nil {
			return page, err
		}
		if scan.restores, err = r.readRestores(scan.position); err != nil {
			return page, err
		}
		scan.hasCursor = true
	}
	page.end = scan.position
	page.EventPage, err = r.readEvents(api.ReadEventsRequest{After: scan.cursor, Filter: newMergedFilter(scan.prefix)})
	if err == nil && page.Cursor != scan.cursor {
		page.end, err = r.findOwnPosition(page.Cursor)
	}
	if err == nil && len(page.Events) > 0 && page.end > scan.position {
		page.partitionEvents, err = r.readPartitionEvents(scan.cursor, page.Events[len(page.Events)-1].Cursor)
	}
	return page, err
}

// readRestores returns the events of the own realm's restores that follow position.
func (r sourceReader) readRestores(position api.Position) (restores []api.Event, _ error) {
	stream := model.HistoryStream(r.state.Realm)
	request := api.ReadEventsRequest{Realm: r.state.Realm, After: api.Cursor(position), Filter: api.Filter{StreamPrefix: stream}}
	for {
		page, err := r.readEvents(request)
		for _, event := range page.Events {
			if event.Stream == stream {
				restores = append(restores, event)
			}
		}
		if err != nil || page.End {
			return restores, err
		}
		request.After = page.Cursor
	}
}

// readPartitionEvents returns the own partition events between two merged cursors, without their data.
func (r sourceReader) readPartitionEvents(after, before api.Cursor) (events []api.Event, _ error) {
	request := api.ReadEventsRequest{After: after, Filter: api.Filter{StreamPrefix: model.KindPartition.Stream(r.state.Realm, "")}}
	for {
		page, err := r.readEvents(request)
		if err == nil && page.End && page.Cursor < before {
			err = api.Errorf(api.CodeUnavailable, "this node does not have cursor %d yet", before)
		}
		if err != nil {
			return nil, err
		}
		for _, event := range page.Events {
			events = append(events, api.Event{Position: event.Position, Cursor: event.Cursor})
		}
		if request.After = page.Cursor; page.Cursor >= before {
			return events, nil
		}
	}
}

func (r sourceReader) readAbandonedPage(scan *sourceScan) (page sourcePage, err error) {
	if !scan.hasCursor {
		scan.cursor = api.Cursor(scan.abandoned.First - 1)
		// Any run so far may have read these events.
		scan.position = r.state.Position
	}
	page.end = scan.position
	filter := api.Filter{StreamPrefix: newMergedFilter(scan.prefix).StreamPrefix}
	page.EventPage, err = r.readEvents(api.ReadEventsRequest{Realm: scan.abandoned.Archive, After: scan.cursor, Filter: filter})
	page.Events = slices.Clone(page.Events)
	for index, event := range page.Events {
		_, name := api.SplitStream(event.Stream)
		page.Events[index].Stream = scan.abandoned.Realm + "/" + name
	}
	return page, err
}

// findMergedCursor returns the cursor of the own event at position.
func (r sourceReader) findMergedCursor(position api.Position) (api.Cursor, error) {
	page, err := r.readEvents(api.ReadEventsRequest{Realm: r.state.Realm, After: api.Cursor(position - 1), Limit: 1})
	if err != nil || len(page.Events) == 0 {
		return 0, cmp.Or[error](err, api.Errorf(api.CodeUnavailable, "this node does not have position %d yet", position))
	}
	anchor := page.Events[0]
	filter := api.Filter{StreamPrefix: anchor.Stream, Until: anchor.Time.Add(time.Microsecond)}
	event, err := r.findLastEvent(api.ReadEventsRequest{Filter: filter}, position)
	return event.Cursor, err
}

// findOwnPosition returns the position of the last own event up to cursor in the merged order.
func (r sourceReader) findOwnPosition(cursor api.Cursor) (api.Position, error) {
	request := api.ReadEventsRequest{After: cursor + 1, Filter: api.Filter{StreamPrefix: r.state.Realm + "/"}}
	event, err := r.findLastEvent(request, math.MaxInt64)
	return event.Position, err
}

// findLastEvent reads the merged order backward, and returns the first event up to maxPosition, or else the zero value.
func (r sourceReader) findLastEvent(request api.ReadEventsRequest, maxPosition api.Position) (api.Event, error) {
	request.Backward = true
	request.Limit = 1
	for {
		page, err := r.readEvents(request)
		for _, event := range page.Events {
			if event.Position <= maxPosition {
				return event, err
			}
		}
		if err != nil || page.End {
			return api.Event{}, err
		}
		request.After = page.Cursor
	}
}
