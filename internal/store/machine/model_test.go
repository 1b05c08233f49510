package machine_test

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
)

// model is the specification of a realm, without indexes or batches.
type model struct {
	// logs has the readable events of each realm, and merged all of them in commit order.
	logs   map[string][]api.Event
	merged []api.Event
}

func (m *model) addEvent(added api.Event) {
	realm, _ := api.SplitStream(added.Stream)
	added.Cursor = api.Cursor(added.Position)
	m.logs[realm] = append(m.logs[realm], added)
	added.Cursor = api.Cursor(len(m.merged) + 1)
	m.merged = append(m.merged, added)
}

func (m *model) listStreamEvents(stream string) (events []api.Event) {
	for _, stored := range m.merged {
		if stored.Stream == stream {
			stored.Cursor = 0
			events = append(events, stored)
		}
	}
	return events
}

// findDuplicate reports whether any event ID of appends is stored, and returns results if the append is a retry.
func (m *model) findDuplicate(appends []api.StreamAppend) (results []api.AppendResult, hasOverlap bool) {
	isRetry := true
	for _, part := range appends {
		stored := m.listStreamEvents(part.Stream)
		last := api.Version(len(stored) - 1)
		result := api.AppendResult{Stream: part.Stream, FirstVersion: last, LastVersion: last, History: ownHistory, Duplicate: true}
		for offset, sent := range part.Events {
			version := slices.IndexFunc(stored, func(candidate api.Event) bool {
				return api.CanonicalEventID(candidate.ID) == api.CanonicalEventID(sent.ID)
			})
			if version < 0 {
				isRetry = false
				continue
			}
			match := stored[version]
			hasOverlap = true
			if offset == 0 {
				result.FirstVersion = match.Version
			}
			isRetry = isRetry && match.Version == result.FirstVersion+api.Version(offset) &&
				match.Type == sent.Type && match.Seal == sent.Seal && bytes.Equal(match.Data, sent.Data)
			result.LastVersion, result.Position = match.Version, match.Position
		}
		results = append(results, result)
	}
	if !isRetry {
		return nil, hasOverlap
	}
	// A condition reports the version that its stream had when the events were stored.
	originalEnd := slices.MaxFunc(results, func(a, b api.AppendResult) int { return int(a.Position) - int(b.Position) }).Position
	for index, part := range appends {
		for _, stored := range m.listStreamEvents(part.Stream) {
			if len(part.Events) == 0 && stored.Position > originalEnd {
				results[index].FirstVersion--
				results[index].LastVersion--
			}
		}
	}
	return results, hasOverlap
}

func (m *model) findRefusal(appends []api.StreamAppend) *api.Error {
	for _, part := range appends {
		stored := m.listStreamEvents(part.Stream)
		last := api.Version(len(stored) - 1)
		if last >= 0 && stored[last].Seal && len(part.Events) > 0 {
			return &api.Error{Code: api.CodeStreamSealed, Stream: part.Stream}
		}
		if part.ExpectedVersion == api.StreamExists && last < 0 || part.ExpectedVersion >= api.NoStream && part.ExpectedVersion != last {
			return &api.Error{Code: api.CodeWrongExpectedVersion, Stream: part.Stream, CurrentVersion: &last, History: ownHistory}
		}
	}
	return nil
}

// applyAppend returns the results, or a refusal without its message.
func (m *model) applyAppend(appends []api.StreamAppend, now time.Time) (results []api.AppendResult, refusal *api.Error) {
	if results, hasOverlap := m.findDuplicate(appends); hasOverlap && results == nil {
		return nil, &api.Error{Code: api.CodeEventIDConflict}
	} else if hasOverlap {
		return results, nil
	}
	if refusal := m.findRefusal(appends); refusal != nil {
		return nil, refusal
	}
	own := m.logs[ownRealm]
	now = now.Truncate(time.Microsecond)
	if now.Before(own[len(own)-1].Time) {
		now = own[len(own)-1].Time
	}
	var events []api.Event
	for _, part := range appends {
		last := api.Version(len(m.listStreamEvents(part.Stream)) - 1)
		result := api.AppendResult{Stream: part.Stream, FirstVersion: last + api.Version(min(1, len(part.Events))), LastVersion: last, History: ownHistory}
		for _, sent := range part.Events {
			result.LastVersion, result.Position = result.LastVersion+1, api.Position(len(own)+len(events)+1)
			events = append(events, api.Event{NewEvent: sent, Stream: part.Stream, Version: result.LastVersion, Position: result.Position, History: ownHistory, Time: now})
		}
		results = append(results, result)
	}
	for index, added := range events {
		added.EndsAppend = index == len(events)-1
		m.addEvent(added)
	}
	return results, nil
}

