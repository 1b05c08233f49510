package orchestrator

import (
	"cmp"
	"iter"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxExaminedEntries bounds the work for one page when the filter rejects most entries.
const maxExaminedEntries = 5_000

// listEntry is a candidate for a list. Its token resumes the scan after it.
type listEntry struct{ name, token string }

type entryScan = iter.Seq2[listEntry, error]

// listFields are what the filters of an api.BuildListRequest test.
type listFields struct {
	state, job, source, partition string
	isActive                      bool
}

// listing defines a list of one kind of item.
type listing[T any] struct {
	kind model.Kind
	// states, sources, hasJob and hasPartition say which filters apply.
	states, sources      []string
	hasJob, hasPartition bool
	scan                 func(realm, after string) entryScan
	describe             describer[T]
	readFields           func(T) listFields
}

func formatStates[State ~string](states ...State) []string {
	texts := make([]string, len(states))
	for index, state := range states {
		texts[index] = string(state)
	}
	return texts
}

func (l listing[T]) validateRequest(request api.BuildListRequest) error {
	switch {
	case request.Limit < 0 || request.Limit > api.MaxBuildListLimit:
		return api.Errorf(api.CodeInvalidArgument, "limit %d must be between 1 and %d", request.Limit, api.MaxBuildListLimit)
	case request.State != "" && !slices.Contains(l.states, request.State):
		return api.Errorf(api.CodeInvalidArgument, "state %.100q is not one of the %s states %q", request.State, l.kind, l.states)
	case request.Source != "" && !slices.Contains(l.sources, request.Source):
		return api.Errorf(api.CodeInvalidArgument, "source %.100q is not one of the %s sources %q", request.Source, l.kind, l.sources)
	case request.Job != "" && !l.hasJob:
		return api.Errorf(api.CodeInvalidArgument, "a %s list has no job filter", l.kind)
	case request.PartitionPrefix != "" && !l.hasPartition:
		return api.Errorf(api.CodeInvalidArgument, "a %s list has no partition_prefix filter", l.kind)
	case request.After != "" && !strings.Contains(request.After, ":"):
		return describeInvalidToken(request.After)
	}
	return nil
}

func describeInvalidToken(token string) error {
	return api.Errorf(api.CodeInvalidArgument, "after %.100q is not the next token of a page of this list", token)
}

func (f listFields) matchesFilter(request api.BuildListRequest) bool {
	return (request.State == "" || request.State == f.state || request.State == api.StateActive && f.isActive) &&
		(request.Job == "" || request.Job == f.job) && (request.Source == "" || request.Source == f.source) &&
		strings.HasPrefix(f.partition, request.PartitionPrefix)
}

// readPage lists one realm after another. A page token is REALM:TOKEN.
func (l listing[T]) readPage(q *query, request api.BuildListRequest) (items []T, next string, err error) {
	realms, err := q.resolveRealms(request.Realm)
	if err = cmp.Or(l.validateRequest(request), err); err != nil {
		return nil, "", err
	}
	firstRealm, firstToken, _ := strings.Cut(request.After, ":")
	tokens := map[string]string{firstRealm: firstToken}
	items, examinedCount := []T{}, 0
	for _, realm := range slices.DeleteFunc(realms, func(realm string) bool { return realm < firstRealm }) {
		for entry, err := range l.scan(realm, tokens[realm]) {
			if err != nil {
				return nil, "", err
			}
			if examinedCount++; examinedCount > maxExaminedEntries || len(items) == cmp.Or(request.Limit, api.DefaultBuildListLimit) {
				return items, next, nil
			}
			next = realm + ":" + entry.token
			if request.Source == model.SourceUser && strings.HasPrefix(entry.name, model.GeneratedIDPrefix) {
				continue
			}
			if item, _, err := l.describe(q, realm, entry.name); err == nil && l.readFields(item).matchesFilter(request) {
				items = append(items, item)
			} else if err != nil && !isAbsent(err) {
				return nil, "", err
			}
		}
	}
	return items, "", nil
}

func (q *query) resolveRealms(selector string) ([]string, error) {
	if selector != api.AllRealms {
		realm := cmp.Or(selector, q.config.Realm)
		_, err := q.reader.Exists(model.EpochStream(realm))
		return []string{realm}, cmp.Or(api.ValidateRealm(realm), err)
	}
	topology, err := q.readTopology(q.ctx)
	return slices.Sorted(slices.Values(append(topology.Mirrored, q.config.Realm))), err
}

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
				if _, name := model.SplitStream(info.Stream); !yield(listEntry{name, name}, nil) {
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
			visit := func(header model.Header) bool {
				isListed := before > 0 && uint64(header.Position) >= before
				return isListed || yield(listEntry{header.ID, strconv.FormatUint(uint64(header.Position), 10)}, nil)
			}
			switch {
			case err != nil:
				err = describeInvalidToken(after)
			case listOpen != nil && realm == q.config.Realm:
				err = q.visitOpenItems(listOpen, visit)
			default:
				err = q.visitFirstEvents(api.ReadEventsRequest{
					Realm: realm, After: api.Cursor(before), Backward: true, Stale: true, Limit: 2 * api.DefaultBuildListLimit,
					Filter: api.Filter{StreamPrefix: kind.Stream(realm, ""), Types: []string{eventType}},
				}, visit)
			}
			if err != nil {
				yield(listEntry{}, err)
			}
		}
	}
}

func (q *query) visitOpenItems(listOpen func(*model.State) []model.Header, visit func(model.Header) bool) error {
	var headers []model.Header
	err := q.withState(q.config.Realm, func(state *model.State) { headers = listOpen(state) })
	slices.SortFunc(headers, func(first, second model.Header) int { return cmp.Compare(second.Position, first.Position) })
	for _, header := range headers {
		if !visit(header) {
			break
		}
	}
	return err
}

func (q *query) visitFirstEvents(request api.ReadEventsRequest, visit func(model.Header) bool) error {
	for event, err := range api.ReplayEvents(q.ctx, q.config.Store, request) {
		_, id := model.SplitStream(event.Stream)
		if err != nil || event.Version == 0 && !visit(model.Header{ID: id, Position: event.Position}) {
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
				if name > after && !yield(listEntry{name, name}, nil) {
					return
				}
			}
		}
	}
}
