package consumergroup

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// CursorEventType is the type of the saves of a named consumer.
	CursorEventType = "ConsumerCursorSaved"
	recordEventType = "ConsumerGroupChanged"
	// snapshotInterval divides the version of each record that must be a snapshot.
	snapshotInterval = 32
)

// IsProgressEvent reports whether event is a save of any named consumer or group. Delivering one would cause another.
func IsProgressEvent(event *api.Event) bool {
	if event.Type != CursorEventType && event.Type != recordEventType {
		return false
	}
	_, name := api.SplitStream(event.Stream)
	return strings.HasPrefix(name, api.ConsumerStreamPrefix)
}

// record is the data of an event of a group's stream: the difference from the previous state, or from none.
// A change may take several records of one append, so a reader applies all records up to the last one.
type record struct {
	IsSnapshot bool               `json:"snapshot,omitzero"`
	Settings   *api.GroupSettings `json:"settings,omitzero"`
	Members    map[string]lease   `json:"members,omitempty"`
	Removed    []string           `json:"removed,omitempty"`
	Origins    map[string]int     `json:"origins,omitempty"`
	Shards     []equalShards      `json:"shards,omitempty"`
	// PassedLosses is set only in a snapshot.
	PassedLosses []passedLoss `json:"passed_losses,omitempty"`
}

// equalShards stores a value once. With api.ShardByStream, the shards of one member have the same token.
type equalShards struct {
	Indexes []int `json:"indexes"`
	shard
}

// buildRecord returns the record that changes before into after.
func buildRecord(before, after *state) record {
	change := record{Members: subtractMap(after.members, before.members), Origins: subtractMap(after.origins, before.origins)}
	for id := range before.members {
		if !after.hasMember(id) {
			change.Removed = append(change.Removed, id)
		}
	}
	for index, item := range after.shards {
		if index < len(before.shards) && before.shards[index] == item {
			continue
		}
		if found := slices.IndexFunc(change.Shards, func(other equalShards) bool { return other.shard == item }); found >= 0 {
			change.Shards[found].Indexes = append(change.Shards[found].Indexes, index)
		} else {
			change.Shards = append(change.Shards, equalShards{[]int{index}, item})
		}
	}
	return change
}

func buildSnapshot(current *state) record {
	snapshot := buildRecord(&state{}, current)
	snapshot.IsSnapshot, snapshot.Settings, snapshot.PassedLosses = true, current.settings, current.passedLosses
	return snapshot
}

func subtractMap[Value comparable](entries, known map[string]Value) map[string]Value {
	changed := maps.Clone(entries)
	maps.DeleteFunc(changed, func(key string, value Value) bool {
		previous, isFound := known[key]
		return isFound && previous == value
	})
	return changed
}

// encodeChange returns the data of the events of one append, or nil if after equals before.
func encodeChange(before, after *state) ([][]byte, error) {
	change := buildRecord(before, after)
	needsSnapshot := before.settings != after.settings || !slices.Equal(before.passedLosses, after.passedLosses)
	if !needsSnapshot && len(change.Members)+len(change.Removed)+len(change.Origins)+len(change.Shards) == 0 {
		return nil, nil
	}
	if needsSnapshot {
		change = buildSnapshot(after)
	}
	// freeCount records precede the next version at which readers start.
	freeCount := int(snapshotInterval - 1 - (before.version+snapshotInterval)%snapshotInterval)
	if freeCount > 0 {
		if parts, err := encodeRecord(change); err != nil || len(parts) <= freeCount {
			return parts, err
		}
	}
	parts, err := encodeRecord(buildSnapshot(after))
	if len(parts) > snapshotInterval {
		return nil, api.Errorf(api.CodeTooLarge, "the state of the group needs %d events; the limit is %d", len(parts), snapshotInterval)
	}
	return append(slices.Repeat([][]byte{[]byte("{}")}, freeCount), parts...), err
}

// encodeRecord returns change as one record or, if that exceeds api.MaxEventBytes, as several that divide its shards.
func encodeRecord(change record) ([][]byte, error) {
	data, err := json.Marshal(change)
	if err != nil || len(data) <= api.MaxEventBytes {
		return [][]byte{data}, err
	}
	first, second := change, record{}
	switch count := len(change.Shards); {
	case count > 1:
		first.Shards, second.Shards = change.Shards[:count/2], change.Shards[count/2:]
	case count == 1 && (change.IsSnapshot || len(change.Members)+len(change.Removed)+len(change.Origins) > 0):
		first.Shards, second.Shards = nil, change.Shards
	default:
		return [][]byte{data}, nil // The store refuses it.
	}
	firstParts, firstErr := encodeRecord(first)
	secondParts, secondErr := encodeRecord(second)
	return append(firstParts, secondParts...), cmp.Or(firstErr, secondErr)
}

// applyEvent reports whether event is a valid next record. If not, s is undefined.
func (s *state) applyEvent(event *api.Event) bool {
	var change record
	if event.Type != recordEventType || json.Unmarshal(event.Data, &change) != nil || change.Settings != nil && validateSettings(change.Settings) != nil {
		return false
	}
	if change.IsSnapshot {
		s.replaceGroup(change.Settings)
		s.passedLosses = change.PassedLosses
	} else if s.settings == nil {
		return false
	}
	s.version = event.Version
	maps.Copy(s.members, change.Members)
	maps.Copy(s.origins, change.Origins)
	for _, id := range change.Removed {
		delete(s.members, id)
	}
	isOutOfRange := func(index int) bool { return index < 0 || index >= len(s.shards) }
	for _, changed := range change.Shards {
		if _, err := history.DecodeToken(changed.Token); err != nil || slices.ContainsFunc(changed.Indexes, isOutOfRange) {
			return false
		}
		for _, index := range changed.Indexes {
			s.shards[index] = changed.shard
		}
	}
	return !slices.ContainsFunc(slices.Collect(maps.Values(change.Origins)), isOutOfRange)
}
