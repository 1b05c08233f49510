package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// repairInterval is the period at which unrequested and failed repairs are attempted.
	repairInterval = 2 * time.Second
	// logsPerRepairInterval extends that period, because a pass visits every log.
	logsPerRepairInterval = 250
	// linkRepairInterval is how long the peers alone are asked, before each attempt over the links.
	linkRepairInterval = 5 * time.Second
	// linkRepairTimeout bounds how long a slow link delays other repairs. The blocks that it has repaired stay so.
	linkRepairTimeout = 20 * time.Second
)

// LinkRepairFunc repairs a damaged range of the mirror of origin from another realm.
type LinkRepairFunc func(ctx context.Context, origin string, log *indexedlog.Log, damaged eventlog.Range) error

// SetLinkRepair sets the source of the blocks of mirrors that no peer supplies.
func (s *Store) SetLinkRepair(repair LinkRepairFunc) { s.repairOverLinks.Store(&repair) }

// LinkedSources are the other realms as sources of the events that no node and no archive supplies.
type LinkedSources struct {
	Read machine.ReadLinkedFunc
	// ListDeletedPrefixes returns those that end after the watermark of their origin.
	ListDeletedPrefixes func(ctx context.Context) []machine.DeletedPrefix
}

// SetLinkedSources makes sources available to repairs.
func (s *Store) SetLinkedSources(sources LinkedSources) { s.linkedSources.Store(&sources) }

// readLinked implements machine.Config.ReadLinked.
func (s *Store) readLinked(ctx context.Context, origin string, anchor event.Mark, positions eventlog.Range, maxBytes int) ([]byte, error) {
	sources := s.linkedSources.Load()
	if sources == nil {
		return nil, machine.ErrNoUplink
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	return sources.Read(ctx, origin, anchor, positions, maxBytes)
}

func (s *Store) requestRepair() { notify.Signal(s.repairRequests) }

// runRepairs restores all that this node must hold and has lost: damaged blocks, and then missing segments.
func (s *Store) runRepairs(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks.Go(func() { s.runOwnLogRepairs(ctx) })
	// peersOnlyUntil is zero while nothing is damaged.
	var peersOnlyUntil time.Time
	for hasFailed := false; ; {
		select {
		case <-notify.AfterTick(repairInterval * time.Duration(1+len(s.machine.View().Histories())/logsPerRepairInterval)):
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
		if damagedCount == 0 {
			peersOnlyUntil = time.Time{}
		} else if time.Now().After(peersOnlyUntil) {
			if !peersOnlyUntil.IsZero() {
				s.repairMirrorsOverLinks(ctx, logs)
			}
			peersOnlyUntil = time.Now().Add(linkRepairInterval)
		}
		err = errors.Join(err, s.fillNextFile(logs))
		if err != nil && !hasFailed && ctx.Err() == nil {
			slog.Error("cannot repair damaged blocks yet; retrying", "error", err)
		}
		hasFailed = err != nil
		if hasFailed {
			// The monitor of an archive discards damage that extends beyond every peer's copy.
			s.requestMirrorChecks()
			_ = notify.Sleep(ctx, retryInterval)
		}
	}
}

func (s *Store) repairMirrorsOverLinks(ctx context.Context, logs []machine.Log) {
	repair := s.repairOverLinks.Load()
	ctx, cancel := context.WithTimeout(ctx, linkRepairTimeout)
	defer cancel()
	for _, log := range logs {
		if repair == nil || log.History == nil || log.History.IsArchive() {
			continue
		}
		for _, damaged := range log.Events.Damaged() {
			if err := (*repair)(ctx, log.Name, log.Indexed, damaged); err != nil {
				slog.Debug("cannot repair a mirror over a link", "error", err)
			}
		}
	}
}

// fillNextFile copies one file of a segment that this node lacks, and then requests the next pass.
func (s *Store) fillNextFile(logs []machine.Log) (failures error) {
	if !s.consensus.Status().Confirmed || s.DiskFull() {
		return nil
	}
	for _, log := range logs {
		if log.History == nil {
			continue
		}
		segments, _ := s.machine.ListMissingSegments(log.History) // The log is open.
		for _, segment := range segments {
			isComplete, err := s.machine.FillSegment(log.History, segment)
			s.ObserveWriteError(err)
			if isComplete {
				slog.Info("copied a missing segment", "log", log.Name, "first", segment.After.Position+1, "last", segment.End.Position)
			}
			if err == nil {
				s.requestRepair()
				return failures
			}
			failures = errors.Join(failures, err)
		}
	}
	return failures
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
		err := s.repairFromPeer(ctx, peer, log, damaged)
		if err == nil {
			slog.Warn("repaired damaged blocks", "log", log.Name, "positions", damaged.String(), "peer", peer.Name)
			s.repairedRanges.Add(1)
			s.dataArrived.Broadcast()
			return nil
		}
		failures = fmt.Errorf("%w; %s: %w", failures, peer.Name, err)
	}
	// A read error may have been transient.
	if confirmed, err := log.Events.ConfirmDamage(damaged); err == nil && len(confirmed) == 0 {
		s.dataArrived.Broadcast()
		return nil
	}
	return failures
}

func (s *Store) repairFromPeer(ctx context.Context, peer api.Member, log machine.Log, damaged eventlog.Range) error {
	conn, err := s.dialPeer(ctx, peer, TransferChannel, failoverTimeout)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return transfer.Repair(ctx, conn, log.PeerName, log.Events, damaged)
}
