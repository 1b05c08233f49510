package store

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/priority"
	"github.com/kolvana/realmlog/internal/store/backup"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/restoreplan"
)

// CheckRestoreTarget implements api.Maintenance.
func (s *Store) CheckRestoreTarget(ctx context.Context) (target api.RestoreTarget, err error) {
	err = s.runBootstrap(ctx, func(format.Version) error {
		target = api.RestoreTarget{Realm: s.config.Realm, Node: s.config.Node, StagedPosition: s.OwnLog().SealedEnd(), ArchiveURL: s.config.Archive.URL, IsRoot: s.config.HasNoUplink}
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
		planned, err := s.planRestore(request, input, version)
		if err == nil {
			err = planned.checkPointIsComplete(ctx)
		}
		if err != nil {
			return classifyStagingError(err)
		}
		if request.DryRun {
			var copies []api.LogCopy
			copies, err = planned.searchCopies(ctx, nil, s.consensus.Now(), search)
			incarnation = planned.describeDryRun(copies)
		} else {
			incarnation, err = s.runRestore(ctx, planned, search)
		}
		planned.describeLogs(&incarnation)
		return classifyStagingError(err)
	})
	return incarnation, err
}

func (s *Store) planRestore(request api.RestoreRequest, input io.Reader, common format.Version) (*plannedRestore, error) {
	sources, err := s.listRestoreSources(request, input)
	if err != nil {
		return nil, err
	}
	return planSources(request, sources, common)
}

func planSources(request api.RestoreRequest, sources *restoreSources, common format.Version) (*plannedRestore, error) {
	plan, err := restoreplan.PlanRestore(sources.request)
	if _, isRefusal := errors.AsType[*api.Error](err); err != nil && !isRefusal {
		err = newArchiveReadError(err)
	}
	if err != nil {
		return nil, err
	}
	planned := &plannedRestore{Plan: plan, restoreSources: sources, options: request}
	return planned, planned.checkFormat(common)
}

func (s *Store) runRestore(ctx context.Context, planned *plannedRestore, search CopySearchFunc) (api.Incarnation, error) {
	s.isRestoring.Store(true)
	defer s.isRestoring.Store(false)
	staging, err := s.stagePlan(ctx, planned)
	if err != nil {
		return api.Incarnation{}, err
	}
	copies, err := planned.searchCopies(ctx, staging, s.consensus.Now(), search)
	id := uuid.NewString()
	if recovery := planned.recovery; err == nil && recovery != nil {
		id = recovery.id
		staging.ContinueRole(recovery.salvage)
		if err = s.extendFromSurvivors(ctx, staging, recovery.survivors); err == nil {
			err = s.shortenUnsuppliedMirrors(ctx, planned, staging, copies)
		}
		staging.KeepPriorityMarks(recovery.salvage, func(mark priority.Mark, after api.Position) bool {
			_, isComplete := s.priority.cache.LoadChain(mark, after)
			return isComplete || len(recovery.survivors) > 1 && s.FetchPriorityChain(mark, after) == nil
		})
	}
	if err == nil {
		err = staging.AddUncommittedEvents(planned.uncommitted)
	}
	if err != nil {
		return api.Incarnation{}, err
	}
	manifest, incarnation, err := staging.Finish(id, planned.options.IncarnationID)
	if err != nil {
		return api.Incarnation{}, err
	}
	incarnation.Copies = copies
	slog.Warn("restoring the realm", "incarnation", incarnation.ID, "parent_position", incarnation.ParentPosition, "copies", copies, "omitted", planned.Omitted)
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
