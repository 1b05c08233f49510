package replica

import (
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

const (
	// minFailureDuration outlasts an election, and the first transfers of a new subscriber.
	minFailureDuration = 10 * time.Second
	// maxFailureGap exceeds MaxRetryDelay and the timeout of a source's read from its archive.
	maxFailureGap = 30 * time.Second
)

// linkFailure is a series of failed transfers over links, during which the log has ended at end.
type linkFailure struct {
	firstTime, lastTime time.Time
	end                 api.Position
	err                 error
}

func (f linkFailure) continuesAt(now time.Time, end api.Position) bool {
	return f.err != nil && f.end == end && now.Sub(f.lastTime) < maxFailureGap
}

func (f *linkFailure) record(now time.Time, end api.Position, err error) {
	if !f.continuesAt(now, end) {
		f.firstTime, f.end = now, end
	}
	f.lastTime, f.err = now, err
}

// FindLinkFailure returns the last error of the transfers over links, if they keep failing while a link offers later events.
func (m *Mirror) FindLinkFailure(now time.Time, view *plan.View) error {
	m.mutex.Lock()
	failure, log := m.linkFailure, m.state.log
	m.mutex.Unlock()
	if log == nil || !failure.continuesAt(now, log.End()) || failure.lastTime.Sub(failure.firstTime) < minFailureDuration || view.FindOfferedEnd(m.Origin) <= failure.end {
		return nil
	}
	return failure.err
}
