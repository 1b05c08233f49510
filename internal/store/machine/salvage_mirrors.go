package machine

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

// PlanRebuiltBackup is PlanBackup for a node that lacks its Raft state or the end of a mirror, and so cannot
// supply the merged order. The manifest has the logs as far as they are on this disk, and an empty merge log.
func (v *View) PlanRebuiltBackup() (Manifest, []*eventlog.Log, error) {
	manifest, ownLogs, err := v.planLogBackup(v.machine.realm, true)
	if err != nil {
		return Manifest{}, nil, err
	}
	stored, err := v.machine.listStoredHistories()
	if err != nil {
		return Manifest{}, nil, err
	}
	var mirrorLogs []*eventlog.Log
	var previous *indexedlog.Log
	for index, found := range stored {
		history, log, err := v.describeStoredHistory(found)
		if err == nil && history.Number > 0 {
			history.Base, err = findSharedBoundary(log, previous, min(history.Watermark.Position, manifest.state.histories[index-1].Watermark.Position), 0)
		}
		if err != nil {
			return Manifest{}, nil, err
		}
		manifest.state.histories, mirrorLogs, previous = append(manifest.state.histories, history), append(mirrorLogs, log.EventLog()), log
	}
	return manifest, slices.Concat(ownLogs, []*eventlog.Log{v.machine.merge}, mirrorLogs), nil
}

// mergeUnorderedMirrors gives the mirrors of a rebuilt backup a merged order. They follow the RealmRestored event,
// as if they had arrived after a restore of only the own log, which is how a reader's earlier cursor is refused.
func (s *Staging) mergeUnorderedMirrors() error {
	state, merge := &s.manifest.state, s.machine.merge
	var runs []mergelog.Run
	for index := range state.histories {
		if count := state.histories[index].Watermark.Position - state.histories[index].Base.Position; count > 0 {
			runs = append(runs, mergelog.Run{Source: firstMirrorIndex + mergelog.Source(index), Count: uint64(count)})
		}
	}
	if state.mergeTip.End > 0 || len(runs) == 0 {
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

// listStoredHistories returns a History without watermark for each directory of a mirror, by origin and number.
func (m *Machine) listStoredHistories() (histories []History, _ error) {
	names, err := m.config.FS.List(filepath.Join(m.config.Directory, MirrorsDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, name := range names {
		realm, suffix, _ := strings.Cut(name, ".")
		if number, err := strconv.ParseUint(suffix, 10, 64); err == nil && api.ValidateRealm(realm) == nil {
			histories = append(histories, History{Origin: Origin{Realm: realm, Number: number, Generation: number}, Name: realm})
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

// describeStoredHistory completes a result of listStoredHistories with its last whole append, and with what the view knows about it.
func (v *View) describeStoredHistory(history History) (History, *indexedlog.Log, error) {
	log, err := v.machine.OpenHistory(&history)
	if err != nil {
		return history, nil, err
	}
	end, isComplete := log.End(), len(log.ListAbsent()) == 0
	if index := v.state.findLogName(history.LogName()); index >= 0 {
		known := &v.state.histories[index]
		// An origin resends only its current history, and other nodes may have all of a placed one.
		mayBeShort := !known.IsArchive() && !known.Placement.IsPlaced()
		isComplete = isComplete && known.IsArchive() == history.IsArchive() && (mayBeShort || end >= known.Watermark.Position)
		history.Name, end = known.Name, min(end, known.Watermark.Position)
	}
	if !isComplete || end > 0 && checkRestorable(log, history.Realm, end) != nil {
		return history, nil, v.machine.newIncompleteSalvageError(history.Name)
	}
	history.Watermark, err = log.BoundaryAt(end)
	return history, log, err
}

func (m *Machine) newIncompleteSalvageError(name string) error {
	return api.Errorf(api.CodeFailedPrecondition, "node %s has only part of %s; back up another node, or only the own log with `--stale --realm %s`", m.config.Node, name, m.realm)
}

func formatArchiveName(origin string, number uint64) string {
	return fmt.Sprintf("%.52s-fork-%d", origin, number+1)
}
