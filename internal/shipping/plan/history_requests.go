package plan

import (
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// silentLinkTimeout is the longest time for which a link that receives nothing stays in a View.
	silentLinkTimeout = linkTimeout + LivenessInterval + ReportTimeout
	// maxHistoryRequests bounds the memory for the histories that clients name. It is twice the points of the largest token.
	maxHistoryRequests = 1 << 15
)

// HistoryRequests has the time at which a client first named each unknown history. The zero value is ready for concurrent use.
type HistoryRequests struct {
	mutex      sync.Mutex
	firstTimes map[historyRequest]time.Time
}

type historyRequest struct {
	origin  string
	history api.HistoryID
}

// RecordRequest reports whether every link that is in the View now has received something since the first request for history of origin.
func (h *HistoryRequests) RecordRequest(now time.Time, origin string, history api.HistoryID) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	request := historyRequest{origin, history}
	if firstTime, found := h.firstTimes[request]; found {
		return now.Sub(firstTime) > silentLinkTimeout
	}
	if h.firstTimes == nil {
		h.firstTimes = map[historyRequest]time.Time{}
	}
	// One arbitrary entry is evicted, so the other requests keep their waiting time.
	for evicted := range h.firstTimes {
		if len(h.firstTimes) < maxHistoryRequests {
			break
		}
		delete(h.firstTimes, evicted)
	}
	h.firstTimes[historyRequest{strings.Clone(origin), history}] = now
	return false
}
