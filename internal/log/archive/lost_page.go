package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/event"
)

// After maxLostPageMisses, a lost page is requested once per lostPageRecheckInterval. Each poll of the scheduler of builds needs it several times.
const (
	maxLostPageMisses       = 16
	lostPageRecheckInterval = 10 * time.Second
	// searchPauseFactor times the duration of a failed search that was longer than maxCheapSearchDuration passes before the next.
	searchPauseFactor      = 10
	maxCheapSearchDuration = time.Second
)

// lostPage counts the requests that have not found a page.
type lostPage struct {
	missCount int
	checkedAt time.Time
	// searchPause is the least time from checkedAt to the next search.
	searchPause time.Duration
	// foundPage is the result of searchLostPage.
	foundPage []Entry
}

func (p lostPage) isDue() bool {
	elapsed := time.Since(p.checkedAt)
	return (p.missCount < maxLostPageMisses || elapsed >= lostPageRecheckInterval) && elapsed >= p.searchPause
}

// loadLostPage is loadPage for an entry of lostCatalogLevel. If the page is absent, the error has event.LostMessage.
func (r *Reader) loadLostPage(entry Entry) ([]Entry, error) {
	stored, _ := r.lostPages.Load(entry.Key)
	lost, _ := stored.(lostPage)
	if lost.foundPage != nil {
		return lost.foundPage, nil
	}
	if lost.isDue() {
		page, err := r.requestLostPage(entry, lostPage{missCount: lost.missCount + 1})
		if !errors.Is(err, fs.ErrNotExist) {
			return page, err
		}
	}
	return nil, fmt.Errorf("%s: object %s: %w", event.LostMessage, entry.Key+pageSuffix, fs.ErrNotExist)
}

// requestLostPage completes and stores missed if the page is absent. Concurrent callers share one search.
func (r *Reader) requestLostPage(entry Entry, missed lostPage) (page []Entry, err error) {
	if strings.HasSuffix(entry.Key, unknownSegmentKey) {
		start := time.Now()
		var result any
		result, err, _ = r.loads.Do(entry.Key, func() (any, error) { return r.searchLostPage(entry) })
		if page = result.([]Entry); err == nil {
			r.lostPages.Store(entry.Key, lostPage{foundPage: page})
		} else if duration := time.Since(start); duration > maxCheapSearchDuration {
			missed.searchPause = searchPauseFactor * duration
		}
	} else {
		page, err = r.loadPage(entry.Key)
	}
	if errors.Is(err, fs.ErrNotExist) {
		missed.checkedAt = time.Now()
		r.lostPages.Store(entry.Key, missed)
	}
	return page, err
}
