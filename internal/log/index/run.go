package index

import (
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// run is the immutable index file of one extent.
type run struct {
	footer
	fs         vfs.FS
	path       string
	resources  *Resources
	isReleased atomic.Bool
	// detachedFile replaces fs in a DetachedRun.
	detachedFile io.ReaderAt

	// The fields below are set if hasIDs. Once the run is in an Index, they may be
	// used only under Index.mutex, because they are freed when it is removed.

	// fences has the first entry of each ID page.
	fences region[uint64]
	// The filters are resident only within the budget. See runFilter.
	idFilter, streamFilter filter
}

func (r *run) bounds() extent { return r.extent }

func (r *run) wrapError(err error) error {
	if err == nil {
		return nil
	}
	return &spanError{span: r, cause: fmt.Errorf("index file %s: %w", r.path, err)}
}

// markDamage wraps in bincodec.ErrCorrupt the errors that mean that a file's content is lost.
func markDamage(err error) error {
	if vfs.IsDataLoss(err) {
		return fmt.Errorf("%w: %w", bincodec.ErrCorrupt, err)
	}
	return err
}

// readFooter opens the file by its path, so it also detects a deleted or replaced file.
func (r *run) readFooter() (footer, error) {
	file, err := r.fs.Open(r.path)
	if err != nil {
		return footer{}, markDamage(err)
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil {
		return footer{}, markDamage(err)
	}
	return readFooterAt(file, size)
}

func readFooterAt(file io.ReaderAt, size int64) (footer, error) {
	page := make([]byte, pageBytes)
	if _, err := file.ReadAt(page, max(0, size-pageBytes)); err != nil {
		return footer{}, markDamage(err)
	}
	result, err := decodeFooter(page)
	if expectedSize := int64(result.countPages()+1) * pageBytes; err == nil && size != expectedSize {
		err = fmt.Errorf("%w: the file has %d bytes, expected %d", bincodec.ErrCorrupt, size, expectedSize)
	}
	return result, err
}

// readPages fills buffer with verified pages from pageNumber on.
func (r *run) readPages(buffer []byte, pageNumber int) error {
	var err error
	if r.detachedFile != nil {
		_, err = r.detachedFile.ReadAt(buffer, int64(pageNumber)*pageBytes)
	} else {
		err = r.resources.readFile(r, buffer, int64(pageNumber)*pageBytes)
	}
	if err != nil {
		return markDamage(err)
	}
	return verifyPages(buffer, r.computeSalt(), pageNumber)
}

func (r *run) readCachedPage(pageNumber int) ([]byte, error) {
	key := pageKey{run: r, pageNumber: pageNumber}
	if page, found := r.resources.pages.Get(key); found {
		return page, nil
	}
	if r.detachedFile != nil {
		return r.readAhead(pageNumber)
	}
	page := make([]byte, pageBytes)
	if err := r.readPages(page, pageNumber); err != nil {
		return nil, err
	}
	r.resources.pages.Add(key, page)
	return page, nil
}

// readAhead returns a page, and caches it together with the preceding ones.
func (r *run) readAhead(pageNumber int) (page []byte, _ error) {
	firstNumber := max(0, pageNumber+1-readAheadPageCount)
	pages := make([]byte, (pageNumber+1-firstNumber)*pageBytes)
	if err := r.readPages(pages, firstNumber); err != nil {
		return nil, err
	}
	for number := firstNumber; number <= pageNumber; number++ {
		page = slices.Clone(pages[(number-firstNumber)*pageBytes:][:pageBytes])
		r.resources.pages.Add(pageKey{run: r, pageNumber: number}, page)
	}
	return page, nil
}

func (r *run) newCursor() *treeCursor {
	return &treeCursor{readPage: r.readCachedPage, pageCount: r.treePageCount, base: r.first}
}

func (r *run) loadFences() error {
	r.fences = allocateRegion[uint64](r.idPageCount)
	return r.readSection(fenceSection, r.fences.items)
}

// release frees the memory and the descriptor of a run that is in no Index.
func (r *run) release() {
	r.fences.free()
	r.idFilter.free()
	r.streamFilter.free()
	r.isReleased.Store(true)
	r.resources.files.Remove(r)
}

// remove also deletes the file. If that fails, the next Open deletes it.
func (r *run) remove() {
	_ = r.fs.Remove(r.path)
	r.release()
}
