package store

import (
	"context"
	"log/slog"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// eventsPerWakeup estimates how many event headers can be scanned for the cost of waking one reader.
const eventsPerWakeup = 64

// DeclareOrigin makes reads of origin empty instead of unknown before its first watermark.
func (s *Store) DeclareOrigin(origin string) { s.machine.DeclareOrigin(origin) }

// Origins returns the state of each mirrored realm.
func (s *Store) Origins() []Origin { return s.machine.View().Origins() }

// Origin returns the state of the mirror of realm, and whether any command has named it.
func (s *Store) Origin(realm string) (Origin, bool) { return s.machine.View().Origin(realm) }

// OriginsChanged returns a channel that is closed at the next change of an Origin.
func (s *Store) OriginsChanged() <-chan struct{} { return s.originsChanged.Changed() }

// Lineage returns the lineage of the readable prefix of realm, own or mirrored.
func (s *Store) Lineage(realm string) (Lineage, error) { return s.machine.View().Lineage(realm) }

// MirrorLog is Machine.MirrorLog.
func (s *Store) MirrorLog(origin string) (*indexedlog.Log, error) { return s.machine.MirrorLog(origin) }

// ReconcileMirror is Machine.ReconcileMirror.
func (s *Store) ReconcileMirror(origin string) (*indexedlog.Log, Origin, error) {
	return s.machine.ReconcileMirror(origin)
}

// CheckMirror is Machine.CheckMirror.
func (s *Store) CheckMirror(origin string) MirrorCheck { return s.machine.CheckMirror(origin) }

// DiscardUnverified is Machine.DiscardUnverified.
func (s *Store) DiscardUnverified(origin string) error { return s.machine.DiscardUnverified(origin) }

// ReadablePosition is Machine.ReadablePosition.
func (s *Store) ReadablePosition(realm string) api.Position { return s.machine.ReadablePosition(realm) }

// CommitWatermarks commits watermarks and returns once this node has applied
// them. One whose conditions do not hold is skipped without an error.
func (s *Store) CommitWatermarks(ctx context.Context, watermarks []Watermark) error {
	command, err := s.machine.View().PlanWatermarks(watermarks)
	if err != nil {
		return s.convertError(ctx, err)
	}
	return s.commit(ctx, command)
}

// Source returns the readable prefix of realm, own or mirrored, for transfer to
// another realm. It stops growing when a fork of realm is resolved.
func (s *Store) Source(realm string) (transfer.Source, error) {
	if realm == s.config.Realm {
		return transfer.Source{Log: s.OwnLog().EventLog()}, nil
	}
	initial, _ := s.machine.View().Origin(realm)
	log, err := s.MirrorLog(realm)
	if err != nil {
		return transfer.Source{}, err
	}
	// The watch is never removed. There is one per mirror, however many sources share it.
	watch := s.watchers.add(watchKey{name: realm + "/", isPrefix: true})
	return transfer.Source{Log: log.EventLog(), Limit: func() (position api.Position, changed <-chan struct{}) {
		changed = watch.Changed()
		view := s.machine.View()
		if current, _ := view.Origin(realm); current.Number == initial.Number {
			position, _ = view.ReadablePosition(realm)
		}
		return position, changed
	}}, nil
}

// runMirrorMonitors runs a historyMonitor for each history.
func (s *Store) runMirrorMonitors(ctx context.Context) error {
	var monitors sync.WaitGroup
	defer monitors.Wait()
	monitorCount := 0
	return s.originsChanged.WaitUntil(ctx, func() bool {
		for ; monitorCount < len(s.machine.View().Histories()); monitorCount++ {
			monitor := &historyMonitor{store: s, index: monitorCount}
			monitors.Go(func() { monitor.run(ctx) })
		}
		return false
	})
}

// historyMonitor wakes the readers of one history as events become readable.
// It also fetches an archive, which has no other writer.
type historyMonitor struct {
	store *Store
	// index is the history's index in View.Histories.
	index int
	// log and notified say up to where readers have been woken.
	log      *indexedlog.Log
	notified api.Position
	// notifiedWatermark is the last one for which the readers of a node with a full disk were woken.
	notifiedWatermark api.Position
}

func (h *historyMonitor) run(ctx context.Context) {
	for hasFailed := false; ctx.Err() == nil; {
		originsChanged := h.store.originsChanged.Changed()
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
		select {
		case <-originsChanged:
		case <-logChanged:
		case <-ctx.Done():
		}
	}
}

// update returns a channel for the next change of the log, or nil if the log is whole.
func (h *historyMonitor) update(ctx context.Context) (logChanged <-chan struct{}, err error) {
	histories := h.store.machine.View().Histories()
	if h.index >= len(histories) {
		return nil, nil
	}
	history := &histories[h.index]
	if watermark := history.Watermark.Position; watermark != h.notifiedWatermark && h.store.DiskFull() {
		h.notifiedWatermark = watermark
		h.store.watchers.notifyPrefix(history.Realm + "/")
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
	if log != h.log || result.Readable < h.notified {
		h.log, h.notified = log, 0
	}
	if result.Readable > h.notified {
		if !h.notifyStreams(history.Realm, result.Readable) {
			h.store.watchers.notifyPrefix(history.Realm + "/")
		}
		h.notified = result.Readable
		h.store.dataArrived.Broadcast()
	}
	return logChanged, nil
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
