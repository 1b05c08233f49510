package store

import (
	"context"
	"errors"
	"log/slog"
	"syscall"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// DiskFull reports whether this node's free space is below the reserve, or its WAL or a mirror gets
// syscall.ENOSPC for another reason, such as a quota or a lack of inodes.
func (s *Store) DiskFull() bool { return s.reserve.IsDiskFull() }

// CountSpareBytes is machine.DiskReserve.CountSpareBytes.
func (s *Store) CountSpareBytes() uint64 { return s.reserve.CountSpareBytes() }

// RequestSpaceProbe is machine.DiskReserve.RequestProbe.
func (s *Store) RequestSpaceProbe() { s.reserve.RequestProbe() }

// ObserveWriteError takes the result of a write to a mirror. If the free space does not
// explain syscall.ENOSPC, a probe makes this node count as full, so that its peers take its roles.
func (s *Store) ObserveWriteError(err error) {
	if errors.Is(err, syscall.ENOSPC) && !s.DiskFull() {
		slog.Warn("no space for a mirror", "error", err)
		s.RequestSpaceProbe()
	}
}

func (s *Store) runDiskMonitor(ctx context.Context) error {
	for notify.SleepUntilTick(ctx, machine.DiskCheckInterval) == nil {
		if err := s.checkFiles(); errors.Is(err, vfs.ErrReplaced) {
			return err
		}
		vfs.SetDeepWriteback(s.config.FS, s.isStorageNode())
		s.reserve.CheckFreeSpace()
		s.reserve.ProbeSpace()
		if err := s.publishDiskState(ctx); err != nil {
			slog.Debug("cannot publish the disk state", "error", err)
		}
	}
	return nil
}

func (s *Store) publishDiskState(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*machine.DiskCheckInterval)
	defer cancel()
	if s.reserve.ShouldTransferLeadership() {
		if err := s.consensus.TransferLeadership(ctx); err != nil {
			slog.Debug("cannot transfer leadership away from a full disk", "error", err)
		}
	}
	if command := s.reserve.PlanDiskState(); command != nil {
		return s.commit(ctx, command)
	}
	return nil
}
