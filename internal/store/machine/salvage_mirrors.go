package machine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/placement"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// maxListedMirrors keeps an error within the size of gRPC trailers.
const maxListedMirrors = 50

// RebuiltBackup has the logs as far as a node can read them, and an empty merge log.
type RebuiltBackup struct {
	Manifest Manifest
	Logs     []*eventlog.Log
	// Omissions describes each placed mirror and fork archive of which other disks may have more.
	Omissions []string
}

// PlanRebuiltBackup is PlanBackup for a node that lacks its Raft state or a part of a mirror, and so cannot supply the merged order.
func (v *View) PlanRebuiltBackup() (rebuilt RebuiltBackup, _ error) {
	stored, known, err := v.loadStoredHistories()
	if err != nil {
		return RebuiltBackup{}, err
	}
	manifest, ownLogs, err := v.planLogBackup(v.machine.realm, true)
	if api.CodeOf(err) == api.CodeFailedPrecondition && len(stored) > 0 {
		var names []string
		for _, history := range stored[:min(len(stored), maxListedMirrors)] {
			names = append(names, findStoredName(&history, &known))
		}
		err = api.Errorf(api.CodeFailedPrecondition, "%s; save each of its %d mirrors and fork archives with `--stale --realm NAME`: %s",
			api.AsError(err, api.CodeInternal).Message, len(stored), strings.Join(names, ", "))
	}
	if err != nil {
		return RebuiltBackup{}, err
	}
	rebuilt.Logs = slices.Concat(ownLogs, []*eventlog.Log{v.machine.merge})
	var previous *indexedlog.Log
	joiner := v.newArchiveJoiner()
	for index, history := range stored {
		log, isComplete, err := v.describeStoredHistory(&history, &known, joiner)
		if err == nil && history.Number > 0 {
			history.Base, err = findSharedBoundary(log, previous, min(history.Watermark.Position, manifest.state.histories[index-1].Watermark.Position), 0)
		}
		if err != nil {
			return RebuiltBackup{}, err
		}
		if !isComplete {
			rebuilt.Omissions = append(rebuilt.Omissions, describeOmission(&history))
		}
		manifest.state.histories, rebuilt.Logs, previous = append(manifest.state.histories, &history), append(rebuilt.Logs, log.EventLog()), log
	}
	rebuilt.Manifest = manifest
	return rebuilt, nil
}

// PlanStoredMirrorBackup plans a backup of the mirror or fork archive called name on a node without Raft state, if its disk has that.
func (v *View) PlanStoredMirrorBackup(name string) (rebuilt RebuiltBackup, isStored bool, _ error) {
	stored, known, err := v.loadStoredHistories()
	index := slices.IndexFunc(stored, func(history History) bool { return findStoredName(&history, &known) == name })
	if index < 0 {
		return RebuiltBackup{}, false, err
	}
	history := &stored[index]
	log, isComplete, err := v.describeStoredHistory(history, &known, v.newArchiveJoiner())
	if err != nil {
		return RebuiltBackup{}, true, err
	}
	if !isComplete {
		rebuilt.Omissions = []string{describeOmission(history)}
	}
	rebuilt.Manifest, rebuilt.Logs, err = v.planPrefixBackup(&source{name: name, realm: history.Realm, number: history.Number, log: log}, history.Watermark)
	return rebuilt, true, err
}

// loadStoredHistories returns the results of listStoredHistories and loadSalvageState.
func (v *View) loadStoredHistories() (stored []History, known state, err error) {
	if known, err = v.loadSalvageState(); err == nil {
		stored, err = v.machine.listStoredHistories(known.histories)
	}
	return stored, known, err
}

// findStoredName returns the name under which a result of listStoredHistories is read.
func findStoredName(history *History, known *state) string {
	if index := known.findLogName(history.LogName()); index >= 0 && known.histories[index].IsArchive() == history.IsArchive() {
		return known.histories[index].Name
	}
	return history.Name
}

func describeOmission(history *History) string {
	return fmt.Sprintf("%s after position %d", history.Name, history.Watermark.Position)
}

// CheckPlacedMirrorsReadable returns ErrMirrorBehind if neither this node, a peer nor the archive supplies a segment.
func (v *View) CheckPlacedMirrorsReadable() error {
	for index := range v.state.histories {
		history := v.state.histories[index]
		if !history.Placement.IsPlaced() {
			continue
		}
		log, err := v.machine.OpenHistory(history)
		if err != nil {
			return err
		}
		if end := findReadablePrefixEnd(log, history); end < history.Watermark.Position {
			return fmt.Errorf("%w: no running node has realm %s after position %d", ErrMirrorBehind, history.Name, end)
		}
	}
	return nil
}

// findReadablePrefixEnd returns the end of the longest prefix of history that log has or can fetch.
func findReadablePrefixEnd(log *indexedlog.Log, history *History) (end api.Position) {
	released := placement.Segment{End: history.Placement.Released()}
	for _, segment := range slices.Concat([]placement.Segment{released}, history.Placement.ListSegments(history.Watermark)) {
		if positions := findSegmentRange(segment); segment.End.Position > end && !log.IsLocal(positions) {
			if _, _, err := log.Export(nil, eventlog.Range{First: positions.Last, Last: positions.Last}, 1); err != nil {
				return findLocalEnd(log, end)
			}
		}
		end = segment.End.Position
	}
	return end
}

// findLocalEnd returns the end of the local events that directly follow position after, or after if there are none.
func findLocalEnd(log *indexedlog.Log, after api.Position) api.Position {
	if last, isAbsent := log.FindExtentEnd(after + 1); !isAbsent {
		return max(after, last)
	}
	return after
}

