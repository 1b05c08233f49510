package machine

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
)

// firstMirrorLogIndex is the index of the first mirror in Manifest.Marks.
const firstMirrorLogIndex = 2

// AddBlockFunc receives one encoded block of the log with the given index in Manifest.Marks.
type AddBlockFunc = func(logIndex int, raw []byte, header eventlog.Header) error

// logExtension continues a staged log with the blocks of another source.
type logExtension struct {
	// logIndex is the index in Staging.logs, and stagedEnd the end of that log before the extension.
	logIndex  int
	stagedEnd event.Mark
	// conflicts is set once a block has shown that the source lacks stagedEnd. The staged log is then unchanged.
	conflicts bool
}

// blockHasMark reports whether mark is within a block or directly precedes it.
func blockHasMark(raw []byte, header eventlog.Header, mark event.Mark) bool {
	log, err := eventlog.Open(vfs.NewMemory(), "/log", eventlog.Options{})
	if err == nil && header.Previous.Position > 0 {
		err = log.SkipTo(header.Previous)
	}
	return err == nil && log.AppendBlock(raw, true) == nil && mark.Position >= header.Previous.Position && log.Contains(mark)
}

// WithoutMirrors returns the manifest from which to stage a source without the merged order. Staging.AddExtension adds its mirrors.
func (m Manifest) WithoutMirrors() Manifest {
	m.state.histories = nil
	return m
}

