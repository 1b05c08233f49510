package index

import (
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// scrubCursor is the next page to check: pageNumber of the first run that starts at or after position.
type scrubCursor struct {
	position   api.Position
	pageNumber int
}

// Scrub verifies about maxBytes of the index files, continuing after the
// previous call, and schedules the rebuild of a damaged file. It returns true
// when it has reached the end; the next call starts a new pass.
func (x *Index) Scrub(maxBytes int) (done bool, err error) {
	x.scrubMutex.Lock()
	defer x.scrubMutex.Unlock()
	cursor := &x.scrubCursor
	remainingPages := max(1, maxBytes/pageBytes)
	for _, r := range listSpans(x, func(r *run) bool { return r.first >= cursor.position }) {
		endPage := min(r.countPages(), cursor.pageNumber+remainingPages)
		if err := x.discardDamagedRun(r.wrapError(r.verify(cursor.pageNumber, endPage))); err != nil {
			return false, err
		}
		if endPage < r.countPages() && x.hasSpan(r) {
			*cursor = scrubCursor{position: r.first, pageNumber: endPage}
			return false, nil
		}
		remainingPages -= max(0, endPage-cursor.pageNumber)
		*cursor = scrubCursor{position: r.last + 1}
	}
	*cursor = scrubCursor{}
	return true, x.checkOpen()
}

// verify checks the footer and the pages from firstPage up to but excluding endPage.
func (r *run) verify(firstPage, endPage int) error {
	stored, err := r.readFooter()
	if err == nil && stored != r.footer {
		err = fmt.Errorf("%w: the file was replaced", bincodec.ErrCorrupt)
	}
	scanner := pageScanner{run: r}
	for pageNumber := firstPage; err == nil && pageNumber < endPage; pageNumber++ {
		_, err = scanner.readPage(pageNumber)
	}
	return err
}
