package orchestrator

import (
	"github.com/kolvana/realmlog/api"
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
	return zoned, nil
}

// countNames returns 0 for an invalid range.
func countNames(text string) int {
	names, _ := partition.ParseRange(text, api.MaxBackfillPartitions)
	return names.Len()
}
