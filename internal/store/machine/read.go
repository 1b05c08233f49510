package machine

import (
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// maxFilterTypes bounds Filter.Types.
const maxFilterTypes = 1000

// ResolveStreamRequest validates request and resolves its Limit.
func ResolveStreamRequest(request *api.ReadStreamRequest) (err error) {
	if err := api.ValidateStream(request.Stream); err != nil {
		return err
	}
	if request.ResolveFrom() < 0 {
		return api.Errorf(api.CodeInvalidArgument, "from %d must not be negative", request.ResolveFrom())
	}
	request.Limit, err = api.ResolvePageLimit(request.Limit)
	return err
}

// ResolveEventsRequest validates request and resolves its Limit.
func ResolveEventsRequest(request *api.ReadEventsRequest) (err error) {
	if request.Realm != "" {
		if err := api.ValidateRealm(request.Realm); err != nil {
			return err
		}
	} else if request.MinPosition > 0 {
		return api.Errorf(api.CodeInvalidArgument, "min_position %d needs a realm", request.MinPosition)
	}
	if err := validateTokenFormat(request.TokenFormat); err != nil {
		return err
	}
	if err := validatePrefix("stream_prefix", request.Filter.StreamPrefix); err != nil {
		return err
	}
	if err := validateRealmPatterns(&request.Filter); err != nil {
		return err
	}
	if len(request.Filter.Types) > maxFilterTypes {
		return api.Errorf(api.CodeInvalidArgument, "the filter has %d types; the limit is %d", len(request.Filter.Types), maxFilterTypes)
	}
	for _, eventType := range request.Filter.Types {
		if err := api.ValidateText("type", eventType, api.MaxEventTypeBytes); err != nil {
			return err
		}
	}
	request.Limit, err = api.ResolvePageLimit(request.Limit)
	return err
}

// ResolveListRequest validates request and resolves its Limit.
func ResolveListRequest(request *api.ListStreamsRequest) (err error) {
	if err := validatePrefix("prefix", request.Prefix); err != nil {
		return err
	}
	request.Limit, err = api.ResolvePageLimit(request.Limit)
	return err
}

func validatePrefix(field, prefix string) error {
	if prefix == "" {
		return nil
	}
	return api.ValidateText(field, prefix, api.MaxStreamBytes)
}

func validateRealmPatterns(filter *api.Filter) error {
	if !filter.HasRealmPatterns() {
		return nil
	}
	if len(filter.Origins) > mergelog.MaxSources {
		return api.Errorf(api.CodeInvalidArgument, "the filter has %d origins; the limit is %d", len(filter.Origins), mergelog.MaxSources)
	}
	for _, origin := range filter.Origins {
		if err := api.ValidateText("origin", origin, api.MaxRealmBytes); err != nil {
			return err
		}
	}
	prefixRealm, _ := api.SplitStream(filter.StreamPrefix)
	if err := api.ValidateRealmPatterns(append(slices.Clip(filter.Origins), prefixRealm)); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "an origin or the realm of stream_prefix is invalid: %v", err)
	}
	return nil
}

// replaceRealm returns stream with realm from replaced by to, or else unchanged.
// It translates between the name of an archive and the realm of its events.
func replaceRealm(stream, from, to string) string {
	if realm, name, hasName := strings.Cut(stream, "/"); from != to && hasName && realm == from {
		return to + "/" + name
	}
	return stream
}

// ReadStream is api.Store.ReadStream without blocking: it ignores MinPosition,
// and with Wait returns an empty page where the caller should wait.
func (v *View) ReadStream(request api.ReadStreamRequest) (api.StreamPage, error) {
	return v.ReadStreamWithin(request, api.MaxPageBytes)
}

