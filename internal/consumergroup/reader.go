package consumergroup

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

// maxUnsavedSkips is the count of skipped events after which a member saves its tokens although it has
// delivered nothing. It bounds what a probe reads. One save per that many events cannot sustain itself.
const maxUnsavedSkips = 1000

const maxSearchSkips = 10 * maxUnsavedSkips

// probePageEvents is the page limit of a reader that only searches for the first pending event.
const probePageEvents = 100

// reader is one replay for several shards, so that a member fetches and decodes an event at most once.
type reader struct {
	// version is that of the state from which the reader was created.
	version api.Version
	layout  api.Token
	indexes []int
	// starts has an entry for each shard of the group, which is nil unless the reader has it.
	starts []*shardStart
	// request continues after the last page of selectEvents. It and the following are the only mutable fields.
	request   api.ReadEventsRequest
	skipCount int
	// seenHistories has each origin and history of which the reader has had an event, without a position.
	seenHistories map[history.Point]bool
}

type shardStart struct {
	token history.Token
	// origins is empty for api.ShardByStream.
	origins []string
}

func newReader(s *state, indexes []int) *reader {
	r := &reader{version: s.version, layout: s.formatLayout(), indexes: indexes, starts: make([]*shardStart, len(s.shards)), seenHistories: map[history.Point]bool{}}
	r.request.Filter, r.request.Limit = s.settings.Filter(), probePageEvents
	if s.isByOrigin() {
		r.request.Filter.Origins = s.listOrigins(indexes...)
	}
	for _, index := range indexes {
		r.starts[index] = &shardStart{decodeToken(s.shards[index].Token), s.listOrigins(index)}
	}
	if len(indexes) > 0 {
		r.request.Token = r.encodeEarliestToken()
	}
	return r
}

// newStrictReader is newReader for a member. Only a description of the group may omit the events that its user cannot read.
func newStrictReader(s *state, indexes []int) *reader {
	r := newReader(s, indexes)
	r.request.Filter.Strict = true
	return r
}

// encodeEarliestToken returns a token that skips no event that any of the shards needs.
func (r *reader) encodeEarliestToken() api.Token {
	earliest := r.starts[r.indexes[0]].token
	earliest.Points = slices.Clone(earliest.Points)
	for _, index := range r.indexes {
		start := r.starts[index]
		earliestIndex, _ := earliest.FindCursorIndex()
		startIndex, isKnown := start.token.FindCursorIndex()
		if startIndex < earliestIndex {
			earliest.Cursor, earliest.Offset = start.token.Cursor, start.token.Offset
		}
		if !isKnown || start.token.History != earliest.History || len(start.token.Points) < len(start.origins) {
			earliest.Cursor = 0
		}
		for _, origin := range start.origins {
			replacePoint(&earliest, start.token.FindPoint(origin))
		}
		for pointIndex, point := range earliest.Points {
			if own := start.token.FindPoint(point.Realm); len(start.origins) == 0 && own.Position < point.Position {
				earliest.Points[pointIndex] = own
			}
		}
	}
	return earliest.Encode()
}

// coversEvent reports whether the shard has processed event, whose cursor is of cursorHistory, in a page that ends with cursorOffset.
func (s *shardStart) coversEvent(event *api.Event, cursorHistory api.HistoryID, cursorOffset api.Cursor, point *history.Point) bool {
	// In a filtered copy, a new event can have an earlier position.
	if event.Position <= point.Position && point.Holder == 0 {
		return true
	}
	// The difference wraps around for an event with an earlier offset.
	index, isKnown := s.token.FindCursorIndex()
	return s.token.History == cursorHistory && (event.Cursor <= s.token.Cursor || isKnown && event.Cursor-cursorOffset <= index)
}

