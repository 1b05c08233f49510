package mirroring

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// relocationInterval separates the searches for segments to take over, and deletionInterval those for copies to delete.
const (
	relocationInterval = 250 * time.Millisecond
	deletionInterval   = 2 * time.Second
	// relocationTimePerOrigin extends relocationInterval, because a search visits every origin.
	relocationTimePerOrigin = 2 * time.Millisecond
)

// relocateSegments takes over segments from other nodes, and deletes those that others have taken over.
func (s *Set) relocateSegments(ctx context.Context) {
	relocator, warning := &replica.Relocator{Machine: s.store.Machine()}, rate.Sometimes{Interval: time.Minute}
	relocator.MeasureSpareBytes = s.store.MeasureSpareBytes
	deletion := rate.Sometimes{Interval: deletionInterval}
	for ctx.Err() == nil && s.config.ViewChanged.WaitUntil(ctx, s.hasPlacedMirrors) == nil {
		s.forgetRemovedNodes(ctx)
		for _, name := range replica.ListNeededDrainingNodes(s.config.LoadView(), s.store.View(), new(s.store.Consensus().Status())) {
			s.endDraining(ctx, name)
		}
		relocation, hasWorked, err := relocator.CopyNextFile(time.Now(), s.config.LoadView(), new(s.store.Consensus().Status()))
		if relocation != nil {
			moved := relocation.Previous
			slog.Info("taking over a segment", "log", relocation.LogName, "first", moved.After.Position+1, "last", moved.End.Position, "previous_nodes", moved.Nodes, "nodes", relocation.Nodes)
			err = s.store.CommitRelocation(ctx, *relocation)
		}
		if err != nil && ctx.Err() == nil {
			warning.Do(func() { slog.Warn("cannot take over a segment; retrying", "error", err) })
		}
		if !hasWorked {
			deletion.Do(func() { s.deleteSurplus(ctx) })
		}
		if !hasWorked || err != nil {
			_ = notify.Sleep(ctx, max(relocationInterval, relocationTimePerOrigin*time.Duration(len(s.config.LoadView().Local.Mirrors))))
		}
	}
}

func (s *Set) deleteSurplus(ctx context.Context) {
	if !s.store.Machine().HasSurplus() || s.store.CommitDeletionFence(ctx) != nil {
		return
	}
	if _, err := s.store.Machine().DeleteSurplus(); err != nil {
		slog.Debug("a surplus copy was not deleted", "error", err)
	}
}

func (s *Set) hasPlacedMirrors() bool {
	return slices.ContainsFunc(s.store.View().Histories(), func(history *machine.History) bool { return history.Placement.IsPlaced() })
}

// drainMember moves all segments off the member name. That continues if it
// outlasts voterChangeTimeout, for as long as the other members can take them.
func (s *Set) drainMember(ctx context.Context, name string) error {
	if !s.hasPlacedMirrors() || !s.isMember(name) {
		return nil
	}
	if err := s.store.CommitDraining(ctx, name, true); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, voterChangeTimeout)
	defer cancel()
	isDraining := func() bool { return slices.Contains(s.store.View().DrainingNodes(), name) }
	if s.config.ViewChanged.WaitUntil(ctx, func() bool { return s.store.View().CountSegments(name) == 0 || !isDraining() }) != nil {
		return api.Errorf(api.CodeFailedPrecondition, "member %q was not removed yet: other nodes are still copying %d of its segments, or lack the disk space for them; repeat the request later",
			name, s.store.View().CountSegments(name))
	}
	if s.store.View().CountSegments(name) > 0 {
		return api.Errorf(api.CodeFailedPrecondition, "member %q was not removed: %d other members must be running to take its segments; check `realmlog status`", name, placement.CopyCount)
	}
	return nil
}

func (s *Set) isMember(name string) bool {
	return slices.ContainsFunc(s.store.Consensus().Status().Members, func(member api.Member) bool { return member.Name == name })
}

// endDraining may fail. A member then only gets no segments, and forgetRemovedNodes repeats it for any other node.
func (s *Set) endDraining(ctx context.Context, name string) {
	if slices.Contains(s.store.View().DrainingNodes(), name) {
		_ = s.store.CommitDraining(ctx, name, false)
	}
}

// forgetRemovedNodes ends the draining of former members, whose names may be used again.
func (s *Set) forgetRemovedNodes(ctx context.Context) {
	for _, name := range s.store.View().DrainingNodes() {
		if !s.isMember(name) && s.config.LoadView().Local.HasQuorum {
			s.endDraining(ctx, name)
		}
	}
}
