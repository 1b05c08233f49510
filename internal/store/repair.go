package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transfer"
	"github.com/kolvana/realmlog/internal/transport"
)

// repairInterval is the period at which unrequested and failed repairs are attempted.
const repairInterval = 2 * time.Second

func (s *Store) requestRepair() { notify.Signal(s.repairRequests) }

func (s *Store) runRepairs(ctx context.Context) error {
	for hasFailed := false; ; {
		select {
		case <-notify.AfterTick(repairInterval):
		case <-s.repairRequests:
		case <-ctx.Done():
			return nil
		}
		// A transfer takes such a failure for one of its source, and would retry forever.
		if err := s.machine.CheckWritable(); err != nil {
			return err
		}
		logs, err := s.machine.View().OpenLogs()
		damagedCount := 0
		for _, log := range logs {
			err = errors.Join(err, s.repairLog(ctx, log))
			damagedCount += len(log.Events.Damaged())
		}
		s.damagedRanges.Store(uint64(damagedCount))
		if err != nil && !hasFailed && ctx.Err() == nil {
			slog.Error("cannot repair damaged blocks yet; retrying", "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			// The monitor of an archive discards damage that extends beyond every peer's copy.
			s.originsChanged.Broadcast()
			_ = notify.Sleep(ctx, retryInterval)
		}
	}
}

// repairLog replaces each known damaged range of log by the copy of a peer.
func (s *Store) repairLog(ctx context.Context, log machine.Log) (err error) {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	for _, damaged := range log.Events.Damaged() {
		err = errors.Join(err, s.repairRange(ctx, log, damaged))
	}
	return err
}

func (s *Store) repairRange(ctx context.Context, log machine.Log, damaged eventlog.Range) error {
	failures := fmt.Errorf("no peer supplied positions %v of log %s", damaged, log.Name)
	for _, peer := range s.listPeers() {
		err := s.runTransfer(ctx, peer, func(ctx context.Context, conn *transport.Conn, _ func()) error {
			return transfer.Repair(ctx, conn, log.PeerName, log.Events, damaged)
		})
		if err == nil {
			slog.Warn("repaired damaged blocks", "log", log.Name, "positions", damaged.String(), "peer", peer.Name)
			s.repairedRanges.Add(1)
			s.dataArrived.Broadcast()
			return nil
		}
		failures = fmt.Errorf("%w; %s: %w", failures, peer.Name, err)
	}
	return failures
}
