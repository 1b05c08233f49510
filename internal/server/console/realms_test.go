package console

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// statusStore has only a status.
type statusStore struct {
	api.Store
	status api.Status
}

func (s statusStore) Status(context.Context) (api.Status, error) { return s.status, nil }

func newConfig(status api.Status) Config {
	return Config{Store: statusStore{status: status}, ReadLocalHealth: func(context.Context) api.RealmHealth { return api.RealmHealth{} }}
}

func TestOverviewOrdersRealmsByUrgency(t *testing.T) {
	degraded := &api.RealmHealth{State: api.HealthDegraded, Problems: []api.HealthProblem{{Kind: "disk_slow"}}}
	status := api.Status{Mirrors: []api.MirrorStatus{
		{Realm: "retired", Retired: true}, {Realm: "live", SourcePosition: 10, EventsPerSecond: 50},
		{Realm: "short", SourcePosition: 1000, EventsPerSecond: 50}, {Realm: "long", SourcePosition: 900, EventsPerSecond: 5}, {Realm: "stalled", SourcePosition: 1},
		{Realm: "degraded", Health: degraded}, {Realm: "disconnected"}, {Realm: "unavailable", Health: &api.RealmHealth{State: api.HealthUnavailable}}, {Realm: "forked", Fork: "at 7"},
	}}
	for _, mirror := range status.Mirrors {
		status.Links = append(status.Links, api.LinkStatus{Realm: mirror.Realm, Connected: mirror.Realm != "retired" && mirror.Realm != "disconnected"})
	}
	result, err := newConfig(status).readOverview(t.Context(), nil)
	require.NoError(t, err)
	var names []string
	for _, remote := range result.Remotes {
		names = append(names, remote.Mirror.Realm)
	}
	require.Equal(t, []string{"forked", "unavailable", "disconnected", "degraded", "stalled", "long", "short", "live", "retired"}, names)
	require.Equal(t, []any{"stalled", 3, 2}, []any{result.Summary.Slowest.Mirror.Realm, result.Summary.CatchingUpCount, result.Summary.UnknownBacklogCount})
}

func TestOverviewHasTheSameSizeForAnyCountOfRealms(t *testing.T) {
	measureSize := func(realmCount int) int {
		var status api.Status
		for index := range realmCount {
			health := &api.RealmHealth{Problems: []api.HealthProblem{{Message: "slow disk"}}, Nodes: []api.NodeHealth{{Release: fmt.Sprintf("%05d", index)}}}
			status.Mirrors = append(status.Mirrors, api.MirrorStatus{Realm: fmt.Sprintf("site-%04d", index), LastContact: new(time.Unix(0, 0)), Health: health})
		}
		result, err := newConfig(status).readOverview(t.Context(), nil)
		require.NoError(t, err)
		encoded, err := json.Marshal(result)
		require.NoError(t, err)
		return len(encoded)
	}
	require.InDelta(t, measureSize(200), measureSize(3000), 10)
}

func TestOverviewRefusesAnInvalidPageAndAcceptsOnePastTheEnd(t *testing.T) {
	_, err := newConfig(api.Status{}).readOverview(t.Context(), url.Values{"after": {"-1"}})
	require.Equal(t, api.CodeInvalidArgument, api.CodeOf(err))
	result, err := newConfig(api.Status{}).readOverview(t.Context(), url.Values{"after": {"2147483647"}})
	require.NoError(t, err)
	require.Empty(t, result.Remotes)
}
