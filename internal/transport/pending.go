package transport

import (
	"net"
	"slices"
	"sync"
)

// DefaultMaxHandshakes is the default of Endpoint.MaxHandshakes.
const DefaultMaxHandshakes = 1024

// pendingHandshakes has the accepted connections that have not proven an identity yet.
type pendingHandshakes struct {
	mutex sync.Mutex
	// byHost has the connections of each remote IP address, oldest first.
	byHost map[string][]net.Conn
	count  int
}

// addSocket keeps at most maxCount connections by closing the oldest of the host that has the most. A refusal
// of the newest would let idle connections lock out real nodes. Call remove once the handshake has ended.
func (p *pendingHandshakes) addSocket(stream net.Conn, maxCount int) (remove func()) {
	host, _, _ := net.SplitHostPort(stream.RemoteAddr().String())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.count >= maxCount {
		busiest := host
		for candidate, streams := range p.byHost {
			if len(streams) > len(p.byHost[busiest]) {
				busiest = candidate
			}
		}
		oldest := p.byHost[busiest][0]
		p.removeSocket(busiest, oldest)
		_ = oldest.Close()
	}
	p.byHost[host] = append(p.byHost[host], stream)
	p.count++
	return func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.removeSocket(host, stream)
	}
}

// removeSocket requires the mutex.
func (p *pendingHandshakes) removeSocket(host string, stream net.Conn) {
	if index := slices.Index(p.byHost[host], stream); index >= 0 {
		p.byHost[host] = slices.Delete(p.byHost[host], index, index+1)
		p.count--
	}
	if len(p.byHost[host]) == 0 {
		delete(p.byHost, host)
	}
}
