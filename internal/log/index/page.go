package index

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/timeslice"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// A run file is an array of pages. Each page but the footer ends with a checksum.
const (
	pageBytes        = 2048
	pagePayloadBytes = pageBytes - 4
	wordsPerPage     = pagePayloadBytes / 8
	// batchPageCount is the count of pages in one sequential read or write.
	batchPageCount = 32
	// yieldPageCount is a few hundred microseconds of work.
	yieldPageCount = 4
	// syncPageCount bounds the unsynced pages of a merge, whose writeback would delay the syncs of the WAL.
	syncPageCount = 128 * batchPageCount
)

func countWordPages(wordCount int) int { return (wordCount + wordsPerPage - 1) / wordsPerPage }

// computePageChecksum covers salt and pageNumber too, so that an intact page of
// another run or from another offset is rejected.
func computePageChecksum(page []byte, salt uint32, pageNumber int) uint32 {
	return bincodec.Checksum(page[:pagePayloadBytes]) ^ (salt + uint32(pageNumber))
}

func verifyPages(pages []byte, salt uint32, pageNumber int) error {
	for ; len(pages) > 0; pages, pageNumber = pages[pageBytes:], pageNumber+1 {
		if binary.LittleEndian.Uint32(pages[pagePayloadBytes:]) != computePageChecksum(pages, salt, pageNumber) {
			return fmt.Errorf("%w: checksum mismatch in page %d", bincodec.ErrCorrupt, pageNumber)
		}
	}
	return nil
}

func decodeWord(page []byte, wordIndex int) uint64 {
	return binary.LittleEndian.Uint64(page[8*wordIndex:])
}

// pageWriter writes the pages of a file in order. After a failure it discards
// its input and keeps the error in err.
type pageWriter struct {
	file vfs.File
	salt uint32
	// checkCanceled can abort a long merge.
	checkCanceled func() error
	buffer        []byte
	pageCount     int
	err           error
}

// writePage pads payload with zeros and returns the number of its page.
func (w *pageWriter) writePage(payload []byte) int {
	if len(w.buffer) == batchPageCount*pageBytes {
		w.flush()
	}
	w.buffer = append(w.buffer, make([]byte, pageBytes)...)
	page := w.buffer[len(w.buffer)-pageBytes:]
	copy(page, payload)
	binary.LittleEndian.PutUint32(page[pagePayloadBytes:], computePageChecksum(page, w.salt, w.pageCount))
	w.pageCount++
	if w.pageCount%yieldPageCount == 0 {
		timeslice.Yield()
	}
	return w.pageCount - 1
}

// writeWords starts a new page and writes words, wordsPerPage to a page.
func (w *pageWriter) writeWords(words []uint64) {
	var payload [pagePayloadBytes]byte
	for len(words) > 0 {
		count := min(len(words), wordsPerPage)
		for wordIndex, word := range words[:count] {
			binary.LittleEndian.PutUint64(payload[8*wordIndex:], word)
		}
		w.writePage(payload[:8*count])
		words = words[count:]
	}
}

func (w *pageWriter) flush() {
	if w.err == nil {
		w.err = w.checkCanceled()
	}
	if w.err == nil {
		_, w.err = w.file.WriteAt(w.buffer, int64(w.pageCount*pageBytes-len(w.buffer)))
	}
	if w.err == nil && w.pageCount%syncPageCount == 0 {
		w.err = w.file.Sync()
	}
	w.buffer = w.buffer[:0]
}

// pageScanner reads the pages of a run in ascending order, past the cache.
type pageScanner struct {
	run       *run
	buffer    []byte
	firstPage int
}

// readPage returns a page that is valid until the next call.
func (s *pageScanner) readPage(pageNumber int) ([]byte, error) {
	if pageNumber < s.firstPage || (pageNumber-s.firstPage)*pageBytes >= len(s.buffer) {
		byteCount := min(batchPageCount, s.run.countPages()-pageNumber) * pageBytes
		s.buffer, s.firstPage = slices.Grow(s.buffer[:0], byteCount)[:byteCount], pageNumber
		if err := s.run.readPages(s.buffer, pageNumber); err != nil {
			s.buffer = nil
			return nil, err
		}
	}
	return s.buffer[(pageNumber-s.firstPage)*pageBytes:][:pageBytes], nil
}

// readSection fills words with what writeWords wrote to a section.
func (r *run) readSection(source section, words []uint64) error {
	s, pageNumber := pageScanner{run: r}, r.findSection(source)
	for ; len(words) > 0; pageNumber++ {
		page, err := s.readPage(pageNumber)
		if err != nil {
			return err
		}
		count := min(len(words), wordsPerPage)
		for wordIndex := range count {
			words[wordIndex] = decodeWord(page, wordIndex)
		}
		words = words[count:]
	}
	return nil
}
