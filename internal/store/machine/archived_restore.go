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
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// RestorePoint is a decoded archive.Point.
type RestorePoint struct {
	Manifest
	Logs   []archive.Log
	reader *archive.Reader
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

// ListRestoreCandidates is ListRestorePoints for ChooseRestorePoint. If history is named, damaged manifests of other histories are no error.
func ListRestoreCandidates(reader *archive.Reader, realm string, history api.HistoryID) ([]RestorePoint, error) {
	points, err := ListRestorePoints(reader, realm)
	damage, isDamaged := errors.AsType[*archive.DamagedManifestError](err)
	switch {
	case !isDamaged || len(points) == 0:
		return points, err
	case history != api.CurrentHistory && !slices.Contains(damage.Histories, history):
		return points, nil
	}
	return points, api.Errorf(api.CodeFailedPrecondition, "%v. A restore can choose an intact history with --history: %s", err, describePoints(points))
}

// ListPointsForBackup is ListRestorePoints for a restore of backup. Damaged manifests of the histories that it has replaced are no error.
func ListPointsForBackup(reader *archive.Reader, backup Manifest) ([]RestorePoint, error) {
	points, err := ListRestorePoints(reader, backup.Realm)
	lineage := backup.state.archive.findLog(backup.Realm).Lineage
	isNeeded := func(history api.HistoryID) bool { return !lineage.Contains(history) || lineage.HistoryID() == history }
	if damage, isDamaged := errors.AsType[*archive.DamagedManifestError](err); isDamaged && !slices.ContainsFunc(damage.Histories, isNeeded) {
		return points, nil
	}
	return points, err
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

// IsLaterThan reports whether p has later own events than source, or more events of one of its mirrors. It is
// false if p is known to be of another fleet, or of a history that source has itself replaced.
func (p RestorePoint) IsLaterThan(source Manifest) bool {
	lineage := source.state.archive.findLog(source.Realm).Lineage
	if len(lineage) > 0 && (!p.lineage().Contains(lineage[0].HistoryID()) || lineage.Contains(p.HistoryID())) {
		return false
	}
	return p.CommitTime().After(source.CommitTime()) || slices.ContainsFunc(source.state.histories, func(mirrored History) bool {
		index := p.state.findLogName(mirrored.LogName())
		return index >= 0 && p.state.histories[index].Watermark.Position > mirrored.Watermark.Position
	})
}

// CheckForkArchives refuses to replace the logs of backup with those of p if it has a fork archive that p lacks. No site resends one.
func (p RestorePoint) CheckForkArchives(backup Manifest) error {
	for _, mirrored := range backup.state.histories {
		if index := p.state.findLogName(mirrored.LogName()); mirrored.IsArchive() && (index < 0 || !p.state.histories[index].IsArchive()) {
			return api.Errorf(api.CodeFailedPrecondition, "the backup has the fork archive %s, which the archive's restore point lacks; "+
				"pass --ignore-copies '*' to restore only the backup, or use --from-archive", mirrored.Name)
		}
	}
	return nil
}

// ChooseLatestHistory returns the point with the most restores in its lineage, and among those with the latest event.
func ChooseLatestHistory(points []RestorePoint) RestorePoint {
	return slices.MaxFunc(points, func(a, b RestorePoint) int {
		return cmp.Or(cmp.Compare(len(a.lineage()), len(b.lineage())), a.CommitTime().Compare(b.CommitTime()))
	})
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
	log, err := p.reader.LoadLog(archive.FindLog(p.Logs, logName))
	if err != nil || log.End() < mark.Position {
		return false, err
	}
	archived, err := log.MarkAt(mark.Position)
	return err == nil && archived == mark, err
}

// HasMirror reports whether the point has a mirror of origin.
func (p RestorePoint) HasMirror(origin string) bool { return p.state.findHistory(origin) >= 0 }

// PlanMirrorBackup returns the manifest and the log of a backup of origin, for which HasMirror must be true.
func (p RestorePoint) PlanMirrorBackup(origin string) (Manifest, *indexedlog.Log, error) {
	history := &p.state.histories[p.state.findHistory(origin)]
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

// AddRestorePoint replaces AddBlock for the Staging of the manifest of point. Of each mirror and the merge log it downloads only the events
// after the last segment. It calls runAll with the count of logs and a function that stages one, which may run concurrently.
func (s *Staging) AddRestorePoint(point RestorePoint, runAll func(count int, stage func(logIndex int) error) error) error {
	s.IsFullBackup = true
	state := &s.manifest.state
	state.histories = slices.Clone(state.histories)
	state.archive.mergeFloor = state.archive.findLog(MergeLogName).Catalog.End
	starts := []event.Mark{s.manifest.Floor(), state.archive.mergeFloor}
	for index := range state.histories {
		history := &state.histories[index]
		state.releasePrefix(history, state.findReleasableEnd(history))
		starts = append(starts, history.Placement.Released())
	}
	marks := s.manifest.Marks()
	return runAll(len(s.logs), func(logIndex int) error {
		return s.downloadLog(point, s.logs[logIndex], starts[logIndex], marks[logIndex])
	})
}

// downloadLog replaces the content of target with the archived events from the block boundary start to end.
func (s *Staging) downloadLog(point RestorePoint, target Log, start, end event.Mark) error {
	source, err := point.reader.LoadLog(archive.FindLog(point.Logs, target.PeerName))
	if err != nil {
		return err
	}
	log := target.Writable()
	err = s.runStep(func() error { return log.Truncate(0) })
	if err == nil && start.Position > 0 {
		err = s.runStep(func() error { return log.SkipTo(start) })
	}
	for blocks := []byte(nil); err == nil && log.End() < end.Position; {
		blocks, _, err = source.Export(blocks[:0], eventlog.Range{First: log.End() + 1, Last: end.Position}, eventlog.MaxFetchBytes)
		if err == nil {
			err = s.runStep(func() error { return log.AppendBlock(blocks, true) })
		}
	}
	if err != nil {
		return err
	}
	return checkReaches(target.Name, log, end)
}

// WithOwnEnd returns m with the end of the own log in later.
func (m Manifest) WithOwnEnd(later Manifest) Manifest {
	m.OwnMark, m.state.ownEnd, m.state.commitTime = later.OwnMark, later.state.ownEnd, later.state.commitTime
	return m
}

// NewUnrelatedPointError refuses a backup without mirrors that neither precedes nor continues the restore point.
func NewUnrelatedPointError() error {
	return api.Errorf(api.CodeFailedPrecondition, "the archive has mirrors or deleted events that this source lacks, and the source does not continue its restore point; use --from-archive, or pass --ignore-copies '*'")
}

// ContinueRestorePoint follows AddRestorePoint. The function readBlocks passes it the blocks of backup, which has no merged order.
// Each log of backup that continues that of point extends it.
func (s *Staging) ContinueRestorePoint(point RestorePoint, backup Manifest, readBlocks func(add func(logIndex int, raw []byte, header eventlog.Header) error) error) error {
	own, pointEnd := s.machine.own, s.ownMark
	extensions, err := s.openMirrorExtensions(backup)
	if err != nil {
		return err
	}
	err = readBlocks(func(logIndex int, raw []byte, header eventlog.Header) error {
		if extension, found := extensions[logIndex]; found {
			return s.extendMirror(extension, raw, header)
		}
		if logIndex > 0 || header.End.Position <= pointEnd.Position {
			return nil
		}
		if header.Previous.Position <= pointEnd.Position && !own.Contains(header.Previous) {
			return NewUnrelatedPointError()
		}
		return s.AddBlock(logIndex, raw, header)
	})
	for _, extension := range extensions {
		if err == nil {
			err = s.finishMirrorExtension(point, extension)
		}
	}
	if err != nil {
		return err
	}
	if !own.Contains(pointEnd) {
		return NewUnrelatedPointError()
	}
	return s.runStep(s.adoptOwnEnd)
}
