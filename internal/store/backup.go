package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	backupChunkBytes = 512 << 10
	// maxListedOmissions keeps an error within the size of gRPC trailers.
	maxListedOmissions   = 20
	salvageStateInterval = 5 * time.Second
)

// Backup implements api.Maintenance. Committed events never change, so it only
// has to fix the end of each log, and blocks no append.
func (s *Store) Backup(ctx context.Context, request api.BackupRequest, output io.Writer) error {
	if request.After > 0 && request.Realm == "" {
		return api.Errorf(api.CodeInvalidArgument, "after %d needs a realm", request.After)
	}
	if request.WithMirrors && (request.Realm == "" || request.Stale) {
		return api.Errorf(api.CodeInvalidArgument, "with_mirrors needs a realm, and cannot be stale")
	}
	header := backup.Header{IsFull: request.Realm == ""}
	var logs []*eventlog.Log
	plan := func(view *machine.View) (err error) {
		header.Manifest, logs, err = view.PlanBackup(request)
		hasMirrors := request.WithMirrors && s.dialsRealm(request.Realm)
		if err == nil && hasMirrors {
			header.Manifest, logs, err = view.AddRelayedMirrors(header.Manifest, logs, func(origin string) bool { return !s.dialsRealm(origin) })
		}
		// The backup of a site's mirror has no lineage, because that site may have format version 2.
		name := cmp.Or(request.Realm, s.config.Realm)
		if err == nil && view.FormatVersion() >= format.V3 && (hasMirrors || name == s.config.Realm) {
			// A damaged node must still supply its salvage, and a restore without the lineage asks the operator.
			header.Lineage, _ = view.ReadLineageUpTo(name, header.Manifest.OwnMark.Position)
		}
		return err
	}
	var err error
	var omissions []string
	if request.Stale {
		err = s.planSalvage(ctx, request, &header, func(view *machine.View, isLeaderless bool) error {
			err := plan(view)
			header.IsFull, omissions = request.Realm == "", nil
			if err == nil && header.IsFull && isLeaderless {
				err = view.CheckPlacedMirrorsReadable()
			}
			// Without a leader, this node gets neither its state nor the rest of a mirror from its peers.
			if request.Realm == "" && (view.Position() == 0 || errors.Is(err, machine.ErrMirrorBehind)) && isLeaderless {
				var rebuilt machine.RebuiltBackup
				rebuilt, err = view.PlanRebuiltBackup()
				header.IsFull, header.Manifest, logs, omissions = false, rebuilt.Manifest, rebuilt.Logs, rebuilt.Omissions
			} else if view.Position() == 0 && request.Realm != s.config.Realm {
				var rebuilt machine.RebuiltBackup
				rebuilt, err = s.planStoredMirrorBackup(view, request.Realm, isLeaderless)
				header.Manifest, logs, omissions = rebuilt.Manifest, rebuilt.Logs, rebuilt.Omissions
			}
			return err
		})
	} else {
		err = s.readCommitted(ctx, false, plan)
	}
	if err != nil {
		return s.convertError(ctx, err)
	}
	header.After = min(request.After, header.Manifest.OwnMark.Position-1)
	err = backup.Write(output, header, func(logIndex int, buffer []byte, positions eventlog.Range) (chunk []byte, last api.Position, err error) {
		err = s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() (err error) {
			chunk, last, err = logs[logIndex].Export(buffer, positions, backupChunkBytes)
			return err
		})
		return chunk, last, cmp.Or(err, ctx.Err())
	})
	if err == nil && len(omissions) > 0 {
		return s.newPartialSalvageError(omissions)
	}
	return s.convertError(ctx, err)
}

func (s *Store) dialsRealm(realm string) bool {
	uplink := s.uplink.Load()
	return uplink != nil && uplink.DialsRealm != nil && uplink.DialsRealm(realm)
}

