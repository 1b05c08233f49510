package machine

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// archiveError is retried like ErrMirrorBehind. Its cause is only text, because it must not be taken for a failure of this node.
type archiveError string

func (e archiveError) Error() string        { return string(e) }
func (e archiveError) Is(target error) bool { return target == ErrMirrorBehind }

// archiveLocator is the indexedlog.Locator and the index.Directory of the archived segments of one log.
type archiveLocator struct {
	// reader is nil on a node without an archive.
	reader *archive.Reader
	log    archive.Log
	// view, unless nil, has the committed gaps of log.
	view *View
}

func (m *Machine) openArchived(name string) archiveLocator {
	view := m.View()
	return archiveLocator{reader: m.config.Archive, log: archive.Log{Name: name, Catalog: view.ArchivedLog(name).Catalog}, view: view}
}

func (l archiveLocator) convertError(err error) error {
	if err == nil {
		return nil
	}
	if lost, isGap := errors.AsType[*archive.GapError](err); isGap && l.view != nil {
		return newGapError(l.view.describeGap(l.log.Name, lost.Gap))
	}
	return archiveError(fmt.Sprintf("cannot read log %s from the archive: %v", l.log.Name, err))
}

// checkNothingLost is archive.Reader.CheckNothingLost, and needs no store if end is 0.
func (l archiveLocator) checkNothingLost(end api.Position) error {
	if end == 0 {
		return nil
	}
	return l.convertError(l.reader.CheckNothingLost(l.log.Catalog, end))
}

func (l archiveLocator) End() api.Position { return l.log.Catalog.End.Position }

func (l archiveLocator) Locate(position api.Position) (eventlog.Range, indexedlog.SegmentReader, error) {
	if l.view != nil {
		for _, gap := range l.view.ArchivedLog(l.log.Name).Gaps {
			if gap.Contains(position) {
				return eventlog.Range{}, nil, newGapError(l.view.describeGap(l.log.Name, gap))
			}
		}
	}
	if l.reader == nil {
		return eventlog.Range{}, nil, l.convertError(errNoArchive)
	}
	positions, reader, err := l.reader.OpenLog(l.log).Locate(position)
	return positions, archivedSegment{reader: reader, locator: l}, l.convertError(err)
}

func (l archiveLocator) FindStream(stream string, maxVersion api.Version, limit api.Position) (first, last api.Position, err error) {
	if l.reader == nil {
		return limit, limit, nil
	}
	first, last, err = l.reader.OpenLog(l.log).FindStream(stream, maxVersion, limit)
	return first, last, l.convertError(err)
}

func (l archiveLocator) ListStreams(prefix, after string, count int, limit api.Position) (names []string, isCovered bool, err error) {
	if l.reader == nil {
		return nil, false, nil
	}
	names, isCovered, err = l.reader.OpenLog(l.log).ListStreams(prefix, after, count, limit)
	return names, isCovered, l.convertError(err)
}

func (l archiveLocator) FindPrefixStart(prefix string, first, last api.Position) (api.Position, error) {
	if l.reader == nil {
		return first, nil
	}
	start, err := l.reader.OpenLog(l.log).FindPrefixStart(prefix, first, last)
	return start, l.convertError(err)
}

type archivedSegment struct {
	reader  indexedlog.SegmentReader
	locator archiveLocator
}

func (s archivedSegment) ReadBlocks(buffer []byte, positions eventlog.Range, maxBytes int) ([]byte, error) {
	buffer, err := s.reader.ReadBlocks(buffer, positions, maxBytes)
	return buffer, s.locator.convertError(err)
}

func (s archivedSegment) QueryIndex(request index.Request) (index.Response, error) {
	response, err := s.reader.QueryIndex(request)
	return response, s.locator.convertError(err)
}

// findNewest returns the latest state of the mirror, or nil unless it is placed.
func (l *mirrorLocator) findNewest() *History {
	history, current := l.latest.Load(), &l.machine.View().state
	if history == nil {
		return nil
	}
	if index := current.findLogName(history.LogName()); index >= 0 && current.histories[index].Watermark.Position >= history.Watermark.Position {
		return current.histories[index]
	}
	return history
}

// openDirectory returns a directory that knows nothing unless position is released, so that other reads need no archive.
func (l *mirrorLocator) openDirectory(position api.Position) archiveLocator {
	if history := l.findNewest(); history != nil && position <= history.Placement.Released().Position {
		return l.machine.openArchived(history.LogName())
	}
	return archiveLocator{}
}

func (l *mirrorLocator) FindStream(stream string, maxVersion api.Version, limit api.Position) (first, last api.Position, _ error) {
	return l.openDirectory(limit).FindStream(stream, maxVersion, limit)
}

func (l *mirrorLocator) ListStreams(prefix, after string, count int, limit api.Position) (names []string, isCovered bool, _ error) {
	return l.openDirectory(limit).ListStreams(prefix, after, count, limit)
}

func (l *mirrorLocator) FindPrefixStart(prefix string, first, last api.Position) (api.Position, error) {
	return l.openDirectory(first).FindPrefixStart(prefix, first, last)
}

// deletedPrefix is a indexedlog.Locator that knows, without I/O, the lineage up to the last position that nodes may have deleted.
type deletedPrefix interface {
	describeDeletedPrefix() ArchivedLog
}

func (l *mirrorLocator) describeDeletedPrefix() ArchivedLog {
	history := l.findNewest()
	if history == nil || history.Placement.Released().Position == 0 {
		return ArchivedLog{}
	}
	return l.machine.View().ArchivedLog(history.LogName())
}

// FindReleasedEnd implements indexedlog.ReleasedPrefix.
func (l *mirrorLocator) FindReleasedEnd() api.Position {
	if history := l.findNewest(); history != nil {
		return history.Placement.Released().Position
	}
	return 0
}

// FindUnfilteredEnd implements export.ArchivedPrefix.
func (l *mirrorLocator) FindUnfilteredEnd() api.Position {
	if archived := l.describeDeletedPrefix(); !archived.IsFiltered {
		return archived.Mark.Position
	}
	return 0
}

// extendLineage returns the lineage up to limit, given the one up to knownEnd. It reads only later positions.
func extendLineage(log *indexedlog.Log, realm string, known Lineage, knownEnd, limit api.Position) (Lineage, error) {
	lineage := slices.DeleteFunc(slices.Clone(known), func(incarnation Incarnation) bool { return incarnation.Parent.Position >= limit })
	stream := realm + realmStreamSuffix
	for page := (indexedlog.RangePage{Next: knownEnd + 1}); !page.Done && page.Next <= limit; {
		var err error
		page, err = log.ReadRange(indexedlog.RangeRequest{First: page.Next, Last: limit, Filter: api.Filter{StreamPrefix: stream}})
		if err != nil {
			return nil, err
		}
		added, err := parseIncarnationEvents(slices.DeleteFunc(page.Events, func(stored api.Event) bool { return stored.Stream != stream }))
		if err != nil {
			return nil, err
		}
		lineage = append(lineage, added...)
	}
	return lineage, nil
}
