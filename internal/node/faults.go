package node

import (
	"encoding/json"
	"net/http"
	"net/http/pprof"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// environment is a node's disk and wall clock, into which faults can be injected.
type environment struct {
	disk        vfs.OS
	clockOffset atomic.Int64
}

func (e *environment) now() time.Time {
	if offset := e.clockOffset.Load(); offset != 0 {
		// Like a real clock step, the offset leaves the monotonic clock alone.
		return time.Now().Round(0).Add(time.Duration(offset))
	}
	return time.Now()
}

// addDebugRoutes adds the fault injection and profiling handlers.
func (e *environment) addDebugRoutes(routes map[string]http.Handler) {
	routes["PUT /debug/disk"] = newDurationHandler("sync_delay_ms", e.disk.SetSyncDelay)
	routes["PUT /debug/clock"] = newDurationHandler("offset_ms", func(offset time.Duration) { e.clockOffset.Store(int64(offset)) })
	routes["GET /debug/pprof/"] = http.HandlerFunc(pprof.Index)
	routes["GET /debug/pprof/profile"] = http.HandlerFunc(pprof.Profile)
	routes["GET /debug/pprof/trace"] = http.HandlerFunc(pprof.Trace)
}

// newDurationHandler passes the milliseconds in the JSON field key to setDuration.
func newDurationHandler(key string, setDuration func(time.Duration)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		var body map[string]float64
		if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 1<<10)).Decode(&body); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		setDuration(time.Duration(body[key] * float64(time.Millisecond)))
	}
}
