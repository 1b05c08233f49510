package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// RestorePoint is a decoded archive.Point.
type RestorePoint struct {
	Manifest
	Logs   []archive.Log
	reader *archive.Reader
	// keptStarts has, by Log.PeerName, the end of the archived prefix of each log whose local copy PreparePoint continues.
	keptStarts map[string]event.Mark
	// lacksMergedOrder means that PreparePoint has removed that.
	lacksMergedOrder bool
}

// ListRestorePoints returns the latest point of each history of realm, or of all realms if that is empty.
// With an archive.DamagedManifestError it returns those of all other histories.
func ListRestorePoints(reader *archive.Reader, realm string) ([]RestorePoint, error) {
	listed, listErr := reader.ListPoints(realm)
	points := make([]RestorePoint, len(listed))
	for index, point := range listed {
		manifest, err := DecodeManifest(point.State)
		if err != nil {
			return nil, err
		}
		points[index] = RestorePoint{Manifest: manifest, Logs: point.Logs, reader: reader}
	}
	return points, listErr
}

// ListNeededPoints is ListRestorePoints, but the damaged manifest of a history for which isNeeded is false is no error.
func ListNeededPoints(reader *archive.Reader, realm string, isNeeded func(api.HistoryID) bool) ([]RestorePoint, error) {
	points, err := ListRestorePoints(reader, realm)
	damage, isDamaged := errors.AsType[*archive.DamagedManifestError](err)
	switch {
	case !isDamaged:
		return points, err
	case !slices.ContainsFunc(damage.Histories, isNeeded):
		return points, nil
	case len(points) == 0:
		return nil, err
	}
	return points, api.Errorf(api.CodeFailedPrecondition, "%v. A restore can choose an intact history with --history: %s", err, describePoints(points))
}

// ListRestoreCandidates is ListNeededPoints for ChooseRestorePoint.
func ListRestoreCandidates(reader *archive.Reader, realm string, history api.HistoryID) ([]RestorePoint, error) {
	return ListNeededPoints(reader, realm, func(damaged api.HistoryID) bool { return history == api.CurrentHistory || history == damaged })
}

func (p RestorePoint) lineage() Lineage { return p.state.archive.findLog(p.Realm).Lineage }

// HistoryID returns the history that has written the point.
func (p RestorePoint) HistoryID() api.HistoryID { return p.lineage().HistoryID() }

// continues reports whether p is of a history that was restored with all events of earlier.
func (p RestorePoint) continues(earlier RestorePoint) bool {
	lineage := p.lineage()
	index := slices.IndexFunc(lineage, func(incarnation Incarnation) bool { return incarnation.HistoryID() == earlier.HistoryID() })
	if index < 0 || index+1 == len(lineage) || lineage[index+1].Parent.Position < earlier.OwnMark.Position {
		return false
	}
	hasMark, _ := p.HasMark(MergeLogName, earlier.MergeMark)
	return hasMark
}

// ChooseRestorePoint returns the point of history or, for api.CurrentHistory, the only one that no other continues.
func ChooseRestorePoint(points []RestorePoint, history api.HistoryID) (RestorePoint, error) {
	candidates := slices.DeleteFunc(slices.Clone(points), func(point RestorePoint) bool {
		if history != api.CurrentHistory {
			return point.HistoryID() != history
		}
		return slices.ContainsFunc(points, func(later RestorePoint) bool { return later.continues(point) })
	})
	if len(candidates) == 0 {
		return RestorePoint{}, api.Errorf(api.CodeNotFound, "the archive has no restore point of this realm with history %s", history)
	}
	if len(candidates) == 1 {
		return candidates[0], nil
	}
	return RestorePoint{}, api.Errorf(api.CodeFailedPrecondition, "the archive has several histories; choose one with --from-archive and --history: %s", describePoints(candidates))
}

