package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/kolvana/realmlog/internal/event"
)

// After maxLostPageMisses, a lost page is requested once per lostPageRecheckInterval. Each poll of the scheduler of builds needs it several times.
const (
	maxLostPageMisses       = 16
	lostPageRecheckInterval = 10 * time.Second
)

// lostPage counts the requests that have not found a page.
type lostPage struct {
	missCount int
	checkedAt time.Time
}

// loadLostPage is loadPage for the last segment of the archive that a new one has replaced. If that is absent, the error has event.LostMessage.
func (r *Reader) loadLostPage(segmentKey string) ([]Entry, error) {
	stored, _ := r.lostPages.Load(segmentKey)
	if lost, _ := stored.(lostPage); lost.missCount < maxLostPageMisses || time.Since(lost.checkedAt) >= lostPageRecheckInterval {
		page, err := r.loadPage(segmentKey)
		if !errors.Is(err, fs.ErrNotExist) {
			return page, err
		}
		r.lostPages.Store(segmentKey, lostPage{missCount: lost.missCount + 1, checkedAt: time.Now()})
	}
	return nil, fmt.Errorf("%s: object %s: %w", event.LostMessage, segmentKey+pageSuffix, fs.ErrNotExist)
}
