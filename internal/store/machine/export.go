package machine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

// OpenSnapshot returns the readable part of the own log, a mirror or an archive. Its Log is nil before a mirror's first watermark.
func (v *View) OpenSnapshot(name string) (export.Snapshot, error) {
	found, err := v.openSource(name)
	if found.log == nil {
		return export.Snapshot{}, err
	}
	return v.newSnapshot(&found), err
}

// OpenMirrorSnapshots returns OpenSnapshot of each mirror that has a log, by realm.
func (v *View) OpenMirrorSnapshots() (mirrors map[string]export.Snapshot, failures error) {
	mirrors = make(map[string]export.Snapshot, len(v.state.histories))
	for index := range v.state.histories {
		if history := v.state.histories[index]; !history.IsArchive() {
			found, err := v.openHistory(history)
			failures = errors.Join(failures, err)
			if found.log != nil {
				mirrors[history.Realm] = v.newSnapshot(&found)
			}
		}
	}
	return mirrors, failures
}

func (v *View) newSnapshot(found *source) export.Snapshot {
	snapshot := export.Snapshot{Log: v.machine.wrapLog(found), End: found.readable, WatchedEnd: found.findWatchedEnd(), Format: v.state.format}
	if found.name == v.machine.realm {
		for _, gap := range v.ArchivedLog(found.name).Gaps {
			snapshot.Gaps = append(snapshot.Gaps, indexedlog.Segment(gap).Range())
		}
	}
	return snapshot
}

func (m *Machine) wrapLog(found *source) *export.Log {
	wrapped, exists := m.exportLogs.Load(found.log)
	if !exists {
		wrapped, _ = m.exportLogs.LoadOrStore(found.log, export.NewLog(found.realm, found.log))
	}
	return wrapped.(*export.Log)
}

// readCoverage returns nil unless found is a filtered copy.
func (v *View) readCoverage(found *source) (*export.Coverage, error) {
	// ReadCoverage searches an unfiltered log down to position 1, which may be only in the archive.
	if isFiltered, err := v.isFilteredUpTo(found, found.readable); !isFiltered {
		return nil, err
	}
	return v.machine.wrapLog(found).ReadCoverage(v.machine.realm, found.readable)
}

// checkStreamExported returns an error if found may lack events of stream.
func (v *View) checkStreamExported(found *source, stream string) error {
	coverage, err := v.readCoverage(found)
	return cmp.Or(err, coverage.CheckStream(stream))
}

// checkPrefixExported returns an error if prefix names a realm that exports no stream with it.
func (v *View) checkPrefixExported(prefix string) error {
	realm, name := api.SplitStream(prefix)
	if _, isMirrored := v.Origin(realm); name == "" || !isMirrored {
		return nil
	}
	found, err := v.openSource(realm)
	if err != nil {
		return err
	}
	coverage, err := v.readCoverage(&found)
	refusal := coverage.CheckPrefix(prefix)
	if refusal != nil && found.readable < found.committed {
		return found.newBehindError() // The remaining events may export it.
	}
	return cmp.Or(err, refusal)
}

// listExportedStreams is indexedlog.Log.ListStreams without the streams that checkStreamExported refuses.
func (v *View) listExportedStreams(found *source, prefix, after string, count int) (exported []api.StreamInfo, _ error) {
	coverage, err := v.readCoverage(found)
	err = cmp.Or(err, coverage.CheckPrefix(prefix))
	if err != nil {
		return nil, err
	}
	for {
		streams, err := found.log.ListStreams(prefix, after, count, found.readable)
		if coverage == nil || err != nil {
			return streams, err
		}
		for _, info := range streams {
			after = info.Stream
			if err := coverage.CheckStream(info.Stream); err == nil {
				exported = append(exported, info)
			} else if api.CodeOf(err) != api.CodePermissionDenied {
				return nil, err
			}
		}
		if len(streams) < count || len(exported) >= count {
			return exported[:min(len(exported), count)], nil
		}
	}
}

// checkRestorable returns an error if the log of realm is filtered up to position limit.
func checkRestorable(log *indexedlog.Log, realm string, limit api.Position) error {
	isFiltered, err := export.NewLog(realm, log).IsFiltered(limit)
	if isFiltered {
		return api.Errorf(api.CodeFailedPrecondition, "this copy of realm %q has only the exported streams, so that realm cannot be restored from it; "+
			"use a backup, or a standby to which it exports %q", realm, realm+"/")
	}
	return err
}

// readTimeRange is readRange that selects an event that was sent late by its own commit time, which precedes that of its slot.
func (s *scan) readTimeRange(request indexedlog.RangeRequest) (indexedlog.RangePage, error) {
	filter := request.Filter
	if filter.Since.IsZero() && filter.Until.IsZero() {
		return s.readRange(request)
	}
	if filter.Until.Unix() > 0 && s.name != s.view.machine.realm {
		isFiltered, err := s.view.isFilteredUpTo(&s.source, request.Last)
		if err != nil {
			return indexedlog.RangePage{}, err
		}
		if isFiltered {
			request.Filter.Until = time.Time{}
		}
	}
	page, err := s.readRange(request)
	page.Events = slices.DeleteFunc(page.Events, func(stored api.Event) bool { return !event.MatchesFilter(&filter, &stored) })
	return page, err
}

// readRange is indexedlog.Log.ReadRange without placeholders. Once it has met one, the index skips them,
// because they lack the realm's prefix. So the replay of an unfiltered log still needs no index.
func (s *scan) readRange(request indexedlog.RangeRequest) (indexedlog.RangePage, error) {
	for {
		if s.hasPlaceholders && len(request.Filter.StreamPrefix) <= len(s.realm) {
			request.Filter.StreamPrefix = s.realm + "/"
		}
		page, err := s.readRangeOrGap(request)
		if err != nil || !export.HasPlaceholder(page.Events) {
			return page, err
		}
		s.hasPlaceholders = true
	}
}