// ReadStreamWithin is ReadStream with maxBytes instead of api.MaxPageBytes.
func (v *View) ReadStreamWithin(request api.ReadStreamRequest, maxBytes int) (_ api.StreamPage, err error) {
	defer v.startRead().finishRead(&err)
	page := api.StreamPage{LastVersion: api.NoStream}
	if err := ResolveStreamRequest(&request); err != nil {
		return page, err
	}
	page, isAnswered := v.forwardStreamRead(request, maxBytes)
	if !isAnswered {
		page, err = v.readStreamPage(request, maxBytes)
	}
	if err == nil {
		err = truncateAtTombstone(request.Stream, &page)
	}
	// Without a history, From need not follow a page, and any version past the end starts at the last one.
	if err == nil && request.Backward && history.IsSpecific(request.History) && findRequiredVersion(&request) > page.LastVersion {
		if realm, _ := api.SplitStream(request.Stream); request.Stale || realm != v.machine.realm {
			return api.StreamPage{LastVersion: api.NoStream}, api.Errorf(api.CodeUnavailable,
				"this node does not have version %d of stream %q yet, at which the backward read continues", request.ResolveFrom(), request.Stream)
		}
	}
	if err == nil && page.LastVersion == api.NoStream && (!request.Wait || request.Backward) {
		err = api.Errorf(api.CodeNotFound, "stream %q has no events", request.Stream)
	}
	return page, err
}

// WithStreamDeadline returns a copy of v whose stream reads have the deadline of indexedlog.Log.ReadStreamUntil.
func (v *View) WithStreamDeadline(deadline <-chan struct{}) *View {
	limited := *v
	limited.streamDeadline = deadline
	return &limited
}

// WithLoadTimeout returns a copy of v whose replays have timeout as their indexedlog.RangeRequest.LoadTimeout.
func (v *View) WithLoadTimeout(timeout time.Duration) *View {
	limited := *v
	limited.loadTimeout = timeout
	return &limited
}

func (v *View) readStreamPage(request api.ReadStreamRequest, maxBytes int) (api.StreamPage, error) {
	page := api.StreamPage{LastVersion: api.NoStream}
	found, err := v.openStream(&request)
	if err != nil {
		return page, err
	}
	if found.readable > 0 {
		page, err = found.log.ReadStreamUntil(v.streamDeadline, request, found.readable, maxBytes)
	}
	if err == nil {
		err = v.assignStreamHistories(&found, &request, &page)
	}
	event.RestoreResent(page.Events)
	return page, err
}

// CheckStreamStart returns an error unless the read of a stream can continue in its current history.
func (v *View) CheckStreamStart(request api.ReadStreamRequest) (err error) {
	defer v.startRead().finishRead(&err)
	origin, _ := api.SplitStream(request.Stream)
	request.History, _ = v.state.priorityMarks.FindLosses(origin).ResolveAlias(request.History)
	_, err = v.openStream(&request)
	return err
}

// openStream returns the source of request.Stream, whose readable end is as current as request
// requires. It checks the start of request, and gives Stream the realm of the source's events.
func (v *View) openStream(request *api.ReadStreamRequest) (source, error) {
	realm, _ := api.SplitStream(request.Stream)
	found, err := v.openSource(realm)
	if err == nil {
		_, err = found.resolveLimit(request.Stale)
	}
	if err == nil {
		request.Stream = replaceRealm(request.Stream, found.name, found.realm)
		err = v.checkStreamExported(&found, request.Stream)
	}
	if err == nil {
		err = v.checkStreamStart(&found, request)
	}
	return found, err
}

func (v *View) assignStreamHistories(found *source, request *api.ReadStreamRequest, page *api.StreamPage) error {
	lineage, err := v.loadReaderLineage(found, found.readable)
	lineage.AssignHistories(page.Events)
	page.History = lineage.Latest()
	isAhead := !request.Backward && findRequiredVersion(request) > page.LastVersion
	if isAhead && found.name != v.machine.realm && request.History != api.CurrentHistory {
		page.History = request.History // The next request repeats the check, which was provisional.
	}
	return err
}

