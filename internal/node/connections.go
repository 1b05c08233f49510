package node

import (
	"net/http"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/budget"
)

// connectionsPerCore bounds the runnable handlers that a consensus message can wait behind.
const connectionsPerCore = 2048

// selectConnectionLimit returns the limit of each of the two client ports. It leaves
// a third of the file descriptors to the store and the peers.
func selectConnectionLimit() int {
	limit := connectionsPerCore * runtime.GOMAXPROCS(0)
	if descriptors := new(unix.Rlimit); unix.Getrlimit(unix.RLIMIT_NOFILE, descriptors) == nil {
		return int(min(uint64(limit), descriptors.Cur/3))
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
