package grpcapi

import (
	"time"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/protoconv"
)

const (
	// leaderMessagesPerCore is the rate of append messages, per second, above which the leader redirects clients.
	leaderMessagesPerCore = 5000
	// minLeaderClients are never redirected. So few clients reach a high rate only with appends that they have coalesced.
	minLeaderClients = 16
	// maxLeaderClients spreads the memory of mostly idle connections.
	maxLeaderClients = 1024
	// A follower returns its clients to the leader while it has less than 1/idleFollowerDivisor of the
	// leader's limits. The clients of four such followers then take at most half of those.
	idleFollowerDivisor = 8
	// A client that stays after a redirect, perhaps because it cannot reach the target, gets the next
	// one after a delay that doubles between these bounds.
	minRedirectDelay = 2 * time.Second
	maxRedirectDelay = time.Minute
)

// routeWatcher is a client that uses this node.
type routeWatcher struct {
	updates         chan protoconv.Encoded
	acceptsFollower bool
	// isRedirected is true if the leader has sent the client here. It then stays at least until staysUntil.
	isRedirected bool
	staysUntil   time.Time
	// redirectDelay is the time from the last redirect to nextRedirectAt.
	nextRedirectAt time.Time
	redirectDelay  time.Duration
}

func newRouteWatcher(request *pb.WatchRouteRequest, now time.Time) *routeWatcher {
	minStay := time.Duration(request.MinStayMs) * time.Millisecond
	return &routeWatcher{updates: make(chan protoconv.Encoded, 1), acceptsFollower: request.AcceptsFollower, isRedirected: minStay > 0, staysUntil: now.Add(minStay)}
}

func (w *routeWatcher) recordRedirect(now time.Time) {
	w.redirectDelay = min(max(2*w.redirectDelay, minRedirectDelay), maxRedirectDelay)
	w.nextRedirectAt = now.Add(w.redirectDelay)
}

// balancer decides which clients of a node should use another one.
//
// The leader answers an append one network round trip sooner than a follower, so
// clients use it by default. But receiving a message and sending its answer costs many
// times more than committing an append. A follower pays that for its own clients, and
// forwards their appends in batches. So a leader with many messages from many clients
// redirects the excess to the followers, and a follower with little load returns its
// clients. Each node decides from its own load. See journal/many-clients.md.
type balancer struct {
	coreCount int
	status    api.Status
	watchers  map[*routeWatcher]struct{}
	// redirectCount rotates through the followers.
	redirectCount int
}

// setStatus tells every watcher about a change. Those that no leader has sent here are redirected to the leader.
func (b *balancer) setStatus(status api.Status, send updateSender) {
	previous := b.status
	b.status = status
	if hasSameRoute(previous, status) {
		return
	}
	for watcher := range b.watchers {
		if watcher.isRedirected || status.Leader == status.Node {
			send(watcher, "")
		} else {
			send(watcher, status.Leader)
		}
	}
}

// redirectClients takes the recent rate of append messages per second.
func (b *balancer) redirectClients(now time.Time, messageRate float64, send updateSender) {
	load := max(messageRate/float64(leaderMessagesPerCore*b.coreCount), float64(len(b.watchers))/maxLeaderClients)
	switch {
	case b.status.State == api.StateLeader:
		if load > 1 {
			b.redirectToFollowers(now, max(int(float64(len(b.watchers))/load), minLeaderClients), send)
		}
	case b.status.Leader != "":
		isIdle := load*idleFollowerDivisor < 1 || len(b.watchers)*idleFollowerDivisor <= minLeaderClients
		for watcher := range b.watchers {
			mayReturn := !watcher.isRedirected || isIdle && !now.Before(watcher.staysUntil)
			if mayReturn && !now.Before(watcher.nextRedirectAt) {
				watcher.recordRedirect(now)
				send(watcher, b.status.Leader)
			}
		}
	}
}

func (b *balancer) redirectToFollowers(now time.Time, keptCount int, send updateSender) {
	var followers []string
	for _, member := range b.status.Members {
		if member.Name != b.status.Node && !member.Learner {
			followers = append(followers, member.Name)
		}
	}
	if len(followers) == 0 {
		return
	}
	// A client that was redirected recently is about to leave, and so is not part of the excess.
	var candidates []*routeWatcher
	excessCount := -keptCount
	for watcher := range b.watchers {
		if now.Before(watcher.nextRedirectAt) {
			continue
		}
		excessCount++
		if watcher.acceptsFollower {
			candidates = append(candidates, watcher)
		}
	}
	for _, watcher := range candidates[:min(max(excessCount, 0), len(candidates))] {
		b.redirectCount++
		watcher.recordRedirect(now)
		send(watcher, followers[b.redirectCount%len(followers)])
	}
}
