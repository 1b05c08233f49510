package grpcapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

func newTestBalancer(node string, state api.NodeState, watcherCount int, request *pb.WatchRouteRequest) *balancer {
	b := &balancer{coreCount: 1, watchers: map[*routeWatcher]struct{}{}}
	b.status = api.Status{Node: node, State: state, Leader: "a", Members: []api.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "d", Learner: true}}}
	for range watcherCount {
		b.watchers[newRouteWatcher(request, time.Time{})] = struct{}{}
	}
	return b
}

// countRedirects returns the count by target. The parameter load is relative to leaderMessagesPerCore.
func countRedirects(b *balancer, elapsed time.Duration, load float64) map[string]int {
	counts := map[string]int{}
	b.redirectClients(time.Time{}.Add(elapsed), load*leaderMessagesPerCore, func(_ *routeWatcher, target string) { counts[target]++ })
	return counts
}

func TestLeaderRedirectsOnlyItsExcessOfClients(t *testing.T) {
	request := &pb.WatchRouteRequest{AcceptsFollower: true}
	leader := newTestBalancer("a", api.StateLeader, 400, request)
	require.Empty(t, countRedirects(leader, 0, 1))
	require.Equal(t, map[string]int{"b": 150, "c": 150}, countRedirects(leader, 0, 4))
	require.Empty(t, countRedirects(leader, busyBalanceInterval, 4), "the redirected clients have not left yet")

	require.Empty(t, countRedirects(newTestBalancer("a", api.StateLeader, minLeaderClients, request), 0, 4))
	require.Empty(t, countRedirects(newTestBalancer("a", api.StateLeader, 400, &pb.WatchRouteRequest{}), 0, 4))
	require.Equal(t, map[string]int{"b": maxLeaderClients / 2, "c": maxLeaderClients / 2},
		countRedirects(newTestBalancer("a", api.StateLeader, 2*maxLeaderClients, request), 0, 0))
}

func TestFollowerReturnsRedirectedClientsAfterTheirStayAndOnlyAtLowLoad(t *testing.T) {
	follower := newTestBalancer("b", api.StateFollower, 100, &pb.WatchRouteRequest{AcceptsFollower: true, MinStayMs: 5000})
	require.Empty(t, countRedirects(follower, time.Second, 0))
	require.Empty(t, countRedirects(follower, time.Minute, 0.5))
	require.Equal(t, map[string]int{"a": 100}, countRedirects(follower, time.Minute, 0))
	require.Empty(t, countRedirects(follower, time.Minute+time.Second, 0))

	require.Equal(t, map[string]int{"a": 100}, countRedirects(newTestBalancer("b", api.StateFollower, 100, &pb.WatchRouteRequest{}), 0, 0.5))
}
