package bench

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/log/history"
)

const (
	// Sites receive ownStreamPrefix, so each has events that the promotion loses.
	ownStreamPrefix   = "hq/promotion/"
	markerStream      = ownStreamPrefix + "marker"
	ownStream         = ownStreamPrefix + "load"
	ownAppendInterval = 20 * time.Millisecond
)

func newOwnAppend(stream, id string) api.StreamAppend {
	return api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: id, Type: "Written", Data: []byte("{}")}}}
}

// ownWriter appends at headquarters, one event at a time. The ID of an event is its index in acknowledgedAt.
type ownWriter struct {
	store          api.Store
	acknowledgedAt []time.Time
	lastHistory    atomic.Uint64
}

// run repeats each append until it is acknowledged.
func (w *ownWriter) run(ctx context.Context) error {
	for notify.Sleep(ctx, ownAppendInterval) == nil {
		results, err := w.store.Append(ctx, newOwnAppend(ownStream, strconv.Itoa(len(w.acknowledgedAt))))
		if err == nil {
			w.acknowledgedAt = append(w.acknowledgedAt, time.Now())
			w.lastHistory.Store(uint64(results[0].History))
		} else if !api.IsTransient(err) && api.CodeOf(err) != api.CodeOutcomeUnknown {
			return err
		}
	}
	return nil
}

func (w *ownWriter) waitForHistory(ctx context.Context, incarnationID string) error {
	return fleet.Poll(ctx, func() error {
		if api.HistoryID(w.lastHistory.Load()) != history.DeriveID(incarnationID) {
			return errors.New("no append has been acknowledged in the new history")
		}
		return nil
	})
}

// summarize compares the acknowledgements with the stream at promoted. It requires that run has returned.
func (w *ownWriter) summarize(ctx context.Context, promoted api.Store, result *PromotionResult) error {
	isStored := map[string]bool{}
	for stored, err := range api.ReplayEvents(ctx, promoted, api.ReadEventsRequest{Realm: fleet.HQ, Filter: api.Filter{StreamPrefix: ownStream}}) {
		if err != nil {
			return err
		}
		isStored[stored.ID] = true
	}
	var lostTimes []time.Time
	for index, acknowledgedAt := range w.acknowledgedAt {
		result.AppendPauseSeconds = max(result.AppendPauseSeconds, convertToSeconds(acknowledgedAt.Sub(w.acknowledgedAt[max(index-1, 0)])))
		if !isStored[strconv.Itoa(index)] {
			lostTimes = append(lostTimes, acknowledgedAt)
		}
	}
	if result.LostOwnEvents = len(lostTimes); len(lostTimes) > 0 {
		result.LostOwnSeconds = convertToSeconds(lostTimes[len(lostTimes)-1].Sub(lostTimes[0]) + ownAppendInterval)
	}
	return nil
}
