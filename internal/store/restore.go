package store

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// CheckRestoreTarget implements api.Maintenance.
func (s *Store) CheckRestoreTarget(ctx context.Context) (target api.RestoreTarget, err error) {
	err = s.runBootstrap(ctx, func(format.Version) error {
		target = api.RestoreTarget{Realm: s.config.Realm, Node: s.config.Node, StagedPosition: s.OwnLog().SealedEnd(), ArchiveURL: s.config.Archive.URL}
		return nil
	})
	return target, err
}

// Restore is api.Maintenance.Restore, with search to reach other realms. It writes the backup into this
// node's logs and bootstraps the realm with a snapshot of them, which the other members then fetch.
func (s *Store) Restore(ctx context.Context, request api.RestoreRequest, input io.Reader, search CopySearchFunc) (incarnation api.Incarnation, err error) {
	if err := api.ValidateRealmPatterns(request.IgnoreCopies); err != nil {
		return incarnation, api.Errorf(api.CodeInvalidArgument, "ignore_copies: %v", err)
	}
	if request.IncarnationID != "" {
		request.IgnoreCopies = []string{"*"}
	}
	err = s.runBootstrap(ctx, func(version format.Version) error {
		source, err := s.openRestoreSource(request, input, version)
		restore := func(resolved restoreSource) (err error) {
			incarnation, err = s.restoreBackup(ctx, resolved, request, search)
			return err
		}
		switch {
		case err != nil:
		case request.DryRun:
			incarnation, err = planRestore(ctx, source.Header, request, search)
		case source.resolve != nil:
			err = source.resolve(restore)
		default:
			err = restore(source)
		}
		incarnation.UsesArchive = source.isArchive
		return classifyStagingError(err)
	})
	return incarnation, err
}

func (s *Store) restoreBackup(ctx context.Context, source restoreSource, request api.RestoreRequest, search CopySearchFunc) (api.Incarnation, error) {
	s.isRestoring.Store(true)
	defer s.isRestoring.Store(false)
	staging, err := s.stageBackup(source)
	if err != nil {
		return api.Incarnation{}, err
	}
	var copies []api.LogCopy
	err = staging.ExtendOwnLog(func(sink transfer.Sink) (err error) {
		copies, err = search(ctx, newCopySearch(source.Header, request, sink))
		return cmp.Or(err, checkCopiesAvailable(s.config.Realm, copies))
	})
	if err == nil {
		err = staging.AddUncommittedEvents(source.Uncommitted)
	}
	if err != nil {
		return api.Incarnation{}, err
	}
	manifest, incarnation, err := staging.Finish(uuid.NewString(), request.IncarnationID)
	if err != nil {
		return api.Incarnation{}, err
	}
	incarnation.Copies = copies
	slog.Warn("founding the realm from a backup", "incarnation", incarnation.ID, "parent_position", incarnation.ParentPosition, "copies", copies)
	if err := s.consensus.Bootstrap(ctx, manifest.Encode()); err != nil {
		return incarnation, api.AsError(err, api.CodeOutcomeUnknown)
	}
	return incarnation, nil
}

// readManifestTime returns the zero time for an invalid manifest, whose install fails.
func readManifestTime(encoded []byte) time.Time {
	manifest, err := machine.DecodeManifest(encoded)
	if err != nil {
		return time.Time{}
	}
	return manifest.CommitTime()
}

// installRestoredMirrors precedes each install of manifest. A node does not vote during an install, so a restored realm gets its
// first leader only once a majority holds every mirror and archive. The other nodes then copy them like any lagging node.
func (s *Store) installRestoredMirrors(ctx context.Context, manifest []byte) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if !s.consensus.Status().AwaitsFirstLeader {
		return nil
	}
	watcher.Go(func() {
		defer cancel()
		s.waitForConsensus(ctx, func(status consensus.Status) bool { return !status.AwaitsFirstLeader })
	})
	err := s.retryWhileBlocked(ctx, 0, func() error { return s.machine.InstallMirrors(ctx, manifest) })
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func classifyStagingError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, backup.ErrInvalid), errors.Is(err, eventlog.ErrChainMismatch):
		return api.AsError(err, api.CodeInvalidArgument)
	case errors.Is(err, syscall.ENOSPC):
		return api.AsError(err, api.CodeDiskFull)
	}
	return api.AsError(err, api.CodeInternal)
}

// restoreSource is a backup file or a restore point.
type restoreSource struct {
	// Header describes the result of addEvents, which starts from the state of manifest.
	backup.Header
	manifest  machine.Manifest
	addEvents func(*machine.Staging) error
	isArchive bool
	// resolve, unless nil, reads the start of the backup, and calls restore with the source that replaces this one.
	resolve func(restore func(restoreSource) error) error
}

func (s *Store) openBackup(request api.RestoreRequest, input io.Reader) (restoreSource, error) {
	reader, err := backup.NewReader(input)
	if err == nil {
		err = s.machine.CheckBackupRealm(reader.Manifest)
	}
	if err != nil || s.archive == nil || slices.Contains(request.IgnoreCopies, "*") {
		return newFileSource(reader), err
	}
	return s.preferArchive(reader)
}

func newFileSource(file *backup.Reader) restoreSource {
	return restoreSource{Header: file.Header, manifest: file.Manifest, addEvents: func(staging *machine.Staging) error { return file.ReadBlocks(staging.AddBlock) }}
}

// openRestoreSource refuses a backup of another realm, or of a higher format version than the members have in common.
func (s *Store) openRestoreSource(request api.RestoreRequest, input io.Reader, common format.Version) (source restoreSource, err error) {
	if request.FromArchive != 0 {
		source, err = s.openRestorePoint(request.FromArchive)
	} else {
		source, err = s.openBackup(request, input)
	}
	if required := source.Manifest.FormatVersion(); err == nil && required > common {
		return source, api.Errorf(api.CodeFailedPrecondition, "the backup has format version %d, but a member supports at most version %d; upgrade every node, then repeat the restore", required, common)
	}
	return source, err
}

func (s *Store) stageBackup(source restoreSource) (*machine.Staging, error) {
	staging, err := s.machine.StartStaging(source.manifest)
	if err != nil {
		return nil, err
	}
	staging.IsFullBackup = source.IsFull
	if err := vfs.WriteFileAtomic(s.config.FS, s.buildPath(stagedMarker), nil); err != nil {
		return nil, err
	}
	return staging, source.addEvents(staging)
}
