package plan

import (
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
)

const (
	// silentLinkTimeout is the longest time for which a link that receives nothing stays in a View.
	silentLinkTimeout = linkTimeout + LivenessInterval + ReportTimeout
	// maxHistoryRequests bounds the memory for the histories that clients name.
	maxHistoryRequests = 1024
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
	if h.firstTimes == nil || len(h.firstTimes) >= maxHistoryRequests {
		h.firstTimes = map[historyRequest]time.Time{}
	}
	h.firstTimes[request] = now
	return false
}
