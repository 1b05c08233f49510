package export

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// object is a JSON object. Its encoding has sorted keys and does not depend on the types of package
// model, so that nodes of different releases send the same bytes.
type object map[string]json.RawMessage

// decodeField returns the zero value if key is absent or malformed.
func decodeField[T any](fields object, key string) (value T) {
	if json.Unmarshal(fields[key], &value) != nil {
		return *new(T)
	}
	return value
}

// redactEvent removes the jobs, partitions and realms that are not selected from an event of a build stream.
func (s *selection) redactEvent(stored *api.Event) (err error) {
	var redact func(*api.Event, object) (object, error)
	switch kind, _ := s.log.splitBuildStream(stored.Stream); {
	case strings.HasPrefix(stored.Stream[len(s.log.realm):], selectionsName):
		stored.Data, _ = unwrapSelection(stored.Data)
		return nil
	case kind == model.KindPartition && s.redactsRecords:
		return s.redactRecord(stored)
	case kind == model.KindTaint && stored.Type == model.TypeTaintAdvanced:
		return s.redactTaintStep(stored)
	case kind != model.KindJob && kind != model.KindScheduler || s.hasPrefix(stored.Stream):
		return nil
	case stored.Stream == model.CatalogStream(s.log.realm):
		redact = s.redactCatalog
	case kind == model.KindJob:
		if !s.appliesHere(stored) {
			stored.Data, stored.Metadata = model.Encode(model.Empty{}), nil
			// The subscriber may run the main definition.
			if stored.Type != model.TypeCanaryDefined {
				stored.Type = model.TypeJobDeleted
			}
		}
		return nil
	case stored.Stream == model.InvalidationStream(s.log.realm):
		redact = s.redactInvalidation
	default:
		redact = s.redactMirrors
	}
	var fields object
	_ = json.Unmarshal(stored.Data, &fields) // A malformed event has no fields.
	fields, err = redact(stored, fields)
	stored.Data = model.Encode(fields)
	return err
}

// appliesHere reports whether stored defines a job that the subscriber runs.
func (s *selection) appliesHere(stored *api.Event) bool {
	var job struct {
		Realms       []string
		CanaryRealms []string `json:"canary_realms"`
	}
	if decodeRecord(*stored, &job) != nil || !api.MatchRealm(job.Realms, s.subscriber.realm()) {
		return false
	}
	return model.IsJobDefinition(stored.Type) || stored.Type == model.TypeCanaryDefined && api.MatchRealm(job.CanaryRealms, s.subscriber.realm())
}

func (s *selection) redactCatalog(stored *api.Event, fields object) (object, error) {
	redacted := object{}
	for _, key := range []string{"jobs", "canaries"} {
		versions := map[string]api.Version{}
		for name, version := range decodeField[map[string]api.Version](fields, key) {
			definition, _, err := s.log.newReader(stored.Position).ReadEvent(model.KindJob.Stream(s.log.realm, name), version)
			if err != nil {
				return nil, err
			}
			if s.appliesHere(&definition) {
				versions[name] = version
			}
		}
		if len(versions) > 0 || key == "jobs" {
			redacted[key] = model.Encode(versions)
		}
	}
	return redacted, nil
}

// redactInvalidation keeps every run ID, because the origin learns only later what a realm has consumed from an earlier selection.
func (s *selection) redactInvalidation(_ *api.Event, fields object) (object, error) {
	redacted := object{"no_rebuild": model.Encode(decodeField[bool](fields, "no_rebuild"))}
	if cause := decodeField[string](fields, "cause"); cause != "" {
		redacted["cause"] = model.Encode(cause)
	}
	instances := decodeField[[]object](fields, "instances")
	for index, instance := range instances {
		isSelected, err := s.selects(model.PartitionStream(decodeField[string](instance, "partition")))
		if err != nil {
			return nil, err
		}
		if isSelected {
			redacted["reason"] = model.Encode(s.redactReason(decodeField[string](fields, "reason")))
		} else {
			instances[index] = object{"run_id": model.Encode(decodeField[string](instance, "run_id"))}
		}
	}
	redacted["instances"] = model.Encode(instances)
	return redacted, nil
}

// publicReasons name no partition and no realm. A realm of format version 2 learns the cause of a taint only from its reason.
var publicReasons = []string{
	"stale partitions have been rebuilt",
	"stale partitions are rebuilt; their streams below build/stale/ have the cause",
	"the output is lost, and a consumer needs it",
	"its tick fired while the realm clock was ahead",
	"it was built for a tick that fired while a realm clock was ahead",
}

// redactReason replaces free text, because the taint that has reached a selected partition can be that of a hidden one.
func (s *selection) redactReason(reason string) string {
	if !s.redactsRecords || reason == "" || slices.Contains(publicReasons, reason) {
		return reason
	}
	return "realm " + s.log.realm + " has the reason"
}

func (s *selection) redactMirrors(_ *api.Event, fields object) (object, error) {
	realms := slices.DeleteFunc(decodeField[[]string](fields, "realms"), func(realm string) bool { return realm != s.subscriber.realm() })
	return object{"realms": model.Encode(realms)}, nil
}

// redactTaintStep removes the hidden consumers from the progress of a taint that the subscriber has requested.
func (s *selection) redactTaintStep(stored *api.Event) (err error) {
	var fields object
	_ = json.Unmarshal(stored.Data, &fields) // A malformed event has no fields.
	instances := decodeField[[]object](fields, "instances")
	selected := slices.DeleteFunc(instances, func(instance object) bool {
		isSelected, selectErr := s.selects(model.PartitionStream(decodeField[string](instance, "partition")))
		err = errors.Join(err, selectErr)
		return !isSelected
	})
	if len(selected) < len(instances) && !s.selectsAll() {
		fields["instances"] = model.Encode(selected)
		stored.Data = model.Encode(fields)
	}
	return err
}
