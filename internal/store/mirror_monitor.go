package store

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// eventsPerWakeup estimates how many event headers can be scanned for the cost of waking one reader.
const eventsPerWakeup = 64

// runMirrorMonitors passes each change of a history to its historyMonitor.
func (s *Store) runMirrorMonitors(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	var monitors []*historyMonitor
	var visited *machine.View
	return s.originsChanged.WaitUntil(ctx, func() bool {
		if s.needsMirrorChecks.Swap(false) {
			visited = nil
		}
		view := s.machine.View()
		view.VisitChangedHistories(visited, func(index int, _, history *machine.History) {
			if index == len(monitors) {
				monitors = append(monitors, &historyMonitor{store: s, index: index, updateDue: make(chan struct{}, 1)})
			}
			monitors[index].handleChange(ctx, &tasks, history)
		})
		visited = view
		return false
	})
}

// requestMirrorChecks updates every historyMonitor, although no history may have changed.
func (s *Store) requestMirrorChecks() {
	s.needsMirrorChecks.Store(true)
	s.originsChanged.Broadcast()
}

// historyMonitor wakes the readers of one history as events become readable. It also fetches an
// archive, which has no other writer. It has a goroutine only while it waits for events or reads them.
type historyMonitor struct {
	store *Store
	// index is the history's index in View.Histories.
	index     int
	updateDue chan struct{}
	// mutex guards isRunning. The fields after that belong to the goroutine, or without one to handleChange.
	mutex     sync.Mutex
	isRunning bool
	// log and notified say up to where readers have been woken.
	log      *indexedlog.Log
	notified api.Position
	// notifiedWatermark is the last one for which the readers of a node with a full disk were woken.
	notifiedWatermark api.Position
}

// handleChange is for one caller at a time. It does not wait for a peer.
func (h *historyMonitor) handleChange(ctx context.Context, tasks *sync.WaitGroup, history *machine.History) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.isRunning {
		notify.Signal(h.updateDue)
		return
	}
	if h.log != nil && !history.IsArchive() && h.store.watchers.countSelectiveWatches(history.Realm) == 0 {
		if log, result, err := h.store.machine.CheckHistory(history); err == nil && result.CaughtUp {
			h.wakeReaders(history.Realm, log, result.Readable, false)
			return
		}
	}
	h.isRunning = true
	tasks.Go(func() { h.run(ctx) })
}

// run returns once all events up to the watermark are readable.
func (h *historyMonitor) run(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; {
		logChanged, err := h.update(ctx)
		if err != nil {
			if !hasFailed && ctx.Err() == nil {
				slog.Warn("cannot verify a mirror; retrying", "error", err)
			}
			hasFailed = true
			h.store.ObserveWriteError(err)
			h.store.requestRepair()
			_ = notify.Sleep(ctx, retryInterval)
			continue
		}
		hasFailed = false
		if logChanged == nil && h.stopUnlessDue() {
			return
		}
		select {
		case <-h.updateDue:
		case <-logChanged:
		case <-time.After(retryInterval):
		case <-ctx.Done():
		}
	}
}

func (h *historyMonitor) stopUnlessDue() (isStopped bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.isRunning = len(h.updateDue) > 0
	return !h.isRunning
}

// update returns a channel for the next change of the log, or nil if the log is whole.
func (h *historyMonitor) update(ctx context.Context) (logChanged <-chan struct{}, err error) {
	histories := h.store.machine.View().Histories()
	if h.index >= len(histories) {
		return nil, nil
	}
	history := histories[h.index]
	if watermark := history.Watermark.Position; watermark != h.notifiedWatermark && h.store.DiskFull() {
		h.notifiedWatermark = watermark
		h.store.watchers.notifyRealm(history.Realm)
	}
	if history.IsArchive() {
		if err := h.store.machine.FillArchive(ctx, history); err != nil {
			return nil, err
		}
	}
	log, result, err := h.store.machine.CheckHistory(history)
	if err == nil && !result.CaughtUp {
		logChanged = log.Changed()
		_, result, err = h.store.machine.CheckHistory(history)
	}
	if err != nil {
		return nil, err
	}
	h.wakeReaders(history.Realm, log, result.Readable, true)
	return logChanged, nil
}

// wakeReaders wakes all readers of realm, unless mayRead allows it to find the streams of the new events.
func (h *historyMonitor) wakeReaders(realm string, log *indexedlog.Log, readable api.Position, mayRead bool) {
	if log != h.log || readable < h.notified {
		h.log = log
		h.notified = 0
	}
	if readable == h.notified {
		return
	}
	if !mayRead || !h.notifyStreams(realm, readable) {
		h.store.watchers.notifyRealm(realm)
	}
	h.notified = readable
	h.store.dataArrived.Broadcast()
}

// notifyStreams wakes the readers of the streams of the new events up to last.
// It returns false if waking all readers of the realm is cheaper, or necessary.
func (h *historyMonitor) notifyStreams(realm string, last api.Position) bool {
	watchers := &h.store.watchers
	if last-h.notified > eventsPerWakeup*api.Position(watchers.countSelectiveWatches(realm)) {
		return false
	}
	for position := h.notified + 1; position <= last; {
		block, err := h.log.ReadBlock(position, eventlog.Headers)
		if err != nil {
			return false
		}
		offset, count := int(position-block.First()), int(min(last, block.Last())-position)+1
		watchers.notifyHeaders(count, func(index int) string { return block.Stream(offset + index) }, func(index int) string { return block.Type(offset + index) })
		position += api.Position(count)
	}
	return true
}
