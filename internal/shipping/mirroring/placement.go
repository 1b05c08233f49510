package mirroring

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Each change reads a block from a peer, so a long list is divided into concurrent commits.
const (
	minChangesPerCommit  = 4
	maxConcurrentCommits = 16
)

// proposeCopysets commits, on the leader, the nodes of new segments.
func (s *Set) proposeCopysets(ctx context.Context) {
	placer := &replica.Placer{Policy: s.config.Policy, MinPlacedEvents: s.config.MinPlacedEvents}
	proposeBatches(ctx, s.config.ViewChanged, func() []machine.CopysetChange {
		return placer.ChooseChanges(time.Now(), s.config.LoadView(), s.store.View(), new(s.store.Consensus().Status()))
	}, s.commitCopysetChanges)
}

func (s *Set) commitCopysetChanges(ctx context.Context, changes []machine.CopysetChange) error {
	var commits errgroup.Group
	for chunk := range slices.Chunk(changes, max(minChangesPerCommit, len(changes)/maxConcurrentCommits+1)) {
		commits.Go(func() error { return s.store.CommitCopysetChanges(ctx, chunk) })
	}
	err := commits.Wait()
	for _, change := range changes {
		if current := replica.ReadOrigin(s.store, change.Origin).Placement; current.Epoch > change.Epoch {
			slog.Info("a mirror continues on other nodes", "origin", change.Origin, "after", current.Target().After.Position, "nodes", current.Target().Nodes)
		}
	}
	return err
}