// ReadEvents is api.Store.ReadEvents without blocking: it ignores Wait and MinPosition.
func (v *View) ReadEvents(request api.ReadEventsRequest) (api.EventPage, error) {
	return v.ReadEventsWithin(request, api.MaxPageBytes)
}

// ReadEventsWithin is ReadEvents with maxBytes instead of api.MaxPageBytes.
func (v *View) ReadEventsWithin(request api.ReadEventsRequest, maxBytes int) (page api.EventPage, err error) {
	defer v.startRead().finishRead(&err)
	defer v.addResumeCursor(&request, &err)
	defer func() { event.RestoreResent(page.Events) }()
	if err := ResolveEventsRequest(&request); err != nil {
		return api.EventPage{}, err
	}
	if err := v.checkPrefixExported(request.Filter.StreamPrefix); err != nil {
		return api.EventPage{}, err
	}
	if request.Realm == "" {
		return (&mergedReplay{view: v, order: v.newOrder(), request: request}).readPage(maxBytes)
	}
	return (&realmReplay{view: v, request: request}).readPage(maxBytes)
}

// window is the indexes that a replay has yet to examine: above after, up to last.
type window struct{ after, last api.Cursor }

// newWindow returns the window of request in an order that ends at head.
func newWindow(request *api.ReadEventsRequest, head api.Cursor) window {
	switch {
	case !request.Backward:
		return window{after: request.After, last: max(head, request.After)}
	case request.After == 0:
		return window{last: head}
	}
	return window{last: min(head, request.After-1)}
}

// checkBackwardStart refuses a backward request that starts beyond head, which lags
// behind that of another node. A page from head would skip the events in between.
func checkBackwardStart(request *api.ReadEventsRequest, head api.Cursor) error {
	if request.Backward && head+1 < request.After && request.After < minEndCursor {
		return api.Errorf(api.CodeUnavailable, "this node lacks %d events before the cursor at which the backward replay continues; omit the cursor to start at its head", request.After-head-1)
	}
	return nil
}

func (w window) isEmpty() bool { return w.after == w.last }

// halve returns the half of the window that the replay examines first.
func (w window) halve(isBackward bool) window {
	count := (w.last - w.after) / 2
	if isBackward {
		return window{after: w.last - count, last: w.last}
	}
	return window{after: w.after, last: w.after + count}
}

// findExitCursor returns the After of the request that continues behind the window.
func (w window) findExitCursor(isBackward bool) api.Cursor {
	if isBackward {
		return w.after + 1
	}
	return w.last
}

// findCursorBefore returns the After of a request that starts at next.
func findCursorBefore(next api.Cursor, isBackward bool) api.Cursor {
	if isBackward {
		return next + 1
	}
	return next - 1
}

// scan reads the matching events of a source in the direction of request.
type scan struct {
	source
	view    *View
	request *api.ReadEventsRequest
	// first and last bound the positions that are not examined yet.
	first, last api.Position
	// hasPlaceholders is true once the source is known to be filtered.
	hasPlaceholders bool
	// concurrency is indexedlog.RangeRequest.Concurrency.
	concurrency int
	// isTimedOut is the indexedlog.RangePage.IsTimedOut of the last read.
	isTimedOut bool
}

func (s *scan) isDone() bool { return s.first > s.last }

func (s *scan) findNext() api.Position {
	if s.request.Backward {
		return s.last
	}
	return s.first
}

// read fails at a gap only if no position before that gap is left to examine.
func (s *scan) read(maxEvents, maxBytes int) ([]api.Event, error) {
	shortened := *s
	events, err := s.readMatches(maxEvents, maxBytes)
	gap := findGap(err)
	if gap == nil {
		return events, err
	}
	*s = shortened
	switch {
	case !s.request.Backward && s.first < gap.First && gap.First <= s.last:
		shortened.last = gap.First - 1
	case s.request.Backward && s.first <= gap.Last && gap.Last < s.last:
		shortened.first = gap.Last + 1
	default:
		return nil, err
	}
	events, err = shortened.read(maxEvents, maxBytes)
	switch {
	case err != nil:
		return nil, err
	case !s.request.Backward:
		shortened.last = s.last
	case shortened.isDone():
		shortened.first, shortened.last = s.first, gap.Last
	default:
		shortened.first = s.first
	}
	*s = shortened
	return events, nil
}

