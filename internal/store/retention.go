package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// MinRetentionBytes is the lowest RetentionConfig.MaxBytes that an operator may set.
	MinRetentionBytes = 32 << 20
	// Space is freed by whole files, so a budget has at least filesPerBudget of them.
	filesPerBudget  = 128
	maxSegmentBytes = 16 << 20
	// A mirror keeps up to three segments, so the budget also has filesPerMirror for each. Smaller ones than minSegmentBytes cost more than they free.
	filesPerMirror  = 4
	minSegmentBytes = 64 << 10
	// Deletion starts 1/budgetMarginDivisor below the budget, which covers the growth between two passes.
	budgetMarginDivisor = 8
	// Passes are retentionInterval apart, or measurementPauseFactor times the cost of measuring the files.
	retentionInterval      = time.Second
	measurementPauseFactor = 100
	// usageInterval replaces retentionInterval on a node without a budget.
	usageInterval = 10 * time.Second
	// maxReleasesPerPass bounds how long released files and the status wait.
	maxReleasesPerPass = 256
)

// RetentionConfig is the budget of a node. A zero field sets no limit.
type RetentionConfig struct {
	// MaxBytes bounds the events and their indexes.
	MaxBytes int64 `yaml:"max_bytes,omitempty"`
	// MaxAge is how long a segment stays on the nodes after its upload.
	MaxAge time.Duration `yaml:"max_age,omitempty"`
}

func (c RetentionConfig) computeSegmentBytes() int64 {
	return min(cmp.Or(c.MaxBytes/filesPerBudget, maxSegmentBytes), maxSegmentBytes)
}

// computeSegmentLimit returns an eventlog.Options.SegmentLimit.
func (c RetentionConfig) computeSegmentLimit(mirrorCount int) int64 {
	if c.MaxBytes == 0 || mirrorCount == 0 {
		return 0
	}
	return max(c.MaxBytes/int64(filesPerMirror*mirrorCount), minSegmentBytes)
}

func (c RetentionConfig) computeExcessBytes(usedBytes int64) int64 {
	if c.MaxBytes == 0 {
		return 0
	}
	return usedBytes - c.MaxBytes + c.MaxBytes/budgetMarginDivisor
}

// runRetention measures the logs, and keeps them within the budget.
func (s *Store) runRetention(ctx context.Context) error {
	hasBudget, interval := s.config.Retention != RetentionConfig{}, usageInterval
	if hasBudget {
		interval = retentionInterval
	}
	var measurements passCosts
	for ctx.Err() == nil {
		s.resources.SegmentLimit().Store(s.config.Retention.computeSegmentLimit(len(s.machine.View().Histories())))
		start := time.Now()
		usedBytes := s.measureLogs()
		pause := max(interval, measurementPauseFactor*measurements.recordPass(time.Since(start)))
		var err error
		if s.consensus.Status().Confirmed {
			err = s.commitUpstreamMark(ctx)
			if hasBudget {
				err = errors.Join(err, s.deleteExcess(ctx, s.config.Retention.computeExcessBytes(usedBytes)))
			}
		}
		s.recordUsage(usedBytes, errors.Join(err, s.readOwnLogBlocker()))
		_ = notify.Sleep(ctx, min(pause, maxMeasurementPause))
	}
	return nil
}

func (s *Store) deleteExcess(ctx context.Context, excessBytes int64) error {
	if s.archive == nil {
		return nil
	}
	return errors.Join(s.releaseSegments(ctx, excessBytes), s.machine.DropReleased())
}

// releaseSegments releases the segments that exceed the budget, oldest first.
func (s *Store) releaseSegments(ctx context.Context, excessBytes int64) error {
	request := machine.ReleaseRequest{Failures: map[string]error{}}
	for range maxReleasesPerPass {
		view := s.machine.View()
		if s.config.Retention.MaxAge > 0 {
			request.ExpiredAge = s.archiveClock.readAge(view.ArchiveAge()) - s.config.Retention.MaxAge
		}
		if request.NeedsSpace = excessBytes > 0; !request.NeedsSpace && request.ExpiredAge <= 0 {
			break
		}
		release, found := view.PlanRelease(ctx, request)
		if !found {
			break
		}
		if err := cmp.Or(s.commit(ctx, release.Command), s.paceUpload(ctx, int(release.LocalBytes))); err != nil {
			return err
		}
		excessBytes -= release.LocalBytes
	}
	return cmp.Or(slices.Collect(maps.Values(request.Failures))...)
}

// ObserveArchivedMark notes how far another realm says that it has archived the own log.
func (s *Store) ObserveArchivedMark(mark event.Mark) {
	if mark.Position > s.machine.View().UpstreamArchivedMark().Position {
		s.upstreamMark.Store(&mark)
	}
}

// commitUpstreamMark commits the last observed mark if the own log has its chain hash.
func (s *Store) commitUpstreamMark(ctx context.Context) error {
	mark, view := s.upstreamMark.Swap(nil), s.machine.View()
	// A leader of format version 2 would delete up to the mark.
	if mark == nil || view.FormatVersion() < format.V3 || mark.Position <= view.UpstreamArchivedMark().Position || mark.Position > view.Position() || !s.OwnLog().Contains(*mark) {
		return nil
	}
	return s.commit(ctx, machine.EncodeUpstreamArchived(*mark))
}
