package index

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

// MaxRunEvents bounds the range of BuildRun.
const MaxRunEvents = maxRunEvents

// ReadAheadBytes is what a DetachedRun reads at once. A page follows its children in the file, so they arrive with it.
const ReadAheadBytes = readAheadPageCount * pageBytes

const readAheadPageCount = 256

// BuildRun returns the content of a run file, without event IDs, for the events of source from first to end.
func BuildRun(source Source, first api.Position, end event.Mark) ([]byte, error) {
	bounds := extent{first: first, last: end.Position}
	if first > end.Position || end.Position-first >= MaxRunEvents {
		return nil, fmt.Errorf("positions %d to %d do not fit in one index run of %d events", first, end.Position, MaxRunEvents)
	}
	table := newMemtable(first)
	for table.countEvents() < bounds.countEvents() {
		err := source.VisitEntries(table.bounds().last+1, func(entries []Entry) {
			table.add(entries[:min(len(entries), bounds.countEvents()-table.countEvents())], false)
		})
		if err != nil {
			return nil, err
		}
	}
	scratch := &Index{fs: vfs.NewMemory(), directory: "/index", source: source, resources: NewResources(ResourceOptions{PageCacheBytes: 1, FilterBytes: 1})}
	created, err := scratch.createRun(first, end, table)
	if err != nil {
		return nil, err
	}
	return vfs.ReadFile(scratch.fs, created.path)
}

// DetachedRun is a run that belongs to no Index and is read with few, large reads.
type DetachedRun struct{ run *run }

// OpenDetachedRun opens the result of BuildRun for the same first and end.
func OpenDetachedRun(resources *Resources, file *io.SectionReader, first api.Position, end event.Mark) (DetachedRun, error) {
	r := &run{path: end.String(), resources: resources, detachedFile: file}
	var err error
	r.footer, err = readFooterAt(file, file.Size())
	if err == nil && (r.extent != extent{first: first, last: end.Position} || r.chainHash != end.Hash) {
		err = fmt.Errorf("%w: the index run does not match the segment that ends at %s", bincodec.ErrCorrupt, end)
	}
	return DetachedRun{r}, err
}

// QueryIndex implements QueryFunc.
func (d DetachedRun) QueryIndex(request Request) (Response, error) {
	response, err := answerRequest(&request, []span{d.run})
	if failure, isSpanError := err.(*spanError); isSpanError { //nolint:errorlint // A run returns it unwrapped.
		// The caller's Index cannot replace this run.
		err = failure.cause
	}
	return response, err
}

// Verify checks the checksums of all pages.
func (d DetachedRun) Verify() (err error) {
	scanner := pageScanner{run: d.run}
	for pageNumber := 0; err == nil && pageNumber < d.run.countPages(); pageNumber++ {
		_, err = scanner.readPage(pageNumber)
	}
	return err
}

// ExportRun returns the content of the run file that has position first, or nil unless it ends
// by position last and has at most maxBytes. Another copy of the log can pass it to ImportRun.
func (x *Index) ExportRun(first, last api.Position, maxBytes int) ([]byte, error) {
	runs := listSpans(x, func(r *run) bool {
		return r.first <= first && first <= r.last && r.last <= last && r.countPages() < maxBytes/pageBytes
	})
	if len(runs) == 0 {
		return nil, nil
	}
	return vfs.ReadFile(x.fs, runs[0].path)
}

// ImportRun verifies and stores a result of ExportRun, which replaces the spans that it overlaps.
// It must not run concurrently with Append, CatchUp, CatchUpTo or Truncate.
func (x *Index) ImportRun(data []byte) error {
	imported, err := readFooterAt(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	if _, isAbsent := x.findExtentEnd(imported.last); isAbsent || imported.last > x.source.End() {
		return fmt.Errorf("the log lacks position %d, at which the index run ends", imported.last)
	}
	if err := verifyPages(data[:len(data)-pageBytes], imported.computeSalt(), 0); err != nil {
		return err
	}
	if err := x.fs.MkdirAll(x.directory); err != nil {
		return err
	}
	name := runName{extent: imported.extent, sequence: x.lastSequence.Add(1)}.String()
	if err := vfs.WriteFileAtomic(x.fs, x.newRun(name).path, data); err != nil {
		return err
	}
	loaded, err := x.loadRun(&gap{extent: imported.extent, runName: name})
	if err != nil {
		return err
	}
	if loaded == nil {
		return fmt.Errorf("the index run for positions %d to %d is of another history", imported.first, imported.last)
	}
	visitRuns(x.insertRun(loaded), (*run).remove)
	return x.loadFilters()
}

// insertRun returns the spans that are no longer in use. The parts of them that inserted does not cover become gaps.
func (x *Index) insertRun(inserted *run) (unused []span) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.closed.Load() {
		return []span{inserted}
	}
	start, end := x.findSpan(inserted.first), min(x.findSpan(inserted.last)+1, len(x.spans))
	unused = x.spans[start:end]
	spans := append(appendGap(slices.Clone(x.spans[:start]), inserted.first-1), inserted)
	x.invalidateHeads()
	x.setSpans(append(appendGap(spans, findEnd(unused)), x.spans[end:]...))
	return unused
}