// mergeUnorderedMirrors gives the mirrored events that only a rebuilt backup has a merged order. They follow the RealmRestored event,
// as if they had arrived after a restore of only the own log, which is how a reader's earlier cursor is refused.
func (s *Staging) mergeUnorderedMirrors() error {
	state, merge := &s.manifest.state, s.machine.merge
	var runs []mergelog.Run
	for index := range state.histories {
		history := state.histories[index]
		mergedEnd, isExtended := s.extendedAfter[history.LogName()]
		if state.mergeTip.End == 0 {
			mergedEnd = 0
		}
		if mergedEnd = max(mergedEnd, history.Base.Position); (isExtended || state.mergeTip.End == 0) && history.Watermark.Position > mergedEnd {
			runs = append(runs, mergelog.Run{Source: firstMirrorIndex + mergelog.Source(index), Count: uint64(history.Watermark.Position - mergedEnd)})
		}
	}
	if len(runs) == 0 {
		return nil
	}
	record, tip := state.mergeTip.Extend(uint64(s.machine.own.End()), runs)
	if err := merge.Append([]api.Event{record}); err != nil {
		return err
	}
	mark, err := merge.MarkAt(tip.End)
	state.mergeTip, s.manifest.MergeMark = tip, mark
	return err
}

// listStoredHistories returns a History without watermark for each directory of a mirror and each of known, by origin and number.
func (m *Machine) listStoredHistories(known []*History) (histories []History, _ error) {
	names, err := m.config.FS.List(filepath.Join(m.config.Directory, MirrorsDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for index := range known {
		names = append(names, known[index].LogName())
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if origin, isValid := parseLogName(name); isValid {
			histories = append(histories, History{Origin: origin, Name: origin.Realm})
		}
	}
	slices.SortFunc(histories, func(a, b History) int {
		return cmp.Or(strings.Compare(a.Realm, b.Realm), cmp.Compare(a.Number, b.Number))
	})
	for index, history := range histories {
		if history.Number == 0 {
			continue
		}
		if index == 0 || histories[index-1].key() != (mirrorKey{history.Realm, history.Number - 1}) {
			return nil, m.newIncompleteSalvageError(history.Realm)
		}
		histories[index-1].Name = formatArchiveName(history.Realm, history.Number-1)
	}
	return histories, nil
}

// describeStoredHistory completes a result of listStoredHistories with its last whole append, and with what known has about it.
func (v *View) describeStoredHistory(history *History, known *state, joiner archiveJoiner) (_ *indexedlog.Log, isComplete bool, _ error) {
	local, err := v.machine.OpenHistory(history)
	if err != nil {
		return nil, false, err
	}
	log, end, err := joiner.openLongestPrefix(local, history.LogName())
	if err != nil {
		return nil, false, err
	}
	// A fork has at least one event on each side.
	isComplete = len(local.ListAbsent()) == 0 && (end > 0 || !history.IsArchive())
	if index := known.findLogName(history.LogName()); index >= 0 {
		committed := known.histories[index]
		if committed.Deleted.Floor.Position > 0 {
			return nil, false, v.machine.newIncompleteSalvageError(committed.Name)
		}
		if end, isComplete, err = v.findSalvageEnd(committed, end); err != nil {
			return nil, false, err
		}
		if committed.IsArchive() == history.IsArchive() {
			history.Name, history.Generation, history.Fences = committed.Name, committed.Generation, committed.Fences
		} else {
			// The fork was resolved after known, so the end of the archive is unknown.
			isComplete = false
		}
	}
	if end > 0 && checkRestorable(log, history.Realm, end) != nil {
		return nil, false, v.machine.newIncompleteSalvageError(history.Name)
	}
	if end, err = truncateAtFences(log, history.Fences, end); err == nil {
		history.Watermark, err = log.BoundaryAt(end)
	}
	return log, isComplete, err
}

// findSalvageEnd returns how much of committed a rebuilt backup has, and false if other nodes may have more that no origin resends.
// The parameter prefixEnd is the result of archiveJoiner.openLongestPrefix.
func (v *View) findSalvageEnd(committed *History, prefixEnd api.Position) (end api.Position, isComplete bool, _ error) {
	hasRaftState, watermark := v.Position() > 0, committed.Watermark.Position
	opened := committed
	if !hasRaftState {
		// The placement of salvageStateFile must not outlive this call in the locator.
		opened = &History{Origin: Origin{Realm: committed.Realm, Number: committed.Number}, Name: committed.Name}
	}
	log, err := v.machine.OpenHistory(opened)
	if err != nil {
		return 0, false, err
	}
	if hasRaftState {
		end = findReadablePrefixEnd(log, committed)
	} else {
		end = prefixEnd
	}
	switch {
	case committed.IsArchive() || hasRaftState && committed.Placement.IsPlaced():
		return min(end, watermark), end >= watermark, nil
	case committed.Placement.IsPlaced():
		return end, end >= watermark && end == log.End() && v.machine.isTarget(committed), nil
	}
	return end, true, nil
}

// truncateAtFences returns end, or the position of the first of fences after which log has events of the fenced history.
func truncateAtFences(log *indexedlog.Log, fences []Fence, end api.Position) (api.Position, error) {
	for _, fence := range fences {
		if fence.Parent.Position >= end {
			break
		}
		if successor, err := readEvent(log, fence.Parent.Position+1); err != nil || successor.ID != fence.ID {
			return fence.Parent.Position, err
		}
	}
	return end, nil
}

func (m *Machine) newIncompleteSalvageError(name string) error {
	return api.Errorf(api.CodeFailedPrecondition, "node %s has only part of %s; back up another node, or only the own log with `--stale --realm %s`", m.config.Node, name, m.realm)
}

func formatArchiveName(origin string, number uint64) string {
	return fmt.Sprintf("%.52s-fork-%d", origin, number+1)
}