// planStoredMirrorBackup is for a view without Raft state. With a leader, the node soon has a better one.
func (s *Store) planStoredMirrorBackup(view *machine.View, name string, isLeaderless bool) (machine.RebuiltBackup, error) {
	if isLeaderless {
		if rebuilt, isStored, err := view.PlanStoredMirrorBackup(name); isStored || err != nil {
			return rebuilt, err
		}
	}
	return machine.RebuiltBackup{}, s.newNoDataError()
}

// newPartialSalvageError follows the last byte of a valid backup, so that nobody takes that for a complete one.
func (s *Store) newPartialSalvageError(omissions []string) error {
	description := strings.Join(omissions[:min(len(omissions), maxListedOmissions)], ", ")
	if len(omissions) > maxListedOmissions {
		description += fmt.Sprintf(", and parts of %d further mirrors", len(omissions)-maxListedOmissions)
	}
	return api.Errorf(api.CodeFailedPrecondition, "the salvage of node %s lacks %s; start all surviving nodes, and back up each", s.config.Node, description)
}

// runSalvageStateWriter also saves at shutdown.
func (s *Store) runSalvageStateWriter(ctx context.Context) error {
	writer, ticker := machine.SalvageStateWriter{Machine: s.machine}, time.NewTicker(salvageStateInterval)
	defer ticker.Stop()
	for wasConfirmed, hasFailed := false, false; ; {
		changed, isStopping := s.OriginsChanged(), ctx.Err() != nil
		if wasConfirmed = wasConfirmed || s.consensus.Status().Confirmed; wasConfirmed {
			err := writer.SaveChanges()
			if err != nil && !hasFailed {
				slog.Warn("cannot save the state of the mirrors for a salvage; retrying", "error", err)
			}
			if hasFailed = err != nil; hasFailed {
				changed = nil
			}
		}
		if isStopping {
			return nil
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// planSalvage calls plan, which sets header.Manifest, also on a damaged node: that may have the last copy of any
// log. It sets Uncommitted and Term, because a node without a leader cannot learn which of its entries were acknowledged.
func (s *Store) planSalvage(ctx context.Context, request api.BackupRequest, header *backup.Header, plan func(_ *machine.View, isLeaderless bool) error) error {
	if err := s.waitForReplay(ctx); err != nil {
		return err
	}
	isLeaderless := !s.reachesLeader(ctx)
	view := s.machine.View()
	entries, status := s.consensus.ListUnappliedEntries(), s.consensus.Status()
	hasUncommitted := (request.Realm == "" || request.Realm == s.config.Realm) && isLeaderless && s.machine.View() == view
	return s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() error {
		err := plan(view, isLeaderless)
		if err == nil && hasUncommitted && header.Manifest.OwnMark.Position > 0 {
			header.Term = status.LastEntryTerm
			header.Uncommitted, err = view.ListUncommittedEvents(header.Manifest.OwnMark.Position, entries)
		}
		return err
	})
}

// reachesLeader does not trust the status, which names a leader for some time after the loss of a majority.
func (s *Store) reachesLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	return s.consensus.Status().Leader != "" && s.consensus.ReadBarrier(ctx) == nil
}

// waitForReplay waits until a restarted node has applied the committed entries of
// its WAL. A damaged node may be unable to, which is then no error.
func (s *Store) waitForReplay(ctx context.Context) error {
	start, initial := time.Now(), s.consensus.Status()
	timeout := s.config.ReadTimeout
	for s.consensus.Status().AppliedIndex < initial.CommitIndex {
		damaged := s.OwnLog().Damaged()
		if len(damaged) > 0 {
			timeout = s.config.ReadTimeout + linkRepairTimeout
		}
		if time.Since(start) < timeout && notify.Sleep(ctx, retryInterval) == nil {
			continue
		}
		if initial.Damaged {
			return nil
		}
		if len(damaged) > 0 {
			return api.Errorf(api.CodeUnavailable, "node %s cannot apply its WAL, because the positions %v of its log are damaged; "+
				"start another survivor or connect a realm that mirrors them, and repeat the request", s.config.Node, damaged[0])
		}
		return api.Errorf(api.CodeUnavailable, "node %s is still applying its WAL; repeat the request", s.config.Node)
	}
	return nil
}
