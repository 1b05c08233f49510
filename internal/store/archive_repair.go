package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// gapSearchPauseFactor times the cost of a search for the events of gaps passes before the next, because it lists the archive.
const gapSearchPauseFactor = 100

// gapProbeConcurrency hides the round trips to the sites of many gaps.
const gapProbeConcurrency = 64

// archiveRepairCall is a RepairArchive for the archiver. That sets result and err, and then closes done.
type archiveRepairCall struct {
	options archive.RepairOptions
	result  api.ArchiveRepair
	err     error
	done    chan struct{}
}

// RepairArchive implements api.Maintenance. It first replaces the missing segments, which takes only a listing,
// so that uploads continue while it reads the whole archive in search of damaged ones.
func (s *Store) RepairArchive(ctx context.Context, request api.RepairArchiveRequest) (api.ArchiveRepair, error) {
	if s.archive == nil {
		return api.ArchiveRepair{}, api.Errorf(api.CodeFailedPrecondition, "the configuration of node %s has no archive.url", s.config.Node)
	}
	repair, err := s.callArchiver(ctx, request)
	if err != nil {
		return repair, err
	}
	hasDamage, err := s.archive.MarkDamagedSegments(ctx, s.config.Realm, s.paceUpload)
	if err != nil {
		return api.ArchiveRepair{}, api.Errorf(api.CodeUnavailable, "cannot check the archive for damaged segments; repeat the request: %v", err)
	} else if !hasDamage {
		return repair, nil
	}
	var refilledCount uint64
	if repair.Committed {
		refilledCount = repair.RefilledEvents
	}
	repair, err = s.callArchiver(ctx, request)
	repair.RefilledEvents += refilledCount
	return repair, err
}

// callArchiver has the archiver run one repair, which continues if ctx ends.
func (s *Store) callArchiver(ctx context.Context, request api.RepairArchiveRequest) (api.ArchiveRepair, error) {
	call := &archiveRepairCall{options: archive.RepairOptions{AcceptsStore: true, DeclaresLoss: request.DeclareLost}, done: make(chan struct{})}
	for isAccepted := false; !isAccepted; {
		if s.findLeadingTerm() == 0 || ctx.Err() != nil {
			return api.ArchiveRepair{}, api.Errorf(api.CodeUnavailable, "node %s does not lead; send the request to the leader", s.config.Node)
		}
		select {
		case s.archiveRepairCalls <- call:
			isAccepted = true
		case <-time.After(time.Second):
		}
	}
	select {
	case <-call.done:
	case <-ctx.Done():
		return api.ArchiveRepair{}, api.AsError(ctx.Err(), api.CodeOutcomeUnknown)
	}
	if call.err != nil {
		return api.ArchiveRepair{}, api.Errorf(api.CodeUnavailable, "cannot repair the archive; repeat the request: %v", call.err)
	}
	return call.result, nil
}

// repairArchive returns once the realm has recorded a restore point with the repaired catalogs.
func (a *archiver) repairArchive(ctx context.Context, options archive.RepairOptions) (repair api.ArchiveRepair, _ error) {
	err := a.useCurrentView(ctx, func(view *machine.View, age time.Duration) (err error) {
		repair, err = view.RepairArchive(ctx, a.writer, age, options)
		return err
	})
	if err != nil || !repair.Committed {
		return repair, err
	}
	slog.Warn("repaired the archive", "refilled_events", repair.RefilledEvents, "gaps", repair.Gaps)
	return repair, a.uploadPoint(ctx)
}

// repairArchiveAndMirrors also lets each mirror continue after the events that its origin has deleted and that no source has.
func (a *archiver) repairArchiveAndMirrors(ctx context.Context, options archive.RepairOptions) (api.ArchiveRepair, error) {
	repair, err := a.repairArchive(ctx, options)
	sources := a.store.linkedSources.Load()
	if err != nil || sources == nil {
		return repair, err
	}
	for _, prefix := range sources.ListDeletedPrefixes(ctx) {
		var gap api.Gap
		var isNeeded bool
		err := a.useCurrentView(ctx, func(view *machine.View, _ time.Duration) (err error) {
			gap, isNeeded, err = view.FindSkippedGap(prefix)
			return err
		})
		if isNeeded && options.DeclaresLoss {
			err = a.skipDeletedPrefix(ctx, prefix)
		}
		if err != nil {
			return repair, err
		}
		if isNeeded {
			repair.Gaps = append(repair.Gaps, gap)
			repair.Committed = options.DeclaresLoss
		}
	}
	return repair, nil
}

func (a *archiver) skipDeletedPrefix(ctx context.Context, prefix machine.DeletedPrefix) error {
	if a.store.FormatVersion() < format.V3 {
		return errors.New("a mirror can continue after a gap only with format version 3; upgrade every node of the realm")
	}
	var command []byte
	err := a.useCurrentView(ctx, func(view *machine.View, age time.Duration) (err error) {
		command, err = view.PlanMirrorSkip(ctx, a.writer, age, prefix)
		return err
	})
	if command != nil {
		err = a.store.commit(ctx, command)
	}
	if err != nil {
		return err
	}
	if origin, _ := a.store.Origin(prefix.Origin); origin.Watermark.Position < prefix.End.Position {
		return fmt.Errorf("the mirror of realm %s has changed", prefix.Origin)
	}
	slog.Warn("the mirror continues after a gap", "origin", prefix.Origin, "last_lost_position", prefix.End.Position)
	return a.uploadPoint(ctx)
}

// repairIfDeclaredLost runs the repair that an operator has requested with an object in the store.
func (a *archiver) repairIfDeclaredLost(ctx context.Context) error {
	isDeclared, err := a.store.archive.IsNewArchive(ctx)
	if !isDeclared {
		return err
	}
	if _, err := a.repairArchive(ctx, archive.RepairOptions{AcceptsStore: true, DeclaresLoss: true}); err != nil {
		return err
	}
	return a.writer.ClearNewArchive(ctx)
}

// refillGaps repairs the archive once a source has events of a gap, as after a site has reconnected.
func (a *archiver) refillGaps(ctx context.Context) error {
	start := time.Now()
	if !a.store.machine.View().HasGaps() || start.Before(a.nextGapSearch) {
		return nil
	}
	var canRefill bool
	err := a.useCurrentView(ctx, func(view *machine.View, _ time.Duration) (err error) {
		canRefill, err = view.CanRefillGap(ctx, a.writer)
		return err
	})
	a.nextGapSearch = start.Add(gapSearchPauseFactor * a.gapSearches.recordPass(time.Since(start)))
	if !canRefill {
		return err
	}
	repair, err := a.repairArchive(ctx, archive.RepairOptions{})
	if err == nil && !repair.Committed {
		return errors.New("the archive has lost further events; run `realmlog archive repair`")
	}
	return err
}
