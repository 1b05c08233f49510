package machine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/checkpoint"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// The commands of this file depend on mirrored bytes, which applying an entry
// must never read. So the proposer reads them, and the command carries the result.

// openCaughtUpOrigin returns the current history of origin, which this node must hold up to its watermark.
func (v *View) openCaughtUpOrigin(origin string) (*History, *indexedlog.Log, error) {
	history, err := v.findCurrentHistory(origin)
	if err != nil {
		return nil, nil, err
	}
	if _, isKnown := v.Origin(origin); !isKnown {
		return nil, nil, newUnknownRealmError(origin)
	}
	found, err := v.openCaughtUpHistory(history)
	return history, found.log, err
}

// PlanFence returns the command that fences the mirror of origin at its
// watermark and starts incarnation id. It is refused if the watermark moves first.
func (v *View) PlanFence(origin, id string) (_ []byte, _ api.Incarnation, err error) {
	defer v.startRead().finishRead(&err)
	history, log, err := v.openCaughtUpOrigin(origin)
	if err == nil {
		err = checkRestorable(log, origin, history.Watermark.Position)
	}
	if err != nil {
		return nil, api.Incarnation{}, err
	}
	fence, err := planIncarnation(log, origin, history.Watermark, id)
	return encodeFence(history.Origin, fence), api.Incarnation{Realm: origin, ID: id, ParentPosition: fence.Parent.Position, ParentTime: fence.Time}, err
}

// PlanForkResolution returns the command that archives the forked mirror of
// origin. An empty archive selects the default name.
func (v *View) PlanForkResolution(origin, archive string) (_ []byte, _ api.ForkResolution, err error) {
	defer v.startRead().finishRead(&err)
	history, log, err := v.openCaughtUpOrigin(origin)
	if err != nil {
		return nil, api.ForkResolution{}, err
	}
	if history.Fork == "" {
		return nil, api.ForkResolution{}, api.Errorf(api.CodeFailedPrecondition, "the mirror of realm %q has not forked", origin)
	}
	archive = cmp.Or(archive, formatArchiveName(origin, history.Number))
	if err := v.state.checkArchiveName(v.machine.realm, archive); err != nil {
		return nil, api.ForkResolution{}, err
	}
	if v.machine.IsDeclared(archive) {
		return nil, api.ForkResolution{}, api.Errorf(api.CodeFailedPrecondition, "archive name %q is the name of a configured mirror", archive)
	}
	base, err := findForkBase(history, log)
	if archived := v.machine.openArchived(history.LogName()); err == nil && archived.reader != nil {
		err = archived.checkNothingLost(min(base.Position, history.Placement.Released().Position))
	}
	resolution := api.ForkResolution{Realm: origin, Archive: archive, ArchivePosition: history.Watermark.Position, SharedPosition: base.Position}
	return encodeResolveFork(history.Origin, archive, base), resolution, err
}

// findForkBase returns the end of the prefix that the lineages say both sides of the fork share.
func findForkBase(history *History, log *indexedlog.Log) (event.Mark, error) {
	if history.Watermark == history.Base {
		// The mirror forked again at Base, so the prefix that the lineages gave the previous resolution is not
		// shared. That happens if the disks of the origin were also rolled back, which no lineage records.
		return event.Mark{}, nil
	}
	lineage, err := loadLineage(log, history.Realm, history.Watermark.Position)
	if err != nil {
		return event.Mark{}, err
	}
	sharedEnd := min(findSharedEnd(lineage, history.ForkLineage), history.Watermark.Position)
	if sharedEnd <= history.Deleted.Floor.Position {
		return event.Mark{}, nil
	}
	if history.Placement.Released().Position > 0 {
		// Every node must copy the shared prefix before it is ready again, so the archive must have its start.
		if _, err := readEvent(log, history.Deleted.Floor.Position+1); err != nil {
			return event.Mark{}, err
		}
	}
	base, err := log.MarkAt(sharedEnd)
	// A filtered copy has its own chain hash, so only the lineages tell.
	if isFiltered, filterErr := export.NewLog(history.Realm, log).IsFiltered(base.Position); isFiltered || filterErr != nil {
		return base, cmp.Or(err, filterErr)
	}
	if slices.ContainsFunc(history.ForkLineage, func(remote Incarnation) bool { return remote.Parent.Position == base.Position && remote.Parent != base }) {
		return event.Mark{}, err
	}
	return base, err
}

// PlanWatermarks is EncodeWatermarks for a proposer that holds the marked
// events. While a history only repeats its archive, the command says how far,
// so that the merged order does not get those events a second time.
func (v *View) PlanWatermarks(watermarks []Watermark) ([]byte, error) {
	var failures error
	planned := make([]Watermark, 0, len(watermarks))
	for _, watermark := range watermarks {
		history, err := v.findCurrentHistory(watermark.Origin)
		if err == nil && history.Number > 0 && history.Watermark == history.Base {
			watermark.shared, err = v.findSharedPrefix(history, watermark.Mark)
		}
		failures = errors.Join(failures, err)
		if err == nil {
			watermark.unwatchedCount = v.countUnwatchedEvents(history, &watermark)
			planned = append(planned, watermark)
		}
	}
	if len(planned) == 0 && failures != nil {
		return nil, failures
	}
	return EncodeWatermarks(planned), nil
}

