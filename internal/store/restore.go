package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"syscall"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/notify"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/vfs"
)

const (
	backupChunkBytes = 512 << 10
	// fenceTimeout bounds the wait for the watermark that passes a fence.
	fenceTimeout = 30 * time.Second
)

var _ api.Maintenance = (*Store)(nil)

// Backup implements api.Maintenance. Committed events never change, so it only
// has to fix the end of each log, and holds up nothing.
func (s *Store) Backup(ctx context.Context, request api.BackupRequest, output io.Writer) error {
	if request.After > 0 && request.Realm == "" {
		return api.Errorf(api.CodeInvalidArgument, "after %d needs a realm", request.After)
	}
	var manifest machine.Manifest
	var logs []*eventlog.Log
	plan := func(view *machine.View) (err error) {
		manifest, logs, err = view.PlanBackup(request)
		return err
	}
	var err error
	if request.Stale && request.Realm == s.config.Realm {
		// Even a damaged node may have the last copy of the log.
		if err = s.waitForReplay(ctx); err == nil {
			err = plan(s.machine.View())
		}
	} else {
		err = s.readOnce(ctx, request.Stale, plan)
	}
	if err != nil {
		return s.convertError(ctx, err)
	}
	header := backup.Header{Manifest: manifest, After: min(request.After, manifest.OwnMark.Position-1), IsFull: request.Realm == ""}
	return s.convertError(ctx, backup.Write(output, header, func(logIndex int, buffer []byte, positions eventlog.Range) (chunk []byte, last api.Position, err error) {
		err = s.retryWhileBlocked(ctx, s.config.ReadTimeout, func() (err error) {
			chunk, last, err = logs[logIndex].Export(buffer, positions, backupChunkBytes)
			return err
		})
		return chunk, last, cmp.Or(err, ctx.Err())
	}))
}

// waitForReplay waits until a restarted node has applied the committed entries of
// its WAL. A damaged node may be unable to, which is then no error.
func (s *Store) waitForReplay(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, s.config.ReadTimeout)
	defer cancel()
	initial := s.consensus.Status()
	for s.consensus.Status().AppliedIndex < initial.CommitIndex {
		if notify.Sleep(ctx, retryInterval) == nil {
			continue
		}
		if initial.Damaged {
			return nil
		}
		return api.Errorf(api.CodeUnavailable, "node %s is still applying its WAL; repeat the request", s.config.Node)
	}
	return nil
}

// CheckRestoreTarget implements api.Maintenance.
func (s *Store) CheckRestoreTarget(ctx context.Context) (target api.RestoreTarget, err error) {
	err = s.runFounding(ctx, func() error {
		target = api.RestoreTarget{Realm: s.config.Realm, Node: s.config.Node, StagedPosition: s.OwnLog().SealedEnd()}
		return nil
	})
	return target, err
}

// Restore implements api.Maintenance. It writes the backup into this node's
// logs and founds the realm with a snapshot of them, which the other members then fetch.
func (s *Store) Restore(ctx context.Context, request api.RestoreRequest, input io.Reader) (incarnation api.Incarnation, err error) {
	err = s.runFounding(ctx, func() error {
		staging, err := s.stageBackup(input)
		if err != nil {
			return classifyStagingError(err)
		}
		var manifest machine.Manifest
		manifest, incarnation, err = staging.Finish(cmp.Or(request.IncarnationID, uuid.NewString()), request.IncarnationID != "")
		if err != nil {
			return classifyStagingError(err)
		}
		slog.Warn("founding the realm from a backup", "incarnation", incarnation.ID, "parent_position", incarnation.ParentPosition)
		if err := s.consensus.Found(ctx, manifest.Encode()); err != nil {
			return api.AsError(err, api.CodeOutcomeUnknown)
		}
		return nil
	})
	return incarnation, err
}

func classifyStagingError(err error) error {
	switch {
	case errors.Is(err, backup.ErrInvalid), errors.Is(err, eventlog.ErrChainMismatch):
		return api.AsError(err, api.CodeInvalidArgument)
	case errors.Is(err, syscall.ENOSPC):
		return api.AsError(err, api.CodeDiskFull)
	}
	return api.AsError(err, api.CodeInternal)
}

func (s *Store) stageBackup(input io.Reader) (*machine.Staging, error) {
	reader, err := backup.NewReader(input)
	if err != nil {
		return nil, err
	}
	staging, err := s.machine.StartStaging(reader.Manifest)
	if err != nil {
		return nil, err
	}
	staging.IsFullBackup = reader.IsFull
	if err := vfs.WriteFileAtomic(s.config.FS, s.buildPath(stagedMarker), nil); err != nil {
		return nil, err
	}
	return staging, reader.ReadBlocks(staging.AddBlock)
}

// FenceMirror implements api.Maintenance. It returns once the RealmRestored
// event of the new incarnation is committed in the mirror.
func (s *Store) FenceMirror(ctx context.Context, request api.FenceRequest) (incarnation api.Incarnation, err error) {
	var command []byte
	err = s.readOnce(ctx, false, func(view *machine.View) (err error) {
		command, incarnation, err = view.PlanFence(request.Realm, uuid.NewString())
		return err
	})
	if err != nil || request.DryRun {
		incarnation.ID = ""
		return incarnation, err
	}
	if err := s.commit(ctx, command); err != nil {
		return api.Incarnation{}, err
	}
	slog.Warn("fenced a mirror", "origin", request.Realm, "incarnation", incarnation.ID, "parent_position", incarnation.ParentPosition)
	ctx, cancel := context.WithTimeout(ctx, fenceTimeout)
	defer cancel()
	if err := s.waitForPosition(ctx, readPlan{realm: request.Realm, minPosition: incarnation.ParentPosition + 1}); err != nil {
		return api.Incarnation{}, api.Errorf(api.CodeOutcomeUnknown, "the mirror of realm %q is fenced, but no majority has stored the new incarnation yet (%v); repeat the request", request.Realm, err)
	}
	return incarnation, nil
}

// ResolveFork implements api.Maintenance.
func (s *Store) ResolveFork(ctx context.Context, request api.ResolveForkRequest) (resolution api.ForkResolution, err error) {
	var command []byte
	err = s.readOnce(ctx, false, func(view *machine.View) (err error) {
		command, resolution, err = view.PlanForkResolution(request.Realm, request.Archive)
		return err
	})
	if err != nil || request.DryRun {
		return resolution, err
	}
	return resolution, s.commit(ctx, command)
}
