package grpcapi

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/protoconv"
	"github.com/kolvana/realmlog/internal/server/service"
)

// The load is measured at busyBalanceInterval while there are enough clients to redirect, and otherwise at idleBalanceInterval.
const (
	busyBalanceInterval = 125 * time.Millisecond
	idleBalanceInterval = time.Second
)

// routingServer serves WatchRoute. While there are watchers, one goroutine reads the
// status for all of them, so a client that sends nothing costs no CPU time.
type routingServer struct {
	pb.UnimplementedRoutingServer
	backend       service.Backend
	statusChanged func() <-chan struct{}
	// messageCount counts the messages of all append streams.
	messageCount atomic.Int64
	// watcherAdded is signaled when newWatchers grows.
	watcherAdded chan struct{}

	mutex       sync.Mutex
	balancer    balancer
	newWatchers []*routeWatcher
	isRunning   bool
}

func newRoutingServer(config Config) *routingServer {
	s := &routingServer{backend: config.Backend, statusChanged: config.StatusChanged, watcherAdded: make(chan struct{}, 1)}
	s.balancer = balancer{coreCount: runtime.GOMAXPROCS(0), watchers: map[*routeWatcher]struct{}{}}
	if s.statusChanged == nil {
		s.statusChanged = func() <-chan struct{} { return nil }
	}
	return s
}

func (s *routingServer) WatchRoute(request *pb.WatchRouteRequest, stream pb.Routing_WatchRouteServer) error {
	watcher := newRouteWatcher(request, time.Now())
	s.addWatcher(watcher)
	defer s.removeWatcher(watcher)
	for {
		select {
		case <-stream.Context().Done():
			return nil
		case update := <-watcher.updates:
			if err := stream.SendMsg(update); err != nil {
				return err
			}
		}
	}
}

func (s *routingServer) addWatcher(watcher *routeWatcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.balancer.watchers[watcher] = struct{}{}
	s.newWatchers = append(s.newWatchers, watcher)
	notify.Signal(s.watcherAdded)
	if !s.isRunning {
		s.isRunning = true
		go s.run()
	}
}

func (s *routingServer) removeWatcher(watcher *routeWatcher) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.balancer.watchers, watcher)
}

// run returns when there is no watcher.
func (s *routingServer) run() {
	s.messageCount.Store(0)
	measuredAt, tick := time.Now(), time.After(busyBalanceInterval)
	for {
		changed := s.statusChanged()
		if status, err := s.backend.BriefStatus(context.Background()); err == nil {
			s.publishStatus(status)
		}
		select {
		case <-changed:
		case <-s.watcherAdded:
		case <-tick:
			now := time.Now()
			messageRate := float64(s.messageCount.Swap(0)) / max(now.Sub(measuredAt), busyBalanceInterval).Seconds()
			interval, isRunning := s.balanceLoad(now, messageRate)
			if !isRunning {
				return
			}
			measuredAt, tick = now, notify.AfterTick(interval)
		}
	}
}

func (s *routingServer) publishStatus(status api.Status) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	send := newUpdateSender(status)
	for _, watcher := range s.newWatchers {
		send(watcher, "")
	}
	s.newWatchers = nil
	s.balancer.setStatus(status, send)
}

func (s *routingServer) balanceLoad(now time.Time, messageRate float64) (interval time.Duration, isRunning bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.balancer.redirectClients(now, messageRate, newUpdateSender(s.balancer.status))
	s.isRunning = len(s.balancer.watchers) > 0
	if messageRate > 0 && len(s.balancer.watchers) > minLeaderClients {
		return busyBalanceInterval, true
	}
	return idleBalanceInterval, s.isRunning
}

// updateSender gives watcher a RouteUpdate without blocking. It replaces one that has not been sent.
type updateSender func(watcher *routeWatcher, redirect string)

// newUpdateSender encodes each distinct update of status once. Its result requires the mutex of the routingServer.
func newUpdateSender(status api.Status) updateSender {
	updates := map[string]protoconv.Encoded{}
	return func(watcher *routeWatcher, redirect string) {
		if updates[redirect] == nil {
			updates[redirect], _ = proto.Marshal(&pb.RouteUpdate{Status: protoconv.ToMessage(status, &pb.Status{}), Redirect: redirect})
		}
		select {
		case <-watcher.updates:
		default:
		}
		watcher.updates <- updates[redirect]
	}
}

// hasSameRoute reports whether two statuses of a node are equal in what selects a client's node.
func hasSameRoute(a, b api.Status) bool {
	isSameMember := func(a, b api.Member) bool { return a.Name == b.Name && a.GRPCAddress == b.GRPCAddress }
	return a.State == b.State && a.Leader == b.Leader && a.Ready == b.Ready && (a.Detail == "") == (b.Detail == "") && slices.EqualFunc(a.Members, b.Members, isSameMember)
}