func (s *scan) readMatches(maxEvents, maxBytes int) ([]api.Event, error) {
	filter, grantedPrefixes, isReadable := s.resolveFilter()
	if !isReadable {
		return nil, s.skipUnreadable()
	}
	if s.findNext() > s.readable {
		return nil, s.newBehindError()
	}
	first, last := s.first, min(s.last, s.readable)
	page, err := s.readTimeRange(indexedlog.RangeRequest{
		First: s.first, Last: last, Backward: s.request.Backward, Prefixes: grantedPrefixes,
		Filter: filter, MaxEvents: maxEvents, MaxBytes: maxBytes, Concurrency: s.concurrency, LoadTimeout: s.view.loadTimeout,
	})
	s.isTimedOut = page.IsTimedOut
	switch {
	case err != nil:
		return nil, err
	case page.Done:
		s.first = last + 1
	case s.request.Backward:
		s.last = page.Next
	default:
		s.first = page.Next
	}
	if filter.IsZero() && !s.request.Backward {
		if err := s.view.observeEvents(&s.source, eventlog.Range{First: first, Last: s.first - 1}, page.Events, s.hasPlaceholders); err != nil {
			return nil, err
		}
	}
	return page.Events, s.view.assignHistories(&s.source, page.Events)
}

// ListStreams implements api.Store.ListStreams. An archive is listed only if Prefix names it.
func (v *View) ListStreams(request api.ListStreamsRequest) (_ api.StreamList, err error) {
	defer v.startRead().finishRead(&err)
	if err := ResolveListRequest(&request); err != nil {
		return api.StreamList{}, err
	}
	streams := []api.StreamInfo{}
	for _, name := range v.listRealms(request.Prefix) {
		if len(streams) > request.Limit {
			break
		}
		more, err := v.listRealmStreams(name, &request, request.Limit+1-len(streams))
		if err != nil {
			return api.StreamList{}, err
		}
		streams = append(streams, more...)
	}
	return api.StreamList{Streams: streams[:min(len(streams), request.Limit)], End: len(streams) <= request.Limit}, nil
}

// listRealms returns the realms whose streams can start with prefix, in the byte order of their streams.
func (v *View) listRealms(prefix string) []string {
	if realm, _, isComplete := strings.Cut(prefix, "/"); isComplete {
		return []string{realm}
	}
	realms := []string{v.machine.realm}
	for _, origin := range v.Origins() {
		realms = append(realms, origin.Realm)
	}
	slices.SortFunc(realms, func(a, b string) int { return strings.Compare(a+"/", b+"/") })
	return slices.DeleteFunc(realms, func(realm string) bool { return !strings.HasPrefix(realm, prefix) })
}

func (v *View) listRealmStreams(name string, request *api.ListStreamsRequest, count int) ([]api.StreamInfo, error) {
	after := request.After
	if !strings.HasPrefix(after, name+"/") {
		if after > name+"/" {
			return nil, nil
		}
		after = ""
	}
	found, err := v.openSource(name)
	if err != nil {
		return nil, err
	}
	limit, err := found.resolveLimit(request.Stale)
	if limit == 0 {
		return nil, err
	}
	streams, err := v.listExportedStreams(&found, replaceRealm(request.Prefix, name, found.realm), replaceRealm(after, name, found.realm), count)
	for index := range streams {
		streams[index].Stream = replaceRealm(streams[index].Stream, found.realm, name)
	}
	return streams, err
}
