package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/store/discarded"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// discardCheckInterval is the shortest pause between two comparisons of the discarded appends with the log.
const discardCheckInterval = time.Second

// keepDropped preserves what is about to leave the WAL. A failure must not stop a node after an ordinary change of leader.
func (s *Store) keepDropped(dropped wire.Dropped) {
	var err error
	if dropped.HasUnreadable {
		err = s.discarded.WriteSet(discarded.NewSet(discarded.KindUnreadable), decodeAppendCommands(nil))
	}
	appends := decodeAppendCommands(dropped.Commands)
	if count, _ := discarded.CountAppends(appends); count > 0 {
		err = errors.Join(err, s.discarded.WriteSet(discarded.NewSet(discarded.KindUncommitted), appends))
	}
	if err != nil {
		slog.Error("cannot keep a copy of overwritten Raft entries", "error", err)
	}
}

func decodeAppendCommands(commands [][]byte) discarded.Appends {
	return func(yield func([]api.StreamAppend, error) bool) {
		for _, command := range commands {
			if parts := machine.DecodeAppendCommand(command); parts != nil && !yield(parts, nil) {
				return
			}
		}
	}
}

// keepTruncated preserves the events of the own log after the position after, unless an unfinished restore has left them.
// If readers may have seen some of them, the node must restart instead.
func (s *Store) keepTruncated(after api.Position) error {
	if applied := s.machine.View().Position(); after < applied {
		return fmt.Errorf("%w: the leader's snapshot lacks events up to position %d", ErrDiverged, applied)
	}
	if s.isStaged() || s.wasStaged.Load() {
		return nil
	}
	return s.discarded.WriteSet(discarded.NewSet(discarded.KindCommitted), discarded.ReadLog(s.OwnLog().EventLog(), after))
}

// DiscardedAppends returns the count of appends that this node had committed, but the realm's log lacks.
func (s *Store) DiscardedAppends() uint64 { return s.discardedAppends.Load() }

// runDiscardMonitor maintains DiscardedAppends.
func (s *Store) runDiscardMonitor(ctx context.Context) error {
	// A set of uncommitted appends is compared once, after their proposers have had the time to repeat them.
	passCounts := map[discarded.Set]int{}
	var comparisons passCosts
	for pause := time.Duration(0); notify.Sleep(ctx, pause) == nil; {
		start := time.Now()
		if err := errors.Join(s.extractQuarantinedAppends(), s.countDiscarded(passCounts)); err != nil {
			slog.Warn("cannot compare the discarded appends with the log", "error", err)
		}
		pause = max(discardCheckInterval, min(scrubPauseFactor*comparisons.recordPass(time.Since(start)), s.config.ScrubInterval))
	}
	return nil
}

func (s *Store) countDiscarded(passCounts map[discarded.Set]int) error {
	sets, err := s.discarded.ListSets()
	if err != nil {
		return err
	}
	var total uint64
	for _, set := range slices.Backward(sets) {
		switch set.Kind() {
		case discarded.KindCommitted:
			count, pruneErr := s.pruneSet(set)
			total, err = total+count, errors.Join(err, pruneErr)
		case discarded.KindUnreadable:
			total++
		case discarded.KindUncommitted:
			// It may be the only copy of an acknowledged append, so only an operator deletes what the log lacks.
			passCounts[set]++
			if passCounts[set] == int(probeTimeout/discardCheckInterval) {
				_, pruneErr := s.pruneSet(set)
				err = errors.Join(err, pruneErr)
			}
		}
	}
	if total > s.discardedAppends.Load() {
		slog.Error("appends that may have been acknowledged are not in the realm's log; run `realmlog discarded list` on this node", "count", total)
	}
	s.discardedAppends.Store(total)
	return err
}

// pruneSet removes from set the appends that the log has, and returns the count of the others. An unreadable set counts as at least one.
func (s *Store) pruneSet(set discarded.Set) (uint64, error) {
	appends := s.discarded.ReadSet(set)
	count, err := discarded.CountAppends(appends)
	if err != nil {
		return count + 1, err
	}
	if !s.isLogCommitted() {
		return count, nil
	}
	missing := discarded.FilterMissing(appends, s.OwnLog())
	switch missingCount, err := discarded.CountAppends(missing); {
	case err != nil:
		return count, err
	case missingCount == 0:
		return 0, s.discarded.DeleteSet(set)
	case missingCount < count:
		return missingCount, s.discarded.WriteSet(set, missing)
	}
	return count, nil
}

// isLogCommitted reports whether the own log has no event that a truncation may remove.
func (s *Store) isLogCommitted() bool {
	end := s.OwnLog().End()
	ctx, cancel := context.WithTimeout(s.lifetime, discardCheckInterval)
	defer cancel()
	return s.consensus.ReadBarrier(ctx) == nil && s.machine.View().Position() >= end
}
