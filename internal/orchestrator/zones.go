package orchestrator

import (
	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// resolveZone returns the range of a backfill or taint with the time zone of its
// partitions' schedule, if that changes its names. The stored request is then independent of later job definitions.
func (q *query) resolveZone(text string) (string, error) {
	zoned, owner := text, partition.Realm(text)
	// The owner may not have imported yet a job that this realm publishes for it.
	for _, realm := range []string{owner, q.config.Realm} {
		var err error
		zoned = partition.InferZone(zoned, func(name string) (zone string) {
			err = q.withState(realm, func(state *model.State) { zone = state.DefinedJobs().FindZone(name) })
			return zone
		})
		if api.IsTransient(err) {
			return text, err
		}
	}
	if !partition.HasZone(zoned) || zoned != text && countNames(zoned) == countNames(text) {
		return text, nil
	}
	isSupported, err := q.checkZoneSupport(owner)
	if !isSupported && !api.IsTransient(err) && zoned != text && countNames(text) > 0 {
		return text, nil // An owner of format version 1 cannot parse the zone. Without it, the range also has hours that the zone skips.
	}
	return zoned, err
}

// countNames returns 0 for an invalid range.
func countNames(text string) int {
	names, _ := partition.ParseRange(text, api.MaxBackfillPartitions)
	return names.Len()
}

// checkZoneSupport reports whether every node of this realm and of owner is known to parse a range with a time zone.
// It returns api.CodeFailedPrecondition if one is known not to.
func (q *query) checkZoneSupport(owner string) (isSupported bool, err error) {
	versions, err := q.readFormatVersions()
	if err != nil {
		return false, err
	}
	for _, realm := range []string{q.config.Realm, owner} {
		if versions[realm] == int(format.V1) {
			return false, api.Errorf(api.CodeFailedPrecondition, "a range with a time zone needs format version %d; upgrade every node of realm %q", format.V2, realm)
		}
	}
	return versions[owner] >= int(format.V2), nil
}

// readFormatVersions returns the format versions of this realm and of those that are connected to it.
func (q *query) readFormatVersions() (map[string]int, error) {
	if err := q.confirmRealm(q.config.Realm); err != nil {
		return nil, err
	}
	status, err := q.config.Store.Status(q.ctx)
	versions := map[string]int{q.config.Realm: status.FormatVersion}
	for _, link := range status.Links {
		versions[link.Realm] = link.FormatVersion
	}
	return versions, err
}
