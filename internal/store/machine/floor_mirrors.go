package machine

import (
	"errors"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	loghistory "github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// A realm without an archive gives its mirrors a floor too. The pages of their checkpoints
// are in the own log, so they are all written again whenever its floor rises.

// mirrorPolicy is the checkpoint.Policy of a mirror. Deleted events cannot be read again, so it keeps all that builds may need.
type mirrorPolicy struct{}

func (mirrorPolicy) CountKeptEvents(stream string) (api.Version, error) {
	realm, _ := api.SplitStream(stream)
	switch kind, _ := model.SplitStream(stream); {
	case !strings.HasPrefix(stream, model.StreamPrefix(realm)):
		return countKeptStoreEvents(stream), nil
	case kind == model.KindRun || kind == model.KindQueue || stream == model.ClockStream(realm) || stream == model.InboxStream(realm):
		return 1, nil
	case kind == model.KindLog:
		return 0, nil
	}
	return model.KeepAll, nil
}

func (mirrorPolicy) FindEndedSerial(string) (string, uint64, error) { return "", 0, nil }
func (mirrorPolicy) EncodeState() ([]byte, error)                   { return nil, nil }

// findDeletableEnd returns how much of a mirror no restore of its origin needs: of a filtered copy what is in archived,
// and of another copy what the origin has deleted itself.
func (v *View) findDeletableEnd(history *History, archived loghistory.Prefix) (api.Position, error) {
	if len(v.state.archive.logs) > 0 || v.UpstreamArchivedMark().Position == 0 || history.Placement.IsPlaced() || history.IsArchive() || history.Fork != "" {
		return 0, nil
	}
	found, err := v.openCaughtUpHistory(history)
	if err != nil || found.readable == 0 {
		return 0, err
	}
	isFiltered, err := v.machine.wrapLog(&found).IsFiltered(found.readable)
	if err != nil {
		return 0, err
	}
	if isFiltered {
		lineage, err := loadLineage(found.log, history.Realm, found.readable)
		if err != nil {
			return 0, err
		}
		return min(found.readable, archived.End, findSharedEndWith(history, lineage, archived.History)), nil
	}
	origin, err := NewManifest(history.Realm, history.Watermark, v.CommitTime()).withLatestCheckpoint(found.log)
	return origin.Floor().Position, err
}

// findSharedEndWith returns the last position that a mirror with lineage can share with the log whose latest history is id.
func findSharedEndWith(mirrored *History, lineage Lineage, id api.HistoryID) api.Position {
	index := slices.IndexFunc(lineage, func(incarnation Incarnation) bool { return incarnation.HistoryID() == id })
	switch {
	case index >= 0 && index+1 < len(lineage):
		return lineage[index+1].Parent.Position
	case index >= 0 || id == mirrored.SourceHistory:
		return loghistory.Unbounded
	}
	return 0
}

// useCheckpoint never returns to an earlier root, whose pages may be deleted.
func (r *mirror) useCheckpoint(root checkpoint.Root) {
	if root.LastPage() > r.log.Checkpoint().LastPage() {
		r.log.SetCheckpoint(r.locator.machine.config.Resources.OpenCheckpoint(r.locator.machine.own.EventLog(), root))
	}
}

// checkFloor completes the check of a copy that must skip to the floor, or has only just done so.
func (r *mirror) checkFloor(history *History, result *MirrorCheck) {
	if floor := history.Deleted.Floor.Position; floor > 0 && r.verified <= floor {
		// A floor may be within an append.
		result.Readable, result.shown, result.NeedsReconciling = 0, floor, r.verified < floor
	}
}

func (m *Machine) skipToFloor(local *mirror, history *History) error {
	if local.verified >= history.Deleted.Floor.Position {
		return nil
	}
	if _, err := local.check(history); err != nil {
		return err
	}
	return m.skipTo(local, history, history.Deleted.Floor)
}

// dropMirrorFiles deletes the files below the floors of histories.
func (m *Machine) dropMirrorFiles(histories []History) (failures error) {
	for index := range histories {
		floor := histories[index].Deleted.Floor.Position
		if floor == 0 {
			continue
		}
		log, result, err := m.CheckHistory(&histories[index])
		if log != nil {
			err = errors.Join(err, dropPrefix(log, result, floor))
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
