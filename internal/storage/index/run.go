package index

import (
	"fmt"
	"sync/atomic"

	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/vfs"
)

// run is the immutable index file of one extent.
type run struct {
	footer
	fs         vfs.FS
	path       string
	resources  *Resources
	isReleased atomic.Bool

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

// markDamage wraps in codec.ErrCorrupt the errors that mean that a file's content is lost.
func markDamage(err error) error {
	if vfs.IsDataLoss(err) {
		return fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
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
	page := make([]byte, pageBytes)
	size, err := file.Size()
	if err == nil {
		_, err = file.ReadAt(page, max(0, size-pageBytes))
	}
	if err != nil {
		return footer{}, markDamage(err)
	}
	result, err := decodeFooter(page)
	if expectedSize := int64(result.countPages()+1) * pageBytes; err == nil && size != expectedSize {
		err = fmt.Errorf("%w: the file has %d bytes, expected %d", codec.ErrCorrupt, size, expectedSize)
	}
	return result, err
}

// readPages fills buffer with verified pages from pageNumber on.
func (r *run) readPages(buffer []byte, pageNumber int) error {
	if err := r.resources.readFile(r, buffer, int64(pageNumber)*pageBytes); err != nil {
		return markDamage(err)
	}
	return verifyPages(buffer, r.computeSalt(), pageNumber)
}

func (r *run) readCachedPage(pageNumber int) ([]byte, error) {
	key := pageKey{run: r, pageNumber: pageNumber}
	if page, found := r.resources.pages.Get(key); found {
		return page, nil
	}
	page := make([]byte, pageBytes)
	if err := r.readPages(page, pageNumber); err != nil {
		return nil, err
	}
	r.resources.pages.Add(key, page)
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
