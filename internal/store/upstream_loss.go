package store

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	// upstreamLossFile exists while the last answer of the uplink has reported a loss, so that a restart during a cut deletes nothing.
	upstreamLossFile = "upstream-loss"
	// lossCheckInterval separates the checks that precede no deletion.
	lossCheckInterval = 10 * time.Second
	// lossCheckTimeout bounds the wait for one answer. A later one still updates the state.
	lossCheckTimeout = 5 * time.Second
	// maxUnansweredDuration covers a restart or a handover of the link. After it, a realm counts as cut off and deletes what was reported as archived.
	maxUnansweredDuration = 20 * time.Second
)

var errUpstreamLoss = errors.New("the archive of the uplink has lost events of which this realm may have the last copy; copy its old segments back, " +
	"or back up this realm and create an empty object named " + archive.AcceptLossKey + " at the archive.url of the uplink")

// upstreamLoss tracks whether events that the uplink has once reported as archived were lost with that archive.
type upstreamLoss struct {
	store                  *Store
	isReported, isChecking atomic.Bool
	// checkedAt and unansweredSince belong to the caller of refreshState.
	checkedAt, unansweredSince time.Time
}

// KeepsLostEvents reports whether retention keeps the own log because of errUpstreamLoss.
// Once the floor has reached the archived mark, refreshState no longer updates that error.
func (s *Store) KeepsLostEvents() bool {
	view := s.machine.View()
	return errors.Is(s.readOwnLogBlocker(), errUpstreamLoss) && view.UpstreamArchivedMark().Position > view.Floor().Position
}

func (s *Store) loadUpstreamLoss() *upstreamLoss {
	loss := &upstreamLoss{store: s}
	_, err := vfs.ReadFile(s.config.FS, s.buildPath(upstreamLossFile))
	loss.isReported.Store(!errors.Is(err, fs.ErrNotExist))
	return loss
}

// refreshState asks the uplink before each deletion of own events. So does a node that stays over its budget, because it may lead during a later cut.
// It reports whether a due deletion must wait for an answer. Without one, isReported stays as it is.
func (l *upstreamLoss) refreshState(ctx context.Context, isDeletionDue bool) (awaitsAnswer bool) {
	s := l.store
	view := s.machine.View()
	if view.UpstreamArchivedMark().Position <= view.Floor().Position || !isDeletionDue && time.Since(l.checkedAt) < lossCheckInterval {
		return false
	}
	l.checkedAt = time.Now()
	if !isDeletionDue && !l.isReported.Load() && s.config.Retention.computeExcessBytes(s.measureLogs()) <= 0 {
		return false
	}
	if l.requestAnswer(ctx, view) {
		l.unansweredSince = time.Time{}
		return false
	}
	if l.unansweredSince.IsZero() {
		l.unansweredSince = l.checkedAt
	}
	return isDeletionDue && time.Since(l.unansweredSince) < maxUnansweredDuration
}

// requestAnswer reports whether the uplink has answered within lossCheckTimeout.
func (l *upstreamLoss) requestAnswer(ctx context.Context, view *machine.View) bool {
	if l.isChecking.Swap(true) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, lossCheckTimeout)
	var isAnswered atomic.Bool
	go func() {
		defer cancel()
		defer l.isChecking.Store(false)
		if hasLoss, err := view.CheckUpstreamLoss(); err == nil && l.store.lifetime.Err() == nil {
			l.saveState(hasLoss)
			isAnswered.Store(true)
		}
	}()
	<-ctx.Done()
	return isAnswered.Load()
}

func (l *upstreamLoss) saveState(hasLoss bool) {
	if l.isReported.Swap(hasLoss) == hasLoss {
		return
	}
	disk, path := l.store.config.FS, l.store.buildPath(upstreamLossFile)
	if hasLoss {
		slog.Warn("retention keeps the own log", "reason", errUpstreamLoss, "write_error", vfs.WriteFileAtomic(disk, path, nil))
	} else {
		slog.Info("retention continues in the own log", "write_error", disk.Remove(path))
	}
}
