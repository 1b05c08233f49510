package shipping

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

const (
	// exportPlanPause bounds the leader's time for planning, and the rate of a backfill.
	exportPlanPause = 100 * time.Millisecond
	// exportCommitTimeout ends the wait for an append that a later plan or transfer repeats.
	exportCommitTimeout = 10 * time.Second
)

// recordExports commits the plans of the exporter, one at a time, whenever a log has grown.
func (s *Shipper) recordExports(ctx context.Context) {
	isLeader, warning := false, rate.Sometimes{Interval: time.Minute}
	stepEnded := s.exporter.EnableBackgroundSteps(s.tasks.Go)
	hasWork := func() bool {
		status := s.store.Consensus().Status()
		isLeader = status.State == api.StateLeader
		return status.Confirmed && s.exporter.HasWork(isLeader)
	}
	for s.viewChanged.WaitUntil(ctx, hasWork) == nil {
		logChanged, viewChanged := s.store.OwnLog().Changed(), s.viewChanged.Changed()
		appends, err := s.exporter.Plan(s.view.Load(), isLeader)
		if err != nil {
			warning.Do(func() { slog.Warn("cannot update the exports of every realm; retrying", "error", err) })
		}
		// A revocation takes two plans, and what is appended between them is still exported.
		if len(appends) > 0 && s.commitExportRecords(ctx, appends...) && !export.ReservesPositions(appends) {
			continue
		}
		select {
		case <-logChanged:
		case <-viewChanged:
		case <-stepEnded:
			continue
		case <-ctx.Done():
		}
		select {
		case <-time.After(exportPlanPause):
		case <-stepEnded:
		case <-ctx.Done():
			return
		}
	}
}

func (s *Shipper) commitExportRecords(ctx context.Context, appends ...api.StreamAppend) (isCommitted bool) {
	ctx, cancel := context.WithTimeout(ctx, exportCommitTimeout)
	defer cancel()
	err := s.store.CommitExportRecords(ctx, appends...)
	if err != nil {
		slog.Debug("export records were not committed", "error", err)
	}
	return err == nil
}

// restrictSource limits source, the log of origin, to what the realm remote may have.
func (h *linkHandler) restrictSource(source *transfer.Source, origin, remote string) error {
	var relayed *replica.Mirror
	if origin != h.config.Realm {
		h.mirrors.AddOrigin(origin)
		relayed = h.mirrors.FindMirror(origin).Mirror
	}
	return h.exporter.RestrictSource(source, relayed, remote, func(request api.StreamAppend) { go h.commitExportRecords(h.ctx, request) })
}

// isMirrorFiltered considers only the indexed events, so that the status never waits for a backlog.
func (s *Shipper) isMirrorFiltered(status api.MirrorStatus) bool {
	if !s.policy.IsUpstream(status.Realm) || s.policy.IsStandbyCopy(status.Realm) {
		return false
	}
	mirror, _ := s.store.View().OpenSnapshot(status.Realm)
	if mirror.Log == nil {
		return false
	}
	isFiltered, _ := mirror.IsFiltered(status.Position - api.Position(status.UnindexedEvents)) // Reads report the error.
	return isFiltered
}

// ArePartitionsExported reports whether realm has been sent the local partitions, or needs no export of them.
func (s *Shipper) ArePartitionsExported(realm string, partitions []string) (bool, error) {
	return s.exporter.ArePartitionsExported(realm, partitions)
}

// HidesLineage reports whether one of realms may get the local partition, but not every other one.
func (s *Shipper) HidesLineage(realms []string, partition string) (bool, error) {
	return s.exporter.HidesLineage(realms, partition)
}
