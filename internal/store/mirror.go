package store

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// DeclareOrigin makes reads of origin empty instead of unknown before its first watermark.
func (s *Store) DeclareOrigin(origin string) { s.machine.DeclareOrigin(origin) }

// Origins returns the state of each mirrored realm.
func (s *Store) Origins() []Origin { return s.machine.View().Origins() }

// Origin returns the state of the mirror of realm, and whether any command has named it.
func (s *Store) Origin(realm string) (Origin, bool) { return s.machine.View().Origin(realm) }

// ListAbandonedRanges returns the events that resolved forks have removed from all origins.
func (s *Store) ListAbandonedRanges() []api.LostRange { return s.machine.View().ListLostRanges() }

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
