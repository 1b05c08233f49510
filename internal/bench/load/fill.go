package load

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// Bounds of what Fill has in flight.
const (
	fillWindowEvents = 16_384
	fillWindowBytes  = 16 << 20
)

// historyEventInterval separates the measurement times of a history, as at a site's peak rate of 750 events/s.
const historyEventInterval = time.Second / 750

// History describes the events that Fill appends.
type History struct {
	EventCount int64 `json:"events"`
	// BatchEvents is the count of events per append.
	BatchEvents int `json:"batch_events"`
	// CoversStreams gives each stream one of the first events, so that all streams exist.
	CoversStreams bool `json:"-"`
}

// Fill appends history as fast as possible, in unconditional multi-stream
// appends. No conditional append of w may be in progress.
func (w *Writer) Fill(ctx context.Context, history History) error {
	payloadBytes := w.workload.estimatePayloadBytes()
	batchEvents := int64(min(history.BatchEvents, api.MaxAppendBytes/2/payloadBytes))
	windowEvents := int64(min(fillWindowEvents, fillWindowBytes/payloadBytes))
	firstMeasuredAt := time.Now().Add(-time.Duration(history.EventCount) * historyEventInterval)
	sequenceName := fmt.Sprint(w.Ledger.namePrefix, w.sessionCount.Add(1))
	var claimedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	sessionCount := max(min(windowEvents, history.EventCount)/batchEvents, 2)
	if w.workload.Corpus != nil {
		// Concurrent appends would change the order of the rows.
		sessionCount = 1
	}
	for range sessionCount {
		session := w.newSession()
		group.Go(func() error {
			partIndexes := map[int]int{}
			for {
				first := claimedCount.Add(batchEvents) - batchEvents
				if first >= history.EventCount {
					return nil
				}
				// The content of a batch does not depend on which session claims it.
				session.selectSequence(xxh3.HashStringSeed(sequenceName, uint64(first)))
				session.resetRequest()
				clear(partIndexes)
				for number := first; number < min(first+batchEvents, history.EventCount); number++ {
					streamIndex := session.selectNextEvent()
					if history.CoversStreams && number < int64(session.StreamCount) {
						streamIndex = int(number)
					}
					session.addBatchEvent(partIndexes, streamIndex, firstMeasuredAt.Add(time.Duration(number)*historyEventInterval))
				}
				if _, err := session.sendRequest(ctx, true); err != nil {
					return err
				}
			}
		})
	}
	return group.Wait()
}

// addBatchEvent adds an event to the request. The map partIndexes has the request's parts by stream index.
func (s *session) addBatchEvent(partIndexes map[int]int, streamIndex int, measuredAt time.Time) {
	partIndex, found := partIndexes[streamIndex]
	if !found {
		partIndex = s.addStream(streamIndex, api.AnyVersion)
		partIndexes[streamIndex] = partIndex
	}
	s.addEvent(partIndex, measuredAt)
}
