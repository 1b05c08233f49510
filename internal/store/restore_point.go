package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// findBasePoint returns nil unless the base of the plan is a restore point.
func (p *plannedRestore) findBasePoint() *machine.RestorePoint { return p.contents[p.Base].point }

// listNamedRanges returns the positions that the named source has, by machine.Log.PeerName.
func (p *plannedRestore) listNamedRanges() map[string]eventlog.Range {
	if p.request.Named == nil {
		return nil
	}
	return p.contents[p.request.Named].manifest.ListStoredRanges(p.recovery == nil)
}

// canStageNamedFirst reports whether the named source can supply what the base has lost.
func (p *plannedRestore) canStageNamedFirst() bool {
	return p.request.Named != nil && p.request.Named.Merged != nil
}

// checkPointIsComplete refuses a base that lacks an object, unless the named source has its events or the operator accepts the loss.
func (p *plannedRestore) checkPointIsComplete(ctx context.Context) error {
	point := p.findBasePoint()
	if point == nil {
		return nil
	}
	losses, err := point.ListMissing(ctx)
	if err != nil {
		return newArchiveReadError(err)
	}
	named := p.listNamedRanges()
	for _, loss := range losses {
		if supplied := named[loss.LogName]; p.canStageNamedFirst() && supplied.First <= loss.First && loss.Last <= supplied.Last {
			continue
		}
		name, realm, isFatal := point.DescribeLoss(loss)
		if isFatal || !p.request.AcceptsLoss(realm) {
			return p.newLossError(loss)
		}
		p.Omitted = append(p.Omitted, api.RestoredLog{Name: name, Position: loss.Last, Source: fmt.Sprintf("a missing object of the archive, from position %d", loss.First)})
	}
	return nil
}

func (p *plannedRestore) newLossError(loss *archive.Loss) error {
	name, realm, isFatal := p.findBasePoint().DescribeLoss(loss)
	remedy := "restore another source with --ignore-archive"
	if p.request.Named != nil {
		remedy = "pass --ignore-archive to restore only " + p.request.Named.Name
	}
	if !isFatal {
		remedy += ", or pass --ignore-copies " + realm + " to restore without those events"
	}
	return api.Errorf(api.CodeFailedPrecondition, "the archive is incomplete: it has lost events of %s from position %d (%v); copy that object back, or %s", name, loss.First, loss.Cause, remedy)
}

// stagePoint stages a base that is a restore point. If that has lost events of a backup file, it stages the file first.
func (s *Store) stagePoint(ctx context.Context, planned *plannedRestore) (*machine.Staging, error) {
	options := machine.PointOptions{Replaced: planned.listNamedRanges(), IsLocal: planned.recovery != nil, AcceptsLoss: planned.request.AcceptsLoss, RunAll: runDownloads}
	hasFallback := !options.IsLocal && planned.canStageNamedFirst()
	if hasFallback {
		options.AcceptsLoss = func(string) bool { return false }
	}
	staging, err := s.downloadPoint(ctx, planned, options)
	if _, isLoss := errors.AsType[*archive.Loss](err); isLoss && hasFallback {
		if staging, err = s.stageBackup(planned.contents[planned.request.Named]); err == nil {
			err = staging.SyncLogs()
		}
		if err != nil {
			return nil, err
		}
		options.IsLocal, options.AcceptsLoss = true, planned.request.AcceptsLoss
		staging, err = s.downloadPoint(ctx, planned, options)
	}
	if loss, isLoss := errors.AsType[*archive.Loss](err); isLoss {
		return nil, planned.newLossError(loss)
	}
	return staging, err
}

func (s *Store) downloadPoint(ctx context.Context, planned *plannedRestore, options machine.PointOptions) (*machine.Staging, error) {
	point, err := s.machine.PreparePoint(ctx, *planned.findBasePoint(), options)
	if _, isLoss := errors.AsType[*archive.Loss](err); isLoss {
		return nil, err
	} else if err != nil {
		return nil, newArchiveReadError(err)
	}
	var staging *machine.Staging
	if planned.recovery != nil {
		// The logs of a survivor get no stagedMarker, which would let an init overwrite them.
		staging, err = s.machine.StartStagingPoint(point, &planned.recovery.salvage)
	} else if staging, err = s.machine.StartStagingPoint(point, nil); err == nil {
		err = s.markStaged(staging)
	}
	if err == nil {
		err = staging.AddRestorePoint(point, runDownloads)
	}
	if err == nil {
		for name, end := range point.ListMirrorEnds() {
			planned.ShortenLog(name, end, "a lost object of the archive")
		}
	}
	return staging, err
}