func describePoints(points []RestorePoint) string {
	var descriptions []string
	for _, point := range points {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s at position %d, %s)", point.HistoryID(), point.Realm, point.OwnMark.Position, point.CommitTime().Format(time.RFC3339)))
	}
	return strings.Join(descriptions, ", ")
}

// HasMark reports whether the log with the given Log.PeerName has mark.
func (p RestorePoint) HasMark(logName string, mark event.Mark) (bool, error) {
	listed := archive.FindLog(p.Logs, logName)
	if end := listed.End(); end.Position <= mark.Position || listed.Catalog.End.Position == mark.Position {
		return end == mark || listed.Catalog.End == mark, nil
	}
	log, err := p.reader.OpenEvents(listed)
	if err != nil {
		return false, err
	}
	archived, err := log.MarkAt(mark.Position)
	return err == nil && archived == mark, err
}

// HasMirror reports whether the point has a mirror of origin.
func (p RestorePoint) HasMirror(origin string) bool { return p.state.findHistory(origin) >= 0 }

// PlanMirrorBackup returns the manifest and the log of a backup of origin, for which HasMirror must be true.
func (p RestorePoint) PlanMirrorBackup(origin string) (Manifest, *indexedlog.Log, error) {
	history := p.state.histories[p.state.findHistory(origin)]
	log, err := p.reader.LoadLog(archive.FindLog(p.Logs, history.LogName()))
	if err == nil {
		err = checkRestorable(log, origin, history.Watermark.Position)
	}
	if err != nil {
		return Manifest{}, nil, err
	}
	last, err := readEvent(log, history.Watermark.Position)
	manifest, checkpointErr := NewManifest(history.Realm, history.Watermark, last.Time).withLatestCheckpoint(log)
	return manifest, log, cmp.Or(err, checkpointErr)
}

// AddRestorePoint replaces AddBlock for the Staging of the manifest of point. Of each mirror and the merge log it downloads
// only the events after the last segment, or after the local copy that PreparePoint has chosen. It may return an *archive.Loss.
func (s *Staging) AddRestorePoint(point RestorePoint, runAll RunAllFunc) error {
	s.IsFullBackup, s.hasOwnEvents = !point.lacksMergedOrder, true
	state := &s.manifest.state
	starts := make([]event.Mark, len(s.logs))
	for index, log := range s.logs {
		start, isKept := point.keptStarts[log.PeerName]
		if !isKept {
			start = state.findDownloadStart(log)
		}
		switch {
		case log.History != nil:
			state.releasePrefix(log.History, start)
		case log.PeerName == MergeLogName:
			state.archive.mergeFloor = start
		}
		starts[index] = state.findDeletedEnd(log)
	}
	marks := s.manifest.Marks()
	return runAll(len(s.logs), func(logIndex int) error {
		return s.downloadLog(point, s.logs[logIndex], starts[logIndex], marks[logIndex])
	})
}

// downloadLog gives target the events from the block boundary start to end.
func (s *Staging) downloadLog(point RestorePoint, target Log, start, end event.Mark) error {
	log, kept := target.Writable(), start
	err := s.runStep(func() error {
		if _, isKept := point.keptStarts[target.PeerName]; isKept {
			kept = findIntactEnd(target.Events, start, end)
		}
		if kept == start {
			return errors.Join(log.Truncate(0), skipToMark(log, start))
		}
		// No chain hash proves that the events before an absent range are of this history.
		if absent := target.Events.ListAbsent(); len(absent) > 0 && target.History != nil {
			if err := dropPrefix(target.Indexed, MirrorCheck{}, start.Position); err != nil {
				return err
			}
		}
		return truncateIfLonger(log, kept.Position)
	})
	if err == nil {
		err = point.readBlocks(archive.FindLog(point.Logs, target.PeerName), kept, end, func(blocks []byte) error {
			return s.runStep(func() error { return log.AppendBlock(blocks, true) })
		})
	}
	if err != nil {
		return err
	}
	return checkReaches(target.Name, log, end)
}
