package transport

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
)

// DefaultMaxHandshakes is the default of Endpoint.MaxHandshakes.
const DefaultMaxHandshakes = 1024

const (
	// One host's share is 1/hostShareDivisor of the limit, which by default covers all nodes of a site behind one NAT.
	hostShareDivisor = 32
	// protectedHandshakeAge covers three round trips over a satellite link.
	protectedHandshakeAge = 2 * time.Second
	// admissionInterval separates the checks for a free slot, while further connections wait in the listener's queue.
	admissionInterval = 10 * time.Millisecond
)

type pendingSocket struct {
	stream     net.Conn
	acceptedAt time.Time
}

// pendingHandshakes has the accepted connections that have not proven an identity yet.
type pendingHandshakes struct {
	mutex sync.Mutex
	// byHost has the connections of each remote IP address, oldest first.
	byHost map[string][]pendingSocket
	count  int
}

// addSocket keeps at most maxCount connections, and waits while findVictim selects none. Call remove once the handshake has ended.
func (p *pendingHandshakes) addSocket(ctx context.Context, stream net.Conn, maxCount int) (remove func()) {
	host, _, _ := net.SplitHostPort(stream.RemoteAddr().String())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.count >= maxCount && ctx.Err() == nil {
		if victimHost, found := p.findVictim(maxCount); found {
			oldest := p.byHost[victimHost][0].stream
			p.removeSocket(victimHost, oldest)
			_ = oldest.Close()
			continue
		}
		p.mutex.Unlock()
		_ = notify.Sleep(ctx, admissionInterval)
		p.mutex.Lock()
	}
	p.byHost[host] = append(p.byHost[host], pendingSocket{stream: stream, acceptedAt: time.Now()})
	p.count++
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeSocket(host, stream)
	}
}

// findVictim returns the host whose oldest connection gives way to a new one. A refusal of the newest would let idle
// connections lock out real nodes. But when thousands of sites dial at once, closing young handshakes would let none finish.
// So they are closed only at a host that has more than its share. It requires the mutex.
func (p *pendingHandshakes) findVictim(maxCount int) (host string, found bool) {
	var busiest, oldest string
	for candidate, sockets := range p.byHost {
		if len(sockets) > len(p.byHost[busiest]) {
			busiest = candidate
		}
		if len(p.byHost[oldest]) == 0 || sockets[0].acceptedAt.Before(p.byHost[oldest][0].acceptedAt) {
			oldest = candidate
		}
	}
	if len(p.byHost[busiest]) > maxCount/hostShareDivisor {
		return busiest, true
	}
	return oldest, time.Since(p.byHost[oldest][0].acceptedAt) >= protectedHandshakeAge
}

// removeSocket requires the mutex.
func (p *pendingHandshakes) removeSocket(host string, stream net.Conn) {
	if index := slices.IndexFunc(p.byHost[host], func(socket pendingSocket) bool { return socket.stream == stream }); index >= 0 {
		p.byHost[host] = slices.Delete(p.byHost[host], index, index+1)
		p.count--
	}
	if len(p.byHost[host]) == 0 {
		delete(p.byHost, host)
	}
}
