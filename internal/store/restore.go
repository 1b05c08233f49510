package store

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"syscall"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/storage/eventlog"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/vfs"
)

var _ api.Maintenance = (*Store)(nil)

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
		manifest, incarnation, err = staging.Finish(uuid.NewString(), request.IncarnationID)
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
