package consumergroup

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

// minOriginCount is the count of origins from which api.ShardByOrigin is the default. With
// fewer, 8 members would not get two origins each. See journal/consumer-groups.md.
const minOriginCount = 16

// sinceTolerance admits the members that compute a relative Since at about the same time as the first one.
const sinceTolerance = time.Minute

func newDefaultSettings(originCount int) *api.GroupSettings {
	defaults := &api.GroupSettings{ShardBy: api.ShardByStream, ShardCount: api.DefaultGroupShards, LeaseTimeout: api.Duration(api.DefaultGroupLease)}
	if originCount >= minOriginCount {
		defaults.ShardBy = api.ShardByOrigin
	}
	return defaults
}

// completeSettings sorts the lists of given, and takes its zero fields other than the filter from defaults.
func completeSettings(given api.GroupSettings, defaults *api.GroupSettings) *api.GroupSettings {
	given.Origins, given.Types = slices.Compact(slices.Sorted(slices.Values(given.Origins))), slices.Compact(slices.Sorted(slices.Values(given.Types)))
	given.ShardBy, given.ShardCount = cmp.Or(given.ShardBy, defaults.ShardBy), cmp.Or(given.ShardCount, defaults.ShardCount)
	given.LeaseTimeout = cmp.Or(given.LeaseTimeout, defaults.LeaseTimeout)
	return &given
}

func validateSettings(settings *api.GroupSettings) error {
	switch timeout := time.Duration(settings.LeaseTimeout); {
	case settings.ShardBy != api.ShardByOrigin && settings.ShardBy != api.ShardByStream:
		return api.Errorf(api.CodeInvalidArgument, "shard key %.80q must be %s or %s", settings.ShardBy, api.ShardByOrigin, api.ShardByStream)
	case settings.ShardCount < 1 || settings.ShardCount > api.MaxGroupShards:
		return api.Errorf(api.CodeInvalidArgument, "shard count %d must be from 1 to %d", settings.ShardCount, api.MaxGroupShards)
	case timeout < api.MinGroupLease || timeout > api.MaxGroupLease:
		return api.Errorf(api.CodeInvalidArgument, "lease timeout %v must be from %v to %v", timeout, api.MinGroupLease, api.MaxGroupLease)
	}
	return nil
}

func requireSameSettings(name string, given api.GroupSettings, stored *api.GroupSettings) error {
	selectsEarlierEvents := !given.Since.IsZero() && given.Since.Before(stored.Since.Add(-sinceTolerance))
	given.Since, given.ReadPrefixes = stored.Since, stored.ReadPrefixes
	if !selectsEarlierEvents && reflect.DeepEqual(completeSettings(given, stored), stored) {
		return nil
	}
	encoded, _ := json.Marshal(stored) // It has been decoded from JSON.
	return api.Errorf(api.CodeFailedPrecondition, "group %q has the settings %s; give the same, or use another name", name, encoded)
}

// maxStreamShardPoints keeps a snapshot within api.MaxAppendBytes. A point takes about 20 bytes, and at most 135.
const maxStreamShardPoints = 45_000

// checkStateSize refuses a new group whose shards could each have their own token with too many origins.
func checkStateSize(settings *api.GroupSettings, originCount int) error {
	if settings.ShardBy != api.ShardByStream || settings.ShardCount*originCount <= maxStreamShardPoints {
		return nil
	}
	return api.Errorf(api.CodeInvalidArgument, "a group that is sharded by stream can have at most %d shards with %d origins, not %d; shard it by origin, or select fewer origins",
		maxStreamShardPoints/originCount, originCount, settings.ShardCount)
}
