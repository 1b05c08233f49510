package orchestrator

import (
	"cmp"
	"encoding/json"
	"iter"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// maxPageCost bounds query.cost for one page when the filter rejects most entries.
const maxPageCost = 8_000

// maxPageRealms bounds the realms that one page scans, also if they have no entry.
const maxPageRealms = 500

// listEntry is a candidate for a list. Its token resumes the scan after it.
type listEntry struct {
	name, token string
	// event is the first or the sealing event of the item's stream, if the scan has read one.
	event *api.Event
	// isExcluded is true if the entry only advances the token.
	isExcluded bool
}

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
	// readFirstFields is optional. It returns all fields but the state, so that a filter rejects an entry without a further read.
	readFirstFields func(first api.Event) listFields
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
	return (request.State == "" || request.State == f.state || request.State == api.StateActive && f.isActive) && f.matchesExceptState(request)
}

func (f listFields) matchesExceptState(request api.BuildListRequest) bool {
	return (request.Job == "" || request.Job == f.job) && (request.Source == "" || request.Source == f.source) &&
		strings.HasPrefix(f.partition, request.PartitionPrefix)
}

// excludesEntry reports whether the scan alone shows that the filter rejects entry.
func (l listing[T]) excludesEntry(entry listEntry, request api.BuildListRequest) bool {
	if entry.isExcluded || request.Source == model.SourceUser && strings.HasPrefix(entry.name, model.GeneratedIDPrefix) {
		return true
	}
	hasFilter := !listFields{}.matchesExceptState(request)
	return hasFilter && entry.event != nil && entry.event.Version == 0 && l.readFirstFields != nil && !l.readFirstFields(*entry.event).matchesExceptState(request)
}

// readPage lists one realm after another. A page token is REALM:TOKEN.
func (l listing[T]) readPage(q *query, request api.BuildListRequest) (items []T, next string, err error) {
	realms, err := q.resolveRealms(request.Realm)
	err = cmp.Or(l.validateRequest(request), err)
	if err != nil {
		return nil, "", err
	}
	firstRealm, firstToken, _ := strings.Cut(request.After, ":")
	tokens := map[string]string{firstRealm: firstToken}
	items, pageBytes := []T{}, 0
	for index, realm := range slices.DeleteFunc(realms, func(realm string) bool { return realm < firstRealm }) {
		if index == maxPageRealms {
			return items, realm + ":", nil
		}
		for entry, err := range l.scan(realm, tokens[realm]) {
			if err != nil {
				return nil, "", err
			}
			q.cost++
			if q.cost > maxPageCost && next != "" || pageBytes >= api.MaxPageBytes || len(items) == cmp.Or(request.Limit, api.DefaultBuildListLimit) {
				return items, next, nil
			}
			next = realm + ":" + entry.token
			if l.excludesEntry(entry, request) {
				continue
			}
			q.scannedEvent = entry.event
			if item, _, err := l.describe(q, realm, entry.name); err == nil && l.readFields(item).matchesFilter(request) {
				// An item with an encoding error fails the response later.
				encoded, _ := json.Marshal(item)
				items, pageBytes = append(items, item), pageBytes+len(encoded)
			} else if err != nil && !isAbsent(err) && !model.IsNotExported(err) && !model.IsDeleted(err) {
				return nil, "", err
			}
		}
	}
	return items, "", nil
}

func (q *query) resolveRealms(selector string) ([]string, error) {
	if selector != api.AllRealms {
		realm := cmp.Or(selector, q.config.Realm)
		_, err := q.isFiltered(realm)
		return []string{realm}, cmp.Or(api.ValidateRealm(realm), err)
	}
	topology, err := q.readTopology()
	return slices.Sorted(slices.Values(append(topology.Mirrored, q.config.Realm))), err
}
