package orchestrator

import (
	"math"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// resolveRange is resolveZone for a request of kind. A backfill also gets the units of its compact times.
// A taint does not need them: the further numbers of such an interval name no partition that is in use.
func (q *query) resolveRange(kind model.Kind, text string) (_ string, err error) {
	if kind == model.KindBackfill {
		if text, err = jobspec.AddIntervalUnits(text, q.findRangeJob); err != nil {
			return text, err
		}
	}
	if partition.HasCompactInterval(text) {
		if text, err = q.adaptCompactIntervals(text); err != nil {
			return text, err
		}
	}
	return q.resolveZone(text)
}

// adaptCompactIntervals replaces the intervals with a unit by lists, unless the local realm and the owner are known to have format version 4.
func (q *query) adaptCompactIntervals(text string) (string, error) {
	status, err := q.readConfirmedStatus()
	owner := partition.Realm(text)
	if err != nil || status.FormatVersion >= int(format.V4) && (owner == status.Realm || slices.ContainsFunc(status.Links, func(link api.LinkStatus) bool {
		return link.Realm == owner && link.FormatVersion >= int(format.V4)
	})) {
		return text, err
	}
	listed, fits := partition.ListCompactIntervals(text)
	if !fits {
		return text, api.Errorf(api.CodeFailedPrecondition, "partition range %.255q is too long for a list, and realm %q is not known to have format version %d; "+
			"split it into ranges of up to 300 values, or send it to an upgraded node of that realm", text, owner, format.V4)
	}
	return listed, nil
}

// resolveZone returns the range of a backfill or taint with as much of its partitions' partition.LocalTime
// as changes its names. The stored request is then independent of later job definitions.
func (q *query) resolveZone(text string) (string, error) {
	localized, err := jobspec.LocalizeRange(text, q.findRangeJob)
	if err != nil {
		return text, err
	}
	if localized != text {
		localized = partition.SimplifyRange(localized, api.MaxBackfillPartitions)
	}
	if _, local := partition.SplitLocalTime(localized); local.Layout == "" {
		return localized, nil
	}
	if _, err := partition.ParseRealmRange(localized, math.MaxInt32); err != nil {
		return text, err
	}
	status, err := q.readConfirmedStatus()
	if err != nil {
		return text, err
	}
	owner := partition.Realm(text)
	if status.FormatVersion < int(format.V4) {
		owner = status.Realm
	} else if !slices.ContainsFunc(status.Links, func(link api.LinkStatus) bool {
		return link.Realm == owner && 0 < link.FormatVersion && link.FormatVersion < int(format.V4)
	}) {
		return localized, nil
	}
	return text, api.Errorf(api.CodeFailedPrecondition, "the local times of partition range %.255q need format version %d; upgrade every node of realm %q, "+
		"or request the times before and after the change of daylight saving separately, with their offsets in place of %%z", text, format.V4, owner)
}

// findRangeJob is a jobspec.JobFinder.
func (q *query) findRangeJob(name string) (spec *jobspec.Spec, _ error) {
	// The owner may not have imported yet a job that this realm publishes for it.
	for _, realm := range []string{partition.Realm(name), q.config.Realm} {
		if err := q.withState(realm, func(state *model.State) { spec = state.DefinedJobs().FindSpec(name) }); api.IsTransient(err) {
			return nil, err
		} else if spec != nil {
			break
		}
	}
	return spec, nil
}
