package index

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	runNameFormat   = "%016x-%016x-%x.run"
	temporarySuffix = ".tmp"
)

// runName is the name of a run file. The sequence number keeps the deletion of
// a replaced run from hitting a new run of the same extent.
type runName struct {
	extent
	sequence uint64
}

func (n runName) String() string { return fmt.Sprintf(runNameFormat, n.first, n.last, n.sequence) }

func parseRunName(text string) (name runName, isValid bool) {
	_, err := fmt.Sscanf(text, runNameFormat, &name.first, &name.last, &name.sequence)
	return name, err == nil && name.String() == text && name.first <= name.last
}

// Open loads the runs in directory that match source and deletes the others.
// With Options.IndexIDs it also rebuilds what they do not cover, as far as the
// log is intact; otherwise that is left to Maintain and to queries.
func Open(filesystem vfs.FS, directory string, source Source, options Options) (*Index, error) {
	x := &Index{fs: filesystem, directory: directory, source: source, remote: options.Remote, resources: options.Resources, indexIDs: options.IndexIDs, idKey: options.IDKey}
	if x.indexIDs {
		x.heads.maxBytes = int(x.resources.options.HeadCacheBytes)
	}
	spans, err := x.loadSpans()
	x.setSpans(appendGap(spans, source.End()))
	if err == nil {
		err = x.loadFilters()
	}
	for worked := x.indexIDs; worked && err == nil; {
		var rebuildErr error
		worked, rebuildErr = x.rebuildAnyGap()
		if rebuildErr != nil {
			slog.Warn("index rebuild is postponed", "directory", directory, "error", rebuildErr)
		}
	}
	if err != nil {
		x.Close()
		return nil, fmt.Errorf("open index %s: %w", directory, err)
	}
	x.resources.register(x)
	return x, nil
}

// listRuns deletes temporary files and returns the runs by first position, the longest and newest first.
func (x *Index) listRuns() ([]runName, error) {
	fileNames, err := x.fs.List(x.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var names []runName
	for _, fileName := range fileNames {
		if name, isValid := parseRunName(fileName); isValid {
			names = append(names, name)
			x.lastSequence.Store(max(x.lastSequence.Load(), name.sequence))
		} else if strings.HasSuffix(fileName, temporarySuffix) {
			x.newRun(fileName).remove()
		}
	}
	slices.SortFunc(names, func(a, b runName) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.last, a.last), cmp.Compare(b.sequence, a.sequence))
	})
	return names, nil
}

// loadSpans also returns the spans that it has loaded before a failure.
func (x *Index) loadSpans() ([]span, error) {
	names, err := x.listRuns()
	if err != nil {
		return nil, err
	}
	var spans []span
	for _, name := range names {
		if _, isAbsent := x.findExtentEnd(name.last); isAbsent || name.first <= findEnd(spans) || name.last > x.source.End() {
			// The input of a completed merge, or a run for events that the log has lost or dropped.
			obsolete := x.newRun(name.String())
			if _, err := obsolete.readFooter(); errors.Is(err, bincodec.ErrNewerFormat) {
				return spans, obsolete.wrapError(err)
			}
			obsolete.remove()
			continue
		}
		unverified := &gap{extent: name.extent, runName: name.String()}
		switch loaded, err := x.loadRun(unverified); {
		case errors.Is(err, bincodec.ErrCorrupt):
			spans = append(appendGap(spans, name.first-1), unverified)
		case err != nil:
			return spans, err
		case loaded != nil:
			spans = append(appendGap(spans, name.first-1), loaded)
		}
	}
	return spans, nil
}

func (x *Index) newRun(fileName string) *run {
	return &run{fs: x.fs, path: filepath.Join(x.directory, fileName), resources: x.resources}
}

// loadRun opens the run that unverified names. If the file is damaged or
// describes other events, it deletes the file and returns nil. An error that
// wraps bincodec.ErrCorrupt means that the log is damaged.
func (x *Index) loadRun(unverified *gap) (*run, error) {
	mark, err := x.source.MarkAt(unverified.last)
	if err != nil {
		return nil, err
	}
	r := x.newRun(unverified.runName)
	r.footer, err = r.readFooter()
	if err == nil && (r.extent != unverified.extent || r.chainHash != mark.Hash || r.hasIDs() != x.indexIDs) {
		err = fmt.Errorf("%w: the run does not match the log at %s", bincodec.ErrCorrupt, mark)
	}
	if err == nil && r.idKey != x.idKey {
		err = errOtherIDKey
	}
	if err == nil {
		err = r.loadFences()
	}
	switch {
	case errors.Is(err, bincodec.ErrCorrupt):
		logDiscardedRun(r.wrapError(err))
		r.remove()
		return nil, nil
	case err != nil:
		r.release()
		return nil, fmt.Errorf("index file %s: %w", r.path, err)
	}
	return r, nil
}

func logDiscardedRun(cause error) {
	slog.Warn("rebuilding an index file from the event log", "cause", cause)
}
