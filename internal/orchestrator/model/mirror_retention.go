package model

import (
	"cmp"
	"sort"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/retention"
)

// The deleted events of a filtered copy cannot be read again. So the checkpoint of a mirror omits only:
//
//   - a message that precedes this realm's import cursor, if the mirror has the event of that cursor;
//   - an output whose partition has a later instance within the deleted prefix, unless a live run reads it.
//
// Every history of the origin that keeps the prefix has that later instance, so no new run and no query selects the
// earlier one. Every backup of this realm that has the checkpoint also has the cursor, which was committed before it.

// mirrorRetention is the retention.Counter for the mirror of another realm.
type mirrorRetention struct {
	// outbox is the stream of the messages for this realm.
	outbox           string
	keptMessageCount api.Version
	// isOutputNeeded is keyed by run ID. An output without an entry is kept.
	isOutputNeeded map[string]bool
}

// SelectMirrorEvents implements retention.Selector.
func (r *Retention) SelectMirrorEvents(mirror retention.MirrorDeletion) (_ retention.Counter, err error) {
	selected := &mirrorRetention{
		outbox: KindOutbox.Stream(mirror.Origin, r.Realm), keptMessageCount: KeepAll, isOutputNeeded: map[string]bool{},
	}
	// A scheduler of an earlier format version cannot skip deleted messages.
	if imported, found := r.Fold.State.Imports[selected.outbox]; found && r.Format >= format.V3 {
		if selected.keptMessageCount, err = countKeptMessages(mirror.ReadStream, imported); err != nil {
			return nil, err
		}
	}
	for _, run := range r.Fold.State.Runs {
		for _, input := range run.Inputs {
			selected.isOutputNeeded[input.RunID] = true
		}
	}
	return selected, mirror.VisitStreams(KindPartition.Stream(mirror.Origin, ""), func(stream string) error {
		return selected.addPartition(mirror, stream)
	})
}

// countKeptMessages returns the count of the events from that of imported on, or KeepAll if the mirror lacks that event.
func countKeptMessages(reader Reader, imported ImportCursor) (api.Version, error) {
	page, err := reader.ReadPage(api.ReadStreamRequest{Stream: imported.Stream, From: new(imported.Version), Limit: 1})
	if len(page.Events) == 0 || page.Events[0].ID != imported.EventID || !page.Events[0].Time.Equal(imported.Time) {
		return KeepAll, IgnoreLost(IgnoreDeleted(err))
	}
	return page.LastVersion - imported.Version + 1, nil
}

// addPartition classifies the outputs of the runs that the partition stream names.
func (m *mirrorRetention) addPartition(mirror retention.MirrorDeletion, stream string) error {
	var runIDs []string
	lastBuiltIndex := 0
	err := Reader(mirror.ReadStream).VisitEvents(stream, 0, func(event api.Event) (bool, error) {
		if record, err := Decode[PartitionRecord](event); err == nil {
			if event.Type == TypePartitionBuilt && event.Position <= mirror.Floor {
				lastBuiltIndex = len(runIDs)
			}
			runIDs = append(runIDs, record.RunID)
		}
		return true, nil
	})
	// A worker writes the run ID of its record, so one that any partition needs stays needed.
	for index, runID := range runIDs {
		m.isOutputNeeded[runID] = m.isOutputNeeded[runID] || index >= lastBuiltIndex
	}
	return IgnoreLost(IgnoreDeleted(err))
}

// CountKeptEvents implements retention.Counter.
func (m *mirrorRetention) CountKeptEvents(stream string) (api.Version, error) {
	realm, _ := api.SplitStream(stream)
	kind, name := SplitStream(stream)
	isNeeded, isKnown := m.isOutputNeeded[name]
	switch {
	case stream == m.outbox:
		return m.keptMessageCount, nil
	case kind == KindRun || kind == KindQueue || stream == ClockStream(realm) || stream == InboxStream(realm):
		return keepEnds, nil
	case kind == KindLog || kind == KindCopy || kind == KindOutput && isKnown && !isNeeded:
		return 0, nil
	}
	return KeepAll, nil
}

// FindReimportStart returns the version from which another history of the stream of imported is read. That is 0, unless
// the checkpoint of the mirror omits a prefix: both histories share it, and this realm has imported it.
func (r Reader) FindReimportStart(imported ImportCursor) (api.Version, error) {
	var failure error
	isKept := func(version api.Version) bool {
		_, _, err := r.ReadEvent(imported.Stream, version)
		failure = cmp.Or(failure, IgnoreLost(IgnoreDeleted(err)))
		return !IsDeleted(err)
	}
	// A checkpoint always keeps version 0.
	if isKept(1) {
		return 0, failure
	}
	start := sort.Search(int(imported.Version), func(version int) bool { return version > 0 && isKept(api.Version(version)) })
	return api.Version(start), failure
}