// findSharedPrefix returns the last append boundary up to mark at which history equals the latest archive.
func (v *View) findSharedPrefix(history *History, mark event.Mark) (event.Mark, error) {
	archive, err := v.openLastArchive(history.Realm)
	if err != nil {
		return event.Mark{}, err
	}
	log, err := v.machine.OpenHistory(history)
	if err != nil {
		return event.Mark{}, err
	}
	if !log.Contains(mark) {
		return event.Mark{}, fmt.Errorf("%w: realm %s lacks %v", ErrMirrorBehind, history.Realm, mark)
	}
	floor := archive.log.Checkpoint().Floor.Position
	if floor > history.Base.Position {
		return event.Mark{}, nil
	}
	// After another init the logs differ from their first event on, which the object store need not confirm.
	current, currentErr := loadLineage(log, history.Realm, min(1, mark.Position))
	replaced, err := loadLineage(archive.log, history.Realm, min(1, archive.committed))
	if currentErr == nil && err == nil && current.HistoryID() != replaced.HistoryID() {
		return event.Mark{}, nil
	}
	return findSharedBoundary(log, archive.log, min(mark.Position, archive.committed), floor)
}

// findSharedBoundary returns the last append boundary up to limit at which log equals archive. They are equal up to floor.
func findSharedBoundary(log, archive *indexedlog.Log, limit, floor api.Position) (_ event.Mark, err error) {
	sharedCount := sort.Search(int(limit), func(index int) bool {
		if api.Position(index) < floor {
			return false
		}
		current, currentErr := log.MarkAt(api.Position(index + 1))
		archived, archiveErr := archive.MarkAt(api.Position(index + 1))
		err = cmp.Or(err, currentErr, archiveErr)
		return current != archived
	})
	if err != nil {
		return event.Mark{}, err
	}
	return log.BoundaryAt(api.Position(sharedCount))
}

// PlanBackup returns the manifest of a backup, and its logs in the order of Manifest.Marks.
func (v *View) PlanBackup(request api.BackupRequest) (Manifest, []*eventlog.Log, error) {
	if request.Realm != "" {
		return v.planLogBackup(request.Realm, request.Stale)
	}
	manifest, manifestErr := v.Manifest()
	if v.Floor().Position <= v.machine.openArchived(v.machine.realm).End() {
		// No other realm need have the deleted prefix, so the backup must not depend on the archive.
		manifest.state.deleted = checkpoint.Root{}
	}
	logs, openErr := v.OpenLogs()
	eventLogs := make([]*eventlog.Log, len(logs))
	for index, log := range logs {
		eventLogs[index] = log.Events
		if v.usesRemoteMirrors && log.History != nil {
			found, err := v.openCaughtUpHistory(log.History)
			if err != nil {
				return Manifest{}, nil, err
			}
			eventLogs[index] = found.log.EventLog()
		}
	}
	return manifest, eventLogs, cmp.Or(manifestErr, openErr, v.CheckMirrorsCaughtUp())
}

func (v *View) planLogBackup(name string, isStale bool) (Manifest, []*eventlog.Log, error) {
	found, err := v.openSource(name)
	if err != nil {
		return Manifest{}, nil, err
	}
	limit, err := found.resolveLimit(isStale)
	if isStale && name == v.machine.realm {
		// This salvages a node whose Raft state is lost or behind its log.
		limit = found.log.End()
	}
	var mark event.Mark
	if limit > 0 {
		mark, err = found.log.BoundaryAt(limit)
	}
	if err == nil && limit > 0 && name != v.machine.realm {
		err = checkRestorable(found.log, found.realm, limit)
	}
	if err != nil {
		return Manifest{}, nil, err
	}
	return v.planPrefixBackup(&found, mark)
}

// planPrefixBackup returns the manifest and the log of a backup of found up to mark.
func (v *View) planPrefixBackup(found *source, mark event.Mark) (Manifest, []*eventlog.Log, error) {
	if mark.Position == 0 {
		return Manifest{}, nil, api.Errorf(api.CodeFailedPrecondition, "this node has no events of realm %q to back up", found.name)
	}
	last, err := readEvent(found.log, mark.Position)
	manifest, checkpointErr := NewManifest(found.realm, mark, last.Time).withLatestCheckpoint(found.log)
	deleted, logName := eventlog.Range{First: 1, Last: manifest.Floor().Position}, Origin{Realm: found.realm, Number: found.number}.LogName()
	// Only a realm that dials this one reads its deleted events from this realm's archive.
	isReadable := v.machine.config.HasNoUplink && v.ArchivedLog(logName).Mark.Position >= deleted.Last
	if found.name == v.machine.realm {
		// A restore from a full backup lowers the floor, and leaves the earlier checkpoint in the log.
		isReadable = v.Floor().Position >= deleted.Last
	}
	if !isReadable && found.log.EventLog().IsLocal(deleted) {
		// This realm cannot tell that the origin's archive still exists, so the log may be the last copy of the deleted prefix.
		manifest.state.deleted = checkpoint.Root{}
	}
	return manifest, []*eventlog.Log{found.log.EventLog()}, cmp.Or(err, checkpointErr)
}
