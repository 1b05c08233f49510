package machine

import (
	"errors"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	loghistory "github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/retention"
)

// A realm without an archive gives its mirrors a floor too. The pages of their checkpoints
// are in the own log, so they are all written again whenever its floor rises.

// mirrorPolicy is the checkpoint.Policy of a mirror.
type mirrorPolicy struct {
	// application counts for the streams with streamPrefix.
	application  retention.Counter
	streamPrefix string
}

// newMirrorPolicy asks selector, which has the state at the end of the own log, about the prefix of log up to floor.
func (w FloorWriter) newMirrorPolicy(selector retention.Selector, origin string, log *indexedlog.Log, floor, readable api.Position) (mirrorPolicy, error) {
	application, err := selector.SelectMirrorEvents(retention.MirrorDeletion{
		Origin: origin, Floor: floor,
		ReadStream: func(request api.ReadStreamRequest) (page api.StreamPage, err error) {
			err = w.RunStep(func() (err error) {
				page, err = log.ReadStream(request, readable)
				return err
			})
			event.RestoreResent(page.Events)
			return page, err
		},
		VisitStreams: func(prefix string, visit func(string) error) error {
			for after := ""; ; {
				streams, err := log.ListStreams(prefix, after, api.MaxPageEvents, readable)
				for index := 0; err == nil && index < len(streams); index++ {
					after = streams[index].Stream
					err = visit(after)
				}
				if err != nil || len(streams) == 0 {
					return err
				}
			}
		},
	})
	return mirrorPolicy{application: application, streamPrefix: w.Machine.config.RetentionPolicy.StreamPrefix(origin)}, err
}

func (p mirrorPolicy) CountKeptEvents(stream string) (api.Version, error) {
	if strings.HasPrefix(stream, p.streamPrefix) {
		return p.application.CountKeptEvents(stream)
	}
	return countKeptStoreEvents(stream), nil
}

func (mirrorPolicy) FindEndedSerial(string) (string, uint64, error) { return "", 0, nil }
func (mirrorPolicy) EncodeState() ([]byte, error)                   { return nil, nil }

// findDeletableEnd returns how much of a mirror no restore of its origin needs: all of a filtered copy,
// and of another copy what the origin has deleted itself.
func (v *View) findDeletableEnd(history *History) (api.Position, error) {
	if len(v.state.archive.logs) > 0 || v.machine.config.HasNoUplink || history.Placement.IsPlaced() || history.IsArchive() || history.Fork != "" {
		return 0, nil
	}
	found, isFiltered, err := v.openWholeMirror(history)
	if err != nil {
		return 0, err
	}
	if isFiltered || found.readable == 0 {
		return found.readable, nil
	}
	origin, err := NewManifest(history.Realm, history.Watermark, v.CommitTime()).withLatestCheckpoint(found.log)
	return origin.Floor().Position, err
}

func (v *View) openWholeMirror(history *History) (found source, isFiltered bool, err error) {
	found, err = v.openCaughtUpHistory(history)
	if err == nil && found.readable > 0 {
		isFiltered, err = v.machine.wrapLog(&found).IsFiltered(found.readable)
	}
	return found, isFiltered, err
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
func (m *Machine) dropMirrorFiles(histories []*History) (failures error) {
	for index := range histories {
		floor := histories[index].Deleted.Floor.Position
		if floor == 0 {
			continue
		}
		log, result, err := m.CheckHistory(histories[index])
		if log != nil {
			err = errors.Join(err, dropPrefix(log, result, floor))
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
