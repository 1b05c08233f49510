package mirroring

import (
	"context"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// proposeCopysets commits, on the leader, the nodes of new segments.
func (s *Set) proposeCopysets(ctx context.Context) {
	placer := &replica.Placer{Policy: s.config.Policy, MinPlacedEvents: s.config.MinPlacedEvents}
	proposeBatches(ctx, s.config.ViewChanged, func() []machine.CopysetChange {
		return placer.ChooseChanges(time.Now(), s.config.LoadView(), s.store.View(), new(s.store.Consensus().Status()))
	}, s.commitCopysetChanges)
}

func (s *Set) commitCopysetChanges(ctx context.Context, changes []machine.CopysetChange) error {
	err := s.store.CommitCopysetChanges(ctx, changes)
	for _, change := range changes {
		if current := replica.ReadOrigin(s.store, change.Origin).Placement; current.Epoch > change.Epoch {
			slog.Info("a mirror continues on other nodes", "origin", change.Origin, "after", current.Target().After.Position, "nodes", current.Target().Nodes)
		}
	}
	return err
}
