package orchestrator

import (
	"cmp"
	"iter"
	"slices"
	"strconv"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// scanStreams yields the NAME of each stream of a kind that starts with namePrefix, in byte order.
func (q *query) scanStreams(kind model.Kind, realm, namePrefix, after string) entryScan {
	return func(yield func(listEntry, error) bool) {
		request := api.ListStreamsRequest{Prefix: kind.Stream(realm, namePrefix), After: kind.Stream(realm, after), Stale: true}
		for {
			page, err := q.config.Store.ListStreams(q.ctx, request)
			if err != nil {
				yield(listEntry{}, err)
				return
			}
			for _, info := range page.Streams {
				request.After = info.Stream
				if _, name := model.SplitStream(info.Stream); !yield(listEntry{name: name, token: name}, nil) {
					return
				}
			}
			if page.End {
				return
			}
		}
	}
}

// scanByCreation yields the IDs of the items whose first event has eventType,
// newest first. If listOpen is not nil it returns the only candidates of the
// local realm, so that the scan skips the history.
func (q *query) scanByCreation(kind model.Kind, eventType string, listOpen func(*model.State) []model.Header) func(realm, after string) entryScan {
	return func(realm, after string) entryScan {
		return func(yield func(listEntry, error) bool) {
			before, err := strconv.ParseUint(cmp.Or(after, "0"), 10, 64)
			visit := func(header model.Header, first *api.Event) bool {
				isListed := before > 0 && uint64(header.Position) >= before
				return isListed || yield(listEntry{header.ID, strconv.FormatUint(uint64(header.Position), 10), first}, nil)
			}
			switch {
			case err != nil:
				err = describeInvalidToken(after)
			case listOpen != nil && realm == q.config.Realm:
				err = q.visitOpenItems(listOpen, visit)
			default:
				err = q.visitFirstEvents(api.ReadEventsRequest{
					Realm: realm, After: api.Cursor(before), FoundingID: new(api.CurrentFounding),
					Backward: true, Stale: true, Limit: 2 * api.DefaultBuildListLimit,
					Filter: api.Filter{StreamPrefix: kind.Stream(realm, ""), Types: []string{eventType}},
				}, visit)
			}
			if err != nil {
				yield(listEntry{}, err)
			}
		}
	}
}

func (q *query) visitOpenItems(listOpen func(*model.State) []model.Header, visit func(model.Header, *api.Event) bool) error {
	var headers []model.Header
	err := q.withState(q.config.Realm, func(state *model.State) { headers = listOpen(state) })
	slices.SortFunc(headers, func(first, second model.Header) int { return cmp.Compare(second.Position, first.Position) })
	for _, header := range headers {
		if !visit(header, nil) {
			break
		}
	}
	return err
}

func (q *query) visitFirstEvents(request api.ReadEventsRequest, visit func(model.Header, *api.Event) bool) error {
	for event, err := range api.ReplayEvents(q.ctx, q.config.Store, request) {
		_, id := model.SplitStream(event.Stream)
		if err != nil || event.Version == 0 && !visit(model.Header{ID: id, Position: event.Position}, &event) {
			return err
		}
	}
	return nil
}

func listHeaders[T interface{ ReadHeader() model.Header }](items map[string]T) []model.Header {
	headers := make([]model.Header, 0, len(items))
	for _, item := range items {
		headers = append(headers, item.ReadHeader())
	}
	return headers
}

// scanNames yields, in byte order, the names that listNames finds in the state of a realm.
func (q *query) scanNames(listNames func(*model.State) iter.Seq[string]) func(realm, after string) entryScan {
	return func(realm, after string) entryScan {
		return func(yield func(listEntry, error) bool) {
			var names []string
			if err := q.withState(realm, func(state *model.State) { names = slices.Sorted(listNames(state)) }); err != nil {
				yield(listEntry{}, err)
			}
			for _, name := range names {
				if name > after && !yield(listEntry{name: name, token: name}, nil) {
					return
				}
			}
		}
	}
}
