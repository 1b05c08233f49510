package store

import (
	"context"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// View returns the state that this node has applied.
func (s *Store) View() *machine.View { return s.machine.View() }

// CommitExportRecords commits an append of package export, and returns once this node has applied it.
// Only a backfill needs free disk space.
func (s *Store) CommitExportRecords(ctx context.Context, appends ...api.StreamAppend) error {
	if err := s.reserve.CheckAdmission(); err != nil && export.ReservesPositions(appends) {
		return err
	}
	return s.commit(ctx, machine.EncodeAppend(appends))
}
