package machine

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

// maxLineageReaders bounds the mirrors whose incarnations are read from other nodes at once.
const maxLineageReaders = 32

// UploadToArchive makes the view a restore point, and returns the command that records it, or nil if the view does.
// The parameter age is the next ArchiveAge. The view must have every entry that was committed when writer was created.
func (v *View) UploadToArchive(ctx context.Context, writer *archive.Writer, age time.Duration) ([]byte, error) {
	manifest, snapshot, archived, err := v.buildArchiveSnapshot(age)
	if err != nil {
		return nil, err
	}
	inheritedAge, err := v.inheritArchive(ctx, snapshot.Sources)
	if err != nil {
		return nil, err
	}
	snapshot.Age = max(age, inheritedAge)
	uploaded := uploadedState{age: snapshot.Age, logs: archived}
	if uploaded.merged, err = v.summarizeMergeLog(); err != nil {
		return nil, err
	}
	describeLogs := func(logs []archive.Log) {
		for index := range archived {
			archived[index].Catalog = logs[index].Catalog
			if v.state.format >= format.V3 {
				archived[index].Gaps = writer.ListGaps(archived[index].Name)
				uploaded.identity = writer.Identity()
			}
		}
	}
	snapshot.IsStateChanged = v.hasOperatorChanges
	snapshot.EncodeState = func(logs []archive.Log) []byte {
		describeLogs(logs)
		manifest.state.archive.uploadedState = uploaded
		return manifest.Encode()
	}
	logs, err := writer.Archive(ctx, snapshot)
	if err != nil {
		return nil, err
	}
	describeLogs(logs)
	isRecorded := uploaded.identity == v.state.archive.identity &&
		slices.EqualFunc(archived, v.state.archive.logs, func(a, b ArchivedLog) bool { return a.Mark == b.Mark && a.Catalog.Equal(b.Catalog) })
	if isRecorded {
		return nil, nil
	}
	return v.encodeArchived(uploaded), nil
}

// RepairArchive is archive.Writer.Repair. The next UploadToArchive with writer records its result.
func (v *View) RepairArchive(ctx context.Context, writer *archive.Writer, age time.Duration, options archive.RepairOptions) (api.ArchiveRepair, error) {
	_, snapshot, _, err := v.buildArchiveSnapshot(age)
	if err != nil {
		return api.ArchiveRepair{}, err
	}
	logs, err := writer.Repair(ctx, snapshot, options)
	repair := api.ArchiveRepair{Committed: err == nil, Gaps: []api.Gap{}}
	for _, log := range logs {
		repair.RefilledEvents += log.RefilledCount
		for _, gap := range log.Gaps {
			repair.Gaps = append(repair.Gaps, v.describeGap(log.Name, gap))
		}
	}
	if errors.Is(err, archive.ErrUndeclaredLoss) {
		return repair, nil
	}
	return repair, err
}

// CanRefillGap is archive.Writer.CanRefillGap.
func (v *View) CanRefillGap(ctx context.Context, writer *archive.Writer) (bool, error) {
	_, snapshot, _, err := v.buildArchiveSnapshot(0)
	if err != nil {
		return false, err
	}
	return writer.CanRefillGap(ctx, snapshot.Sources)
}

// buildArchiveSnapshot returns a snapshot without its functions, and a description of each of its sources without a catalog.
func (v *View) buildArchiveSnapshot(age time.Duration) (manifest Manifest, snapshot archive.Snapshot, archived []ArchivedLog, err error) {
	snapshot.Age = age
	snapshot.AllowsBundles = v.state.format >= format.V3
	if manifest, err = v.Manifest(); err == nil {
		snapshot.Sources, archived, err = v.listArchiveSources(manifest)
	}
	if err == nil {
		snapshot.Record, err = v.readArchiveRecord()
	}
	return manifest, snapshot, archived, err
}

