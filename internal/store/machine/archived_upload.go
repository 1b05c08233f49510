package machine

import (
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
)

// UploadToArchive makes the view a restore point, and returns the command that records it, or nil if the view does.
// The parameter age is the next ArchiveAge. The view must have every entry that was committed when writer was created.
func (v *View) UploadToArchive(ctx context.Context, writer *archive.Writer, age time.Duration) ([]byte, error) {
	manifest, err := v.Manifest()
	if err != nil {
		return nil, err
	}
	sources, archived, err := v.listArchiveSources(manifest)
	if err != nil {
		return nil, err
	}
	summary, err := v.summarizeMergeLog()
	if err != nil {
		return nil, err
	}
	isArchiveUnknown := false
	if !manifest.WasArchived() {
		if isArchiveUnknown, err = v.isRestoredFromPartialBackup(); err != nil {
			return nil, err
		}
	}
	uploaded := uploadedState{age: age, logs: archived, merged: summary}
	addCatalogs := func(logs []archive.Log) []ArchivedLog {
		for index := range archived {
			archived[index].Catalog = logs[index].Catalog
		}
		return archived
	}
	logs, err := writer.Archive(ctx, archive.Snapshot{
		Sources: sources, Age: age, IsStateChanged: v.hasOperatorChanges,
		ArchivedHistory: v.ArchivedLog(v.machine.realm).Lineage.HistoryID(), IsArchiveUnknown: isArchiveUnknown,
		EncodeState: func(logs []archive.Log) []byte {
			addCatalogs(logs)
			manifest.state.archive.uploadedState = uploaded
			return manifest.Encode()
		},
	})
	if err != nil {
		return nil, err
	}
	if slices.EqualFunc(addCatalogs(logs), v.state.archive.logs, func(a, b ArchivedLog) bool { return a.Mark == b.Mark && a.Catalog.Equal(b.Catalog) }) {
		return nil, nil
	}
	return uploaded.append([]byte{commandArchived}), nil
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
		!slices.EqualFunc(previous.state.histories, v.state.histories, func(a, b History) bool { return a.Generation == b.Generation })
}

func (v *View) listArchiveSources(manifest Manifest) (sources []archive.Source, archived []ArchivedLog, err error) {
	defer v.startRead().finishRead(&err)
	logs, err := v.OpenLogs()
	marks := manifest.Marks()
	for index := 0; err == nil && index < len(logs); index++ {
		log, lineage, isFiltered := logs[index], Lineage(nil), false
		if log.History != nil {
			var found source
			found, err = v.openCaughtUpHistory(log.History)
			if err == nil {
				log.Events = found.log.EventLog()
				lineage, err = loadLineage(found.log, log.History.Realm, log.Committed)
			}
			if err == nil {
				isFiltered, err = v.isFilteredUpTo(&found, log.Committed)
			}
		} else if log.Indexed != nil {
			lineage, err = loadLineage(log.Indexed, log.Name, log.Committed)
		}
		archived = append(archived, ArchivedLog{Name: log.PeerName, Mark: marks[index], Lineage: lineage, IsFiltered: isFiltered})
		sources = append(sources, archive.Source{
			Name: log.PeerName, Events: log.Events, End: marks[index], IsIndexed: log.Indexed != nil, Inherited: v.ArchivedLog(log.PeerName).Catalog,
			Recorded: v.ArchivedLog(log.PeerName).Mark, Deleted: v.state.findDeletedEnd(log), HasNoOtherSource: log.PeerName == v.machine.realm && v.machine.config.HasNoUplink,
		})
	}
	return sources, archived, err
}
