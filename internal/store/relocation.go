package store

import (
	"context"

	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// CommitRelocation commits relocation and returns once this node has applied it.
func (s *Store) CommitRelocation(ctx context.Context, relocation machine.Relocation) error {
	return s.commit(ctx, relocation.Encode())
}

// CommitDraining commits whether node must give up its segments.
func (s *Store) CommitDraining(ctx context.Context, node string, isDraining bool) error {
	return s.commit(ctx, machine.EncodeDraining(node, isDraining))
}

// CommitDeletionFence commits machine.EncodeDeletionFence.
func (s *Store) CommitDeletionFence(ctx context.Context) error {
	return s.commit(ctx, machine.EncodeDeletionFence())
}

// MeasureSpareBytes returns the current free disk space above the reserve.
func (s *Store) MeasureSpareBytes() uint64 {
	s.reserve.CheckFreeSpace()
	return s.reserve.CountSpareBytes()
}

// Machine returns the state machine, for the copying and deleting of segments.
func (s *Store) Machine() *Machine { return s.machine }

func (s *Store) paceRepair(byteCount int) error {
	return s.scheduler.Pace(s.lifetime, background.Repair, byteCount)
}
