package node

import (
	"math"
	"net"
	"net/http"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/transport"
)

// connectionsPerCore bounds the runnable handlers that a consensus message can wait behind.
const connectionsPerCore = 2048

// selectConnectionLimit returns the limit of each client port. Those that are open share two thirds
// of the file descriptors equally, which leaves a third to the store and the peers.
func (l listeners) selectConnectionLimit() int {
	var portCount uint64
	for _, listener := range []net.Listener{l.http, l.grpc, l.mqtt, l.kafka} {
		if listener != nil {
			portCount++
		}
	}
	return min(connectionsPerCore*runtime.GOMAXPROCS(0), 2*limitToDescriptors(math.MaxInt32/2, 3*portCount))
}

// selectHandshakeLimit returns the limit of unauthenticated connections of the peer port and of the link port.
func selectHandshakeLimit() int { return limitToDescriptors(transport.DefaultMaxHandshakes, 16) }

// limitToDescriptors lowers limit to 1/divisor of the open file limit.
func limitToDescriptors(limit int, divisor uint64) int {
	if descriptors := new(unix.Rlimit); unix.Getrlimit(unix.RLIMIT_NOFILE, descriptors) == nil {
		return int(min(uint64(limit), descriptors.Cur/divisor))
	}
	return limit
}

// limitKeepAlives closes a connection after its answer while listener is nearly
// full, so that idle connections cannot keep new clients out.
func limitKeepAlives(listener *budget.Listener, handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if listener.IsNearlyFull() {
			writer.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(writer, request)
	})
}
