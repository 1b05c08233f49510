package store

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const diskCheckInterval = time.Second

// diskMonitor keeps a reserve of free space, so that elections, checkpoints and
// restarts, and with them reads, go on while appends are refused.
//
// A node below the reserve refuses the appends of its own clients, gives up
// leadership, and records its state in the Raft log. The other nodes refuse
// appends only when no majority has space. Until then the full node applies
// what it can, and catches up once space is freed.
type diskMonitor struct {
	isFull atomic.Bool
	// uncheckedBytes belongs to the apply goroutine.
	uncheckedBytes uint64
}

// DiskFull reports whether this node's free space is below the reserve.
func (s *Store) DiskFull() bool { return s.disk.isFull.Load() }

func (s *Store) checkFreeSpace() {
	freeBytes, err := s.config.FS.FreeBytes(s.config.Directory)
	if err != nil {
		slog.Warn("cannot read the free disk space", "error", err)
		return
	}
	threshold := s.config.MinFreeBytes
	if s.DiskFull() {
		threshold += threshold / 8
	}
	if isFull := freeBytes < threshold; s.disk.isFull.Swap(isFull) != isFull {
		slog.Warn("free disk space crossed the reserve", "refusing_appends", isFull, "free_bytes", freeBytes, "reserve_bytes", s.config.MinFreeBytes)
	}
}

// countWrittenBytes checks early when appends could use up the reserve within diskCheckInterval.
func (s *Store) countWrittenBytes(events []api.Event) {
	for index := range events {
		s.disk.uncheckedBytes += uint64(len(events[index].Data) + len(events[index].Metadata))
	}
	if s.disk.uncheckedBytes > s.config.MinFreeBytes/16 {
		s.disk.uncheckedBytes = 0
		s.checkFreeSpace()
	}
}

func (s *Store) checkDiskAdmission() error {
	if s.DiskFull() {
		return api.Errorf(api.CodeDiskFull, "node %s has less than %d MiB of free disk space; appends resume when space is freed",
			s.config.Node, s.config.MinFreeBytes>>20)
	}
	return s.checkMajorityHasSpace()
}

func (s *Store) checkMajorityHasSpace() error {
	fullNodes := s.machine.View().FullNodes()
	if len(fullNodes) == 0 || s.isMajority(func(name string) bool { return !slices.Contains(fullNodes, name) }) {
		return nil
	}
	return api.Errorf(api.CodeDiskFull, "the disks of nodes %s are nearly full; appends resume when space is freed", strings.Join(fullNodes, ", "))
}

// isMajority reports whether isIncluded holds for a majority of the voters.
func (s *Store) isMajority(isIncluded func(name string) bool) bool {
	voterCount, includedCount := 0, 0
	for _, member := range s.consensus.Status().Members {
		if member.Learner {
			continue
		}
		if voterCount++; isIncluded(member.Name) {
			includedCount++
		}
	}
	return 2*includedCount > voterCount
}

func (s *Store) runDiskMonitor(ctx context.Context) error {
	for notify.Sleep(ctx, diskCheckInterval) == nil {
		s.checkFreeSpace()
		if err := s.publishDiskState(ctx); err != nil {
			slog.Debug("cannot publish the disk state", "error", err)
		}
	}
	return nil
}

func (s *Store) publishDiskState(ctx context.Context) error {
	isFull, status := s.DiskFull(), s.consensus.Status()
	ctx, cancel := context.WithTimeout(ctx, 2*diskCheckInterval)
	defer cancel()
	if isFull && status.State == api.StateLeader && s.checkMajorityHasSpace() == nil {
		if err := s.consensus.TransferLeadership(ctx); err != nil {
			slog.Debug("cannot transfer leadership away from a full disk", "error", err)
		}
	}
	if !status.Confirmed || isFull == slices.Contains(s.machine.View().FullNodes(), s.config.Node) {
		return nil
	}
	return s.commit(ctx, machine.EncodeDiskState(s.config.Node, isFull))
}