// AddExtension stages the later own events of source, which has no merged order, and its mirrors with the given indexes.
// It returns those of mirrorIndexes that do not continue the staged mirror.
func (s *Staging) AddExtension(source Manifest, mirrorIndexes []int, readBlocks func(AddBlockFunc) error) (conflicting []int, _ error) {
	extensions, err := s.openMirrorExtensions(source, mirrorIndexes)
	if err != nil {
		return nil, err
	}
	own := &logExtension{}
	if s.hasOwnEvents {
		own.stagedEnd = s.ownMark
	}
	extensions[0] = own
	err = readBlocks(func(logIndex int, raw []byte, header eventlog.Header) error {
		if extension := extensions[logIndex]; extension != nil {
			if err := s.extendLog(extension, raw, header); err != nil {
				return err
			}
		}
		if own.conflicts {
			return newUnrelatedSourceError(s.machine.realm)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if source.OwnMark.Position > own.stagedEnd.Position {
		s.ownMark = source.OwnMark
	}
	s.hasOwnEvents = true
	for _, index := range mirrorIndexes {
		if extension := extensions[firstMirrorLogIndex+index]; extension.conflicts {
			conflicting = append(conflicting, index)
		} else {
			s.finishMirrorExtension(&s.logs[extension.logIndex], source.state.histories[index])
		}
	}
	return conflicting, nil
}

// ExtendMirror lets fetch append the events that follow the staged mirror of origin, which it adds if there is none.
func (s *Staging) ExtendMirror(origin string, fetch func(transfer.Sink) error) error {
	offered := History{Origin: Origin{Realm: origin}, Name: origin}
	if err := api.ValidateRealm(origin); err != nil || origin == s.machine.realm {
		return cmp.Or(err, errors.New("a realm has no mirror of itself"))
	}
	extensions, err := s.openMirrorExtensions(Manifest{state: state{histories: []*History{&offered}}}, []int{0})
	if err != nil {
		return err
	}
	log := &s.logs[extensions[firstMirrorLogIndex].logIndex]
	if history := log.History; history.IsArchive() || history.Number > 0 && history.Base == history.Watermark {
		// The merged order would get the events a second time that the mirror shares with the fork archive.
		return fmt.Errorf("the staged mirror of %s ends at a resolved fork", origin)
	}
	if err := s.runStep(func() error { return truncateIfLonger(log.Indexed, log.Committed) }); err != nil {
		return err
	}
	if err := fetch(stagingSink{Sink: log.Indexed, staging: s}); err != nil {
		return err
	}
	if offered.Watermark, err = log.Indexed.BoundaryAt(log.Indexed.End()); err == nil {
		s.finishMirrorExtension(log, &offered)
	}
	return err
}

// CompareMirrorMark implements restoreplan.Staging.
func (s *Staging) CompareMirrorMark(name string, mark event.Mark) (hasMark, isKnown bool) {
	index := s.manifest.state.findHistory(name)
	if index < 0 {
		return false, true
	}
	log := s.logs[firstMirrorLogIndex+index].Events
	if !log.HasLocalMark(mark.Position) {
		return false, false
	}
	return log.Contains(mark), true
}

func newUnrelatedSourceError(logName string) error {
	return api.Errorf(api.CodeFailedPrecondition, "the backup and the archive have different events in log %s; "+
		"use --from-archive, or pass --ignore-archive to restore only the backup", logName)
}

// CheckMarks fails unless the own log or the merge log, whichever has logName, has all of marks.
func (s *Staging) CheckMarks(logName string, marks []event.Mark) error {
	log := s.machine.own.EventLog()
	if logName == MergeLogName {
		log = s.machine.merge
	}
	for _, mark := range marks {
		if log.HasLocalMark(mark.Position) && !log.Contains(mark) {
			return newUnrelatedSourceError(logName)
		}
	}
	return nil
}

// openMirrorExtensions returns the extensions by their index in source.Marks. It adds empty logs for each realm that is not staged.
func (s *Staging) openMirrorExtensions(source Manifest, mirrorIndexes []int) (map[int]*logExtension, error) {
	state, extensions, stagedCount := &s.manifest.state, map[int]*logExtension{}, len(s.logs)
	indexesByName := make(map[string]int, len(state.histories))
	for index := range state.histories {
		indexesByName[state.histories[index].Name] = index
	}
	for _, sourceIndex := range mirrorIndexes {
		offered := source.state.histories[sourceIndex]
		index, isStaged := indexesByName[offered.Name]
		if !isStaged {
			index = len(state.histories)
			state.histories = append(state.histories, &History{Origin: Origin{Realm: offered.Realm, Number: offered.Number}, Name: offered.Name})
		}
		extensions[firstMirrorLogIndex+sourceIndex] = &logExtension{logIndex: firstMirrorLogIndex + index, stagedEnd: state.histories[index].Watermark}
	}
	if len(state.histories) > maxHistoryCount {
		return nil, api.Errorf(api.CodeFailedPrecondition, "the sources have %d mirrors and fork archives, but a realm can have at most %d", len(state.histories), maxHistoryCount)
	}
	return extensions, s.runStep(func() (err error) {
		if s.logs, err = s.machine.openLogs(state); err != nil {
			return err
		}
		for _, added := range s.logs[stagedCount:] {
			err = errors.Join(err, added.Writable().Truncate(0))
		}
		return err
	})
}

// extendLog adds a block that ends after the staged events. The first such block replaces their last fragment, so it must contain that.
func (s *Staging) extendLog(extension *logExtension, raw []byte, header eventlog.Header) error {
	end := extension.stagedEnd
	if extension.conflicts || header.End.Position <= end.Position {
		return nil
	}
	if end.Position > 0 && header.Previous.Position <= end.Position && !blockHasMark(raw, header, end) {
		extension.conflicts = true
		return nil
	}
	return s.AddBlock(extension.logIndex, raw, header)
}

// finishMirrorExtension raises the watermark of log to that of offered.
func (s *Staging) finishMirrorExtension(log *Log, offered *History) {
	history := log.History
	if history.Number == offered.Number {
		// Base can move only while none of the history's events is merged.
		if history.Base == history.Watermark && offered.Base.Position > history.Base.Position {
			history.Base = offered.Base
		}
		if len(offered.Fences) > len(history.Fences) {
			history.Fences = offered.Fences
		}
		history.Generation = max(history.Generation, offered.Generation)
	}
	if _, isExtended := s.extendedAfter[history.LogName()]; !isExtended {
		s.extendedAfter[history.LogName()] = history.Watermark.Position
	}
	history.Watermark = offered.Watermark
	log.Committed = offered.Watermark.Position
}