// isRestoredFromPartialBackup reports whether the latest restore has used only the own log or a salvage. Those do not record an archive.
func (v *View) isRestoredFromPartialBackup() (_ bool, err error) {
	defer v.startRead().finishRead(&err)
	restores, err := loadIncarnations(v.machine.own, v.machine.realm, 1, v.state.ownEnd)
	if len(restores) == 0 {
		return false, err
	}
	position := restores[len(restores)-1].Parent.Position + 1
	extent, err := readBackupExtent(v.machine.own, v.machine.realm, position)
	if err != nil || extent.MergedCount > 0 {
		return false, err
	}
	// A full backup of format 1 has no extent either, but its mirrored events precede the restore.
	cursor, err := v.findMergedIndex(v.newOrder(), v.machine.realm, position)
	return cursor == api.Cursor(position), err
}

// hasOperatorChanges reports whether the view has a fence or a retirement that the encoded manifest lacks. Those add no event.
func (v *View) hasOperatorChanges(encoded []byte) bool {
	previous, err := DecodeManifest(encoded)
	return err != nil || !slices.Equal(previous.state.archive.retiredRealms, v.state.archive.retiredRealms) ||
		!slices.EqualFunc(previous.state.histories, v.state.histories, func(a, b *History) bool { return a.Generation == b.Generation })
}

func (v *View) listArchiveSources(manifest Manifest) (sources []archive.Source, archived []ArchivedLog, err error) {
	defer v.startRead().finishRead(&err)
	logs, err := v.OpenLogs()
	if err != nil {
		return nil, nil, err
	}
	marks, prefixes := manifest.Marks(), make([]logPrefix, 0, len(logs))
	for index, log := range logs {
		if log.History != nil {
			found, err := v.openCaughtUpHistory(log.History)
			if err != nil {
				return nil, nil, err
			}
			logs[index].Events, logs[index].Indexed, prefixes = found.log.EventLog(), found.log, append(prefixes, logPrefix{found, log.Committed})
		}
	}
	v.preloadLineages(slices.Clone(prefixes))
	archived = make([]ArchivedLog, len(logs))
	failures, localCount := make([]error, len(logs)), len(logs)-len(prefixes)
	v.machine.runWorkers(len(logs), maxLineageReaders, func(index int) {
		log := logs[index]
		archived[index] = ArchivedLog{Name: log.PeerName, Mark: marks[index]}
		if log.History != nil {
			failures[index] = v.describeArchivedMirror(&prefixes[index-localCount].found, &archived[index])
		} else if log.Indexed != nil {
			archived[index].Lineage, failures[index] = loadLineage(log.Indexed, log.Name, log.Committed)
		}
	})
	for index, log := range logs {
		recorded := v.ArchivedLog(log.PeerName)
		sources = append(sources, archive.Source{
			Name: log.PeerName, Events: log.Events, End: marks[index], IsIndexed: log.Indexed != nil,
			Inherited: recorded.Catalog, Gaps: recorded.Gaps, Deleted: v.state.findDeletedEnd(log), ReadCopy: v.machine.newCopyReader(log),
			HasNoOtherSource: log.PeerName == v.machine.realm && v.machine.config.HasNoUplink,
			IsKeptPrefix: func(earlier api.HistoryID, events *eventlog.Log, last api.Position) (bool, error) {
				return v.isKeptByRestores(archived[0].Lineage, earlier, index, events, last)
			},
		})
	}
	return sources, archived, cmp.Or(failures...)
}

// describeArchivedMirror sets the Lineage and IsFiltered of archived. It reads the incarnations only if the last restore point lacks one.
func (v *View) describeArchivedMirror(found *source, archived *ArchivedLog) error {
	starts, err := v.loadRecordedLineage(found, found.committed)
	if err != nil {
		return err
	}
	if archived.Lineage = v.ArchivedLog(archived.Name).Lineage; !slices.Equal(appendStarts(nil, archived.Lineage), starts) {
		if archived.Lineage, err = loadLineage(found.log, found.realm, found.committed); err != nil {
			return err
		}
	}
	archived.IsFiltered, err = v.isFilteredUpTo(found, found.committed)
	return err
}