// selectEvents removes the events of page that the reader does not deliver, and advances the request.
func (r *reader) selectEvents(ctx context.Context, store api.Store, page *api.EventPage) error {
	selectedCount, isByStream := 0, len(r.starts[r.indexes[0]].origins) == 0
	cursorOffset := decodeToken(page.Token).Offset
	var points [api.MaxGroupShards]history.Point
	for run := range history.SplitRuns(page.Events) {
		realm, _ := api.SplitStream(run[0].Stream)
		if err := r.checkHistory(ctx, store, realm, run[0].History); err != nil {
			return err
		}
		for index := range run {
			event := &run[index]
			if isByStream {
				shardIndex := xxh3.HashString(event.Stream) % uint64(len(r.starts))
				start, point := r.starts[shardIndex], &points[shardIndex]
				if start != nil && point.Realm != realm {
					*point = start.token.FindPoint(realm)
				}
				if start == nil || start.coversEvent(event, page.History, cursorOffset, point) {
					continue
				}
			}
			if IsProgressEvent(event) {
				continue
			}
			if target := &page.Events[selectedCount]; target != event {
				*target = *event
			}
			selectedCount++
		}
	}
	r.skipCount += len(page.Events) - selectedCount
	if len(page.Events) == 0 && !page.End {
		r.skipCount += maxUnsavedSkips // The node has examined a whole page without a match.
	}
	page.Events = page.Events[:selectedCount]
	r.request.Advance(*page)
	return nil
}

// checkHistory repeats the check of the shards that are ahead of the request, before the first event of realm in
// history id. A fork that was resolved since the last check would otherwise make them cover new events by their positions.
func (r *reader) checkHistory(ctx context.Context, store api.Store, realm string, id api.HistoryID) error {
	if r.seenHistories[history.Point{Realm: realm, History: id}] {
		return nil
	}
	reached := decodeToken(r.request.Token)
	needsCheck := func(token *history.Token) bool {
		point := token.FindPoint(realm)
		return point.History != id && point.Position > reached.FindPoint(realm).Position
	}
	err := r.checkShards(ctx, store, slices.DeleteFunc(slices.Clone(r.indexes), func(index int) bool { return !needsCheck(&r.starts[index].token) }))
	r.seenHistories[history.Point{Realm: strings.Clone(realm), History: id}] = err == nil
	return err
}

// findPending returns the first page that has an event to deliver or, unless the request waits, the empty page at the head.
// It gives up, with an empty page without End, after more skipped events than a member that keeps up leaves unsaved.
func (r *reader) findPending(ctx context.Context, store api.Store) (api.EventPage, error) {
	for maxSkipCount := r.skipCount + maxSearchSkips; len(r.indexes) > 0; {
		page, err := store.ReadEvents(ctx, r.request)
		if err == nil {
			err = r.selectEvents(ctx, store, &page)
		}
		if err != nil {
			return api.EventPage{}, err
		}
		if len(page.Events) > 0 || page.End && !r.request.Wait || r.skipCount >= maxSkipCount {
			return page, nil
		}
	}
	return api.EventPage{End: true}, nil
}

// isCaughtUp reports whether a result of findPending shows that no event is pending.
func isCaughtUp(found *api.EventPage) bool { return found.End && len(found.Events) == 0 }

// checkStarts fails if a shard has processed a lost event. With api.ShardByStream the request has only the earliest points.
func (r *reader) checkStarts(ctx context.Context, store api.Store) error {
	return r.checkShards(ctx, store, r.indexes)
}

func (r *reader) checkShards(ctx context.Context, store api.Store, indexes []int) error {
	checked := map[api.Token]bool{r.request.Token: true}
	for _, index := range indexes {
		start := r.starts[index]
		if token := start.token.Encode(); !checked[token] && len(start.origins) == 0 {
			checked[token] = true
			if _, err := readStartToken(ctx, store, api.ReadEventsRequest{Filter: r.request.Filter, Token: token}); err != nil {
				return err
			}
		}
	}
	return nil
}

// readStartToken checks the start of request and returns its token, which has the points of a start that is given by a cursor.
func readStartToken(ctx context.Context, store api.Store, request api.ReadEventsRequest) (history.Token, error) {
	request.Filter, request.Limit = excludeAllEvents(request.Filter), 1
	page, err := store.ReadEvents(ctx, request)
	token := decodeToken(page.Token)
	token.Cursor = request.After
	return token, err
}

// excludeAllEvents returns a filter with the origins of filter that matches nothing, because no event is older than 1970.
func excludeAllEvents(filter api.Filter) api.Filter {
	filter.Since, filter.Until = time.Time{}, time.Unix(-1, 0)
	return filter
}