func (m *model) listOrder(realm string) []api.Event {
	if realm == "" {
		return m.merged
	}
	return m.logs[realm]
}

func (m *model) replay(request api.ReadEventsRequest) (events []api.Event) {
	filter, wildcards := request.Filter, strings.NewReplacer("*", "[^/]*", "?", "[^/]")
	streams := regexp.MustCompile("^" + wildcards.Replace(filter.StreamPrefix))
	origins := regexp.MustCompile("^(" + wildcards.Replace(strings.Join(filter.Origins, "|")) + ")/")
	for _, stored := range m.listOrder(request.Realm) {
		isAhead := stored.Cursor > request.After
		if request.Backward {
			isAhead = request.After == 0 || stored.Cursor < request.After
		}
		if isAhead && streams.MatchString(stored.Stream) && (filter.Origins == nil || origins.MatchString(stored.Stream)) &&
			(len(filter.Types) == 0 || slices.Contains(filter.Types, stored.Type)) &&
			!stored.Time.Before(filter.Since) && (filter.Until.IsZero() || stored.Time.Before(filter.Until)) {
			events = append(events, stored)
		}
	}
	if request.Backward {
		slices.Reverse(events)
	}
	return events
}

func (m *model) listStreams(prefix string) (streams []api.StreamInfo) {
	for _, stored := range slices.Backward(m.merged) {
		if strings.HasPrefix(stored.Stream, prefix) && !slices.ContainsFunc(streams, func(info api.StreamInfo) bool { return info.Stream == stored.Stream }) {
			streams = append(streams, api.StreamInfo{Stream: stored.Stream, LastVersion: stored.Version, Sealed: stored.Seal})
		}
	}
	slices.SortFunc(streams, func(a, b api.StreamInfo) int { return strings.Compare(a.Stream, b.Stream) })
	return streams
}

func (m *model) findEvent(stream, id string) *api.Event {
	for _, stored := range m.listStreamEvents(stream) {
		if api.CanonicalEventID(stored.ID) == api.CanonicalEventID(id) {
			return &stored
		}
	}
	return nil
}

// applySkippingAppend is applyAppend without the stored events of the parts with SkipDuplicates.
func (m *model) applySkippingAppend(appends []api.StreamAppend, now time.Time) (results []api.AppendResult, refusal *api.Error) {
	remainder, hasEvents := slices.Clone(appends), false
	for index, part := range appends {
		remainder[index].Events = nil
		for _, sent := range part.Events {
			stored := m.findEvent(part.Stream, sent.ID)
			if stored == nil || !part.SkipDuplicates {
				remainder[index].Events = append(remainder[index].Events, sent)
				hasEvents = true
			} else if stored.Type != sent.Type || stored.Seal != sent.Seal || !bytes.Equal(stored.Data, sent.Data) {
				return nil, &api.Error{Code: api.CodeEventIDConflict}
			}
		}
	}
	for index := 0; !hasEvents && api.HasSkippingPart(appends) && index < len(appends); index++ {
		remainder[index].ExpectedVersion = api.AnyVersion
	}
	previousEnd := api.Position(len(m.logs[ownRealm]))
	results, refusal = m.applyAppend(remainder, now)
	for index := range results {
		part, result := appends[index], &results[index]
		result.Duplicate = result.Duplicate || !hasEvents && api.HasSkippingPart(appends)
		if !part.SkipDuplicates || len(part.Events) == 0 {
			continue
		}
		*result = api.AppendResult{Stream: part.Stream, FirstVersion: api.StreamEnd, History: ownHistory, Duplicate: true}
		for _, sent := range part.Events {
			stored := m.findEvent(part.Stream, sent.ID)
			result.Events = append(result.Events, api.EventResult{Version: stored.Version, Duplicate: stored.Position <= previousEnd})
			result.FirstVersion = min(result.FirstVersion, stored.Version)
			result.LastVersion = max(result.LastVersion, stored.Version)
			result.Position = max(result.Position, stored.Position)
			result.Duplicate = result.Duplicate && stored.Position <= previousEnd
		}
	}
	if hasEvents || !api.HasSkippingPart(appends) {
		return results, refusal
	}
	// A retry reports each checked stream as of its last event.
	var originalEnd api.Position
	for _, result := range results {
		originalEnd = max(originalEnd, result.Position)
	}
	for index := range results {
		if result := &results[index]; len(appends[index].Events) == 0 {
			result.LastVersion = api.NoStream
			for _, stored := range m.logs[ownRealm][:originalEnd] {
				if stored.Stream == result.Stream {
					result.LastVersion = stored.Version
				}
			}
			result.FirstVersion = result.LastVersion
		}
	}
	return results, refusal
}
