package system

import (
	"time"

	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	retransmitInterval = 200 * time.Millisecond
	// connectionTimeout is the time without a delivery after which a sender resets its connection.
	connectionTimeout = 30 * time.Second
	bytesPerSecond    = 4 << 20
)

// endpoint is one end of a reliable, ordered connection between two servers. A
// fault of the network stalls it silently.
type endpoint struct {
	owner   *server
	remote  *endpoint
	network *simulation.Network
	traffic plan.Traffic

	queue         []packet
	isClosed      bool
	closeHandlers []func()
}

type packet struct {
	byteCount   int
	arrivalTime time.Duration
	deliver     func()
}

// canReach reports whether s can open a connection to remote now.
func (s *server) canReach(remote *server) bool {
	if remote == nil || !remote.node.IsResponsive() {
		return false
	}
	network := s.selectNetwork(remote)
	return network.CanDeliver(s.node.Name, remote.node.Name, 0) && network.CanDeliver(remote.node.Name, s.node.Name, 0)
}

func (s *server) selectNetwork(remote *server) *simulation.Network {
	if remote.realm == s.realm {
		return s.realm.Network
	}
	return s.uplinkNetwork
}

func (s *server) openConnection(remote *server) *endpoint {
	local := &endpoint{owner: s, network: s.selectNetwork(remote)}
	local.remote = &endpoint{owner: remote, remote: local, network: local.network}
	// A restarted node answers the next keepalive with a reset.
	remote.restartHandlers = append(remote.restartHandlers, local.remote.sendReset)
	s.restartHandlers = append(s.restartHandlers, local.sendReset)
	return local
}

// sendPacket calls deliver in the remote server, unless the connection ends first.
func (e *endpoint) sendPacket(byteCount int, deliver func()) {
	if !e.isClosed {
		e.queuePacket(byteCount, deliver)
	}
}

func (e *endpoint) queuePacket(byteCount int, deliver func()) {
	e.traffic.Sent += uint64(byteCount)
	e.queue = append(e.queue, packet{byteCount, e.owner.Now() + e.network.Latency + e.owner.DrawDuration(e.network.Latency/4), deliver})
	if len(e.queue) == 1 {
		e.scheduleDelivery()
	}
}

func (e *endpoint) scheduleDelivery() {
	next := e.queue[0]
	e.owner.After(max(0, next.arrivalTime-e.owner.Now())+time.Duration(next.byteCount)*time.Second/bytesPerSecond, e.deliverPacket)
}

func (e *endpoint) deliverPacket() {
	next, receiver := e.queue[0], e.remote.owner
	switch {
	case e.remote.isClosed || !receiver.isRunning():
		e.queue = nil
	case e.owner.canReach(receiver) && e.network.CanDeliver(e.owner.node.Name, receiver.node.Name, next.byteCount):
		e.queue = e.queue[1:]
		if len(e.queue) > 0 {
			e.scheduleDelivery()
		}
		e.remote.traffic.Received += uint64(next.byteCount)
		next.deliver()
	case e.owner.Now() > next.arrivalTime+connectionTimeout:
		e.owner.schedule(0, e.close)
		receiver.schedule(0, e.remote.close)
	default:
		e.owner.After(retransmitInterval, e.deliverPacket)
	}
}

func (e *endpoint) sendReset() {
	if !e.remote.isClosed {
		e.queuePacket(0, e.remote.close)
	}
}

func (e *endpoint) addCloseHandler(handle func()) { e.closeHandlers = append(e.closeHandlers, handle) }

func (e *endpoint) close() {
	if e.isClosed {
		return
	}
	e.isClosed = true
	e.sendReset()
	for _, handle := range e.closeHandlers {
		handle()
	}
	e.closeHandlers = nil
}
