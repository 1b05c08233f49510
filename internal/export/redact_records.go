package export

import (
	"bytes"
	"cmp"
	"encoding/json"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// redactRecord replaces each hidden partition in the record of a selected one by a hidden partition of the origin, so
// the subscriber still knows that it lacks a part of the lineage. The new name derives from a run ID, not from the old one.
func (s *selection) redactRecord(stored *api.Event) (err error) {
	var fields object
	_ = json.Unmarshal(stored.Data, &fields) // A malformed event has no fields.
	original := model.Encode(fields)
	// These fields can name any partition or realm.
	for _, key := range []string{"message", "taint_id"} {
		delete(fields, key)
	}
	if source := decodeField[string](decodeField[object](fields, "tick"), "source"); source != "" && !strings.HasPrefix(source, s.subscriber.realm()+":") {
		delete(fields, "tick")
	}
	isHidden := func(name string) bool {
		isVisible, visibleErr := s.showsPartition(name)
		err = cmp.Or(err, visibleErr)
		return !isVisible
	}
	inputs := decodeField[[]object](fields, "inputs")
	for index, input := range inputs {
		if isHidden(decodeField[string](input, "partition")) {
			inputs[index] = s.hideInstance(decodeField[string](input, "run_id"))
		}
	}
	replaceList(fields, "inputs", inputs)
	for _, key := range []string{"discovered_inputs", "omitted_inputs"} {
		names := decodeField[[]string](fields, key)
		for index, name := range names {
			if isHidden(name) {
				names[index] = s.log.realm + "/" + partition.FormatHiddenPath(decodeField[string](fields, "run_id")+key+strconv.Itoa(index))
			}
		}
		replaceList(fields, key, names)
	}
	if redacted := model.Encode(fields); !bytes.Equal(redacted, original) {
		stored.Data = redacted
	}
	return err
}

// showsPartition reports whether the subscriber owns or receives the partition name.
func (s *selection) showsPartition(name string) (bool, error) {
	if s.log.isOwnPartition(name) {
		return s.selects(model.PartitionStream(name))
	}
	return partition.Realm(name) == s.subscriber.realm(), nil
}

// hideInstance keeps a run ID of the origin, as redactInvalidation does. That of a third realm would name that realm.
func (s *selection) hideInstance(runID string) object {
	name := partition.FormatHiddenPath(runID)
	if model.RunRealm(runID) != s.log.realm {
		runID = model.NewRunID(s.log.realm, name)
	}
	return object{"partition": model.Encode(s.log.realm + "/" + name), "run_id": model.Encode(runID)}
}

// replaceList sets the field key, or removes it if list is empty.
func replaceList[T any](fields object, key string, list []T) {
	delete(fields, key)
	if len(list) > 0 {
		fields[key] = model.Encode(list)
	}
}
