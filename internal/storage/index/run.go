package index

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sync/atomic"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/vfs"
)

const runFormatVersion = 1

// footer is the last page of a run file. The sections before it are the tree
// and, if the run has IDs, the ID entries, the fences, the ID filter and the
// stream filter.
type footer struct {
	extent
	// chainHash is the log's hash at last. It ties the run to one history.
	chainHash     event.ChainHash
	treePageCount int
	streamCount   int
	// streamFilterBlocks is 0 if the run has no IDs.
	streamFilterBlocks int
	// commonPrefix is shared by the names of all streams in the run.
	commonPrefix string
}

func (f *footer) hasIDs() bool { return f.streamFilterBlocks > 0 }

// countPages does not count the footer.
func (f *footer) countPages() int {
	if !f.hasIDs() {
		return f.treePageCount
	}
	idPageCount := countWordPages(f.countEvents())
	return f.treePageCount + idPageCount + countWordPages(idPageCount) +
		countWordPages(countIDFilterBlocks(f.countEvents())*filterBlockWords) + countWordPages(f.streamFilterBlocks*filterBlockWords)
}

func (f *footer) computeSalt() uint32 {
	return binary.LittleEndian.Uint32(f.chainHash[:]) ^ uint32(f.first)*0x9e3779b1
}

func (f *footer) encode() []byte {
	payload := event.AppendMark(nil, event.Mark{Position: f.last, Hash: f.chainHash})
	for _, count := range []int{f.countEvents(), f.treePageCount, f.streamCount, f.streamFilterBlocks} {
		payload = binary.AppendUvarint(payload, uint64(count))
	}
	payload = codec.AppendBytes(payload, f.commonPrefix)
	padding := make([]byte, pageBytes-len(codec.EncodeEnvelope(runFormatVersion, payload)))
	return codec.EncodeEnvelope(runFormatVersion, append(payload, padding...))
}

func decodeFooter(page []byte) (footer, error) {
	payload, err := codec.DecodeEnvelope(page, runFormatVersion)
	if err != nil {
		return footer{}, err
	}
	reader := codec.NewReader(payload)
	readCount := func() int { return int(min(reader.Uvarint(), math.MaxInt32)) }
	mark, eventCount := event.ReadMark(reader), readCount()
	result := footer{
		extent: extent{first: mark.Position + 1 - api.Position(eventCount), last: mark.Position}, chainHash: mark.Hash,
		treePageCount: readCount(), streamCount: readCount(), streamFilterBlocks: readCount(), commonPrefix: reader.Text(),
	}
	if reader.Err() != nil || eventCount == 0 || eventCount > maxRunEvents || result.treePageCount == 0 ||
		result.streamCount > eventCount || len(result.commonPrefix) > MaxNameBytes {
		return footer{}, errMalformedPage
	}
	return result, nil
}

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
	fences                 region[uint64]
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
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO) {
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

func (r *run) allocateIDSections() {
	r.fences = allocateRegion[uint64](countWordPages(r.countEvents()))
	r.idFilter = newFilter(countIDFilterBlocks(r.countEvents()))
}

// listResidentSections returns the sections that stay in memory, in file order.
func (r *run) listResidentSections() []*region[uint64] {
	return []*region[uint64]{&r.fences, &r.idFilter.region, &r.streamFilter.region}
}

func (r *run) loadResidentSections() error {
	if !r.hasIDs() {
		return nil
	}
	r.allocateIDSections()
	r.streamFilter = newFilter(r.streamFilterBlocks)
	scanner := pageScanner{run: r}
	pageNumber := r.treePageCount + countWordPages(r.countEvents())
	for _, section := range r.listResidentSections() {
		if err := scanner.readWords(section.items, pageNumber); err != nil {
			return err
		}
		pageNumber += countWordPages(len(section.items))
	}
	return nil
}

// release frees the memory and the descriptor of a run that is in no Index.
func (r *run) release() {
	for _, section := range r.listResidentSections() {
		section.free()
	}
	r.isReleased.Store(true)
	r.resources.files.Remove(r)
}

// remove also deletes the file. If that fails, the next Open deletes it.
func (r *run) remove() {
	_ = r.fs.Remove(r.path)
	r.release()
}
