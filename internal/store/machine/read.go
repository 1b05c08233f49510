package machine

import (
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/storage"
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
	} else if request.Generation != nil && *request.Generation > 0 {
		return api.Errorf(api.CodeInvalidArgument, "generation %d needs a realm", *request.Generation)
	}
	if err := validatePrefix("stream_prefix", request.Filter.StreamPrefix); err != nil {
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

// canMatchRealm reports whether a stream of realm can start with prefix.
func canMatchRealm(prefix, realm string) bool {
	if prefixRealm, _, isComplete := strings.Cut(prefix, "/"); isComplete {
		return prefixRealm == realm
	}
	return strings.HasPrefix(realm, prefix)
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
	stream := request.Stream
	realm, _ := api.SplitStream(stream)
	found, err := v.openSource(realm)
	if err == nil {
		err = v.CheckStreamGeneration(&request)
	}
	if err != nil {
		return page, err
	}
	limit, err := found.resolveLimit(request.Stale)
	if limit > 0 {
		request.Stream = replaceRealm(stream, found.name, found.realm)
		page, err = found.log.ReadStreamWithin(request, limit, maxBytes)
	}
	if page.Generation = v.Generation(realm); err == nil && realm == v.machine.realm {
		err = v.checkStreamEnd(&request, page.LastVersion)
	}
	if err == nil && page.LastVersion == api.NoStream && (!request.Wait || request.Backward) {
		err = api.Errorf(api.CodeNotFound, "stream %q has no events", stream)
	}
	return page, err
}

// ReadEvents is api.Store.ReadEvents without blocking: it ignores Wait and MinPosition.
func (v *View) ReadEvents(request api.ReadEventsRequest) (api.EventPage, error) {
	return v.ReadEventsWithin(request, api.MaxPageBytes)
}

// ReadEventsWithin is ReadEvents with maxBytes instead of api.MaxPageBytes.
func (v *View) ReadEventsWithin(request api.ReadEventsRequest, maxBytes int) (_ api.EventPage, err error) {
	defer v.startRead().finishRead(&err)
	if err := ResolveEventsRequest(&request); err != nil {
		return api.EventPage{}, err
	}
	if request.Realm == "" {
		return v.readMergedPage(&request, maxBytes)
	}
	return v.readRealmPage(&request, maxBytes)
}

func (v *View) readMergedPage(request *api.ReadEventsRequest, maxBytes int) (api.EventPage, error) {
	local, err := v.loadFounding()
	if err == nil {
		err = v.decodeAfter(request, local.merged, v.newOrder().End())
	}
	if err != nil {
		return api.EventPage{}, err
	}
	page, err := v.readMerged(request, maxBytes)
	local.merged.encodePage(&page)
	return page, err
}

func (v *View) readRealmPage(request *api.ReadEventsRequest, maxBytes int) (api.EventPage, error) {
	found, ranges, err := v.resolveStart(request)
	if err != nil {
		return api.EventPage{}, err
	}
	request.Filter.StreamPrefix = replaceRealm(request.Filter.StreamPrefix, found.name, found.realm)
	page, err := replayRealm(&found, request, maxBytes)
	ranges.encodePage(&page)
	page.Generation = v.Generation(request.Realm)
	return page, err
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

func (w window) isEmpty() bool { return w.after == w.last }

// findExitCursor returns the After of the request that continues behind the window.
func (w window) findExitCursor(isBackward bool) api.Cursor {
	if isBackward {
		return w.after + 1
	}
	return w.last
}

func replayRealm(found *source, request *api.ReadEventsRequest, maxBytes int) (api.EventPage, error) {
	head := found.committed
	if request.Stale {
		head = found.readable
	}
	remaining := newWindow(request, api.Cursor(head))
	page := api.EventPage{Cursor: remaining.findExitCursor(request.Backward), End: true}
	if remaining.isEmpty() || !canMatchRealm(request.Filter.StreamPrefix, found.realm) {
		return page, nil
	}
	input := scan{source: *found, request: request, first: api.Position(remaining.after + 1), last: api.Position(remaining.last)}
	events, err := input.read(request.Limit, maxBytes)
	if err != nil {
		return api.EventPage{}, err
	}
	for index := range events {
		events[index].Cursor = api.Cursor(events[index].Position)
	}
	page.Events = events
	if !input.isDone() {
		page.Cursor, page.End = findCursorBefore(api.Cursor(input.findNext()), request.Backward), false
	}
	return page, nil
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
	request *api.ReadEventsRequest
	// first and last bound the positions that are not examined yet.
	first, last api.Position
}

func (s *scan) isDone() bool { return s.first > s.last }

func (s *scan) findNext() api.Position {
	if s.request.Backward {
		return s.last
	}
	return s.first
}

func (s *scan) read(maxEvents, maxBytes int) ([]api.Event, error) {
	if s.findNext() > s.readable {
		return nil, s.newBehindError()
	}
	last := min(s.last, s.readable)
	page, err := s.log.ReadRange(storage.RangeRequest{
		First: s.first, Last: last, Backward: s.request.Backward,
		Filter: s.request.Filter, MaxEvents: maxEvents, MaxBytes: maxBytes,
	})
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
	return page.Events, nil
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
	return slices.DeleteFunc(realms, func(realm string) bool { return !canMatchRealm(prefix, realm) })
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
	streams, err := found.log.ListStreams(replaceRealm(request.Prefix, name, found.realm), replaceRealm(after, name, found.realm), count, limit)
	for index := range streams {
		streams[index].Stream = replaceRealm(streams[index].Stream, found.realm, name)
	}
	return streams, err
}
