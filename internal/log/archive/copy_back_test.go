package archive

import (
	"errors"
	"io/fs"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

// startNewArchive replaces the store with store, and uploads the events from the block boundary before position floor up to end.
func (f *fixture) startNewArchive(store *objectstoretest.Memory, floor, end api.Position) {
	deleted, err := f.log.EventLog().FindBlockBoundary(floor)
	require.NoError(f.t, err)
	endMark, err := f.log.MarkAt(end)
	require.NoError(f.t, err)
	remaining, err := eventlog.Open(vfs.NewMemory(), "/log", eventlog.Options{})
	require.NoError(f.t, errors.Join(err, remaining.SkipTo(deleted), remaining.Append(f.events[deleted.Position:end])))
	f.store = store
	require.NoError(f.t, f.store.Create(f.t.Context(), newArchiveKey, nil))
	logs, err := f.newWriter().Archive(f.t.Context(), Snapshot{
		Sources:         []Source{{Name: "site.0", Events: remaining, End: endMark, Deleted: deleted, Inherited: f.inherited}},
		ArchivedHistory: f.history,
		EncodeState:     func([]Log) []byte { return nil }, IsStateChanged: func([]byte) bool { return false },
	})
	require.NoError(f.t, err)
	f.inherited = logs[0].Catalog
}

func TestLostArchivesAreReadAndVerifiedOnceTheirSegmentsAreCopiedBack(t *testing.T) {
	t.Parallel()
	for name, lostCount := range map[string]int{"one lost archive": 1, "two lost archives": 2} {
		t.Run(name, func(t *testing.T) {
			f := newSensorFixture(t, 3300)
			end := api.Position(1100)
			// Each segment has two blocks.
			block, _, err := f.log.Export(nil, eventlog.Range{First: 1, Last: end}, 1)
			require.NoError(t, err)
			f.segmentBytes = int64(len(block)) * 3 / 2
			f.inherited = f.archiveAndClean(f.newWriter(), end).Catalog
			lostObjects := map[string][]byte{}
			for range lostCount {
				for _, key := range f.listKeys(segmentsDirectory) {
					content, err := f.store.Read(t.Context(), key)
					require.NoError(t, err)
					lostObjects[key] = content
				}
				// The floor is inside the last segment, which so overlaps the first new one.
				end += 1100
				f.startNewArchive(new(objectstoretest.Memory), f.inherited.End.Position-10, end)
			}
			_, err = f.newReader(0, false).FindSegment(f.inherited, 1)
			require.True(t, event.IsLost(err), err)

			for key, content := range lostObjects {
				require.NoError(t, f.store.Create(t.Context(), key, content))
			}
			archived, reader := f.loadPoint(), f.newReader(1<<20, false)
			loaded, err := reader.LoadLog(archived)
			require.NoError(t, err)
			eventlogtest.RequireEvents(t, loaded.EventLog(), f.events[:end])
			require.NoError(t, reader.Verify(t.Context(), []Log{archived}, math.MaxInt, skipPacing))

			for _, key := range f.listKeys(segmentsDirectory) {
				if content, err := f.store.Read(t.Context(), key); !strings.HasSuffix(key, pageSuffix) {
					require.NoError(t, errors.Join(err, f.store.Delete(t.Context(), key)))
					require.ErrorContains(t, reader.Verify(t.Context(), []Log{archived}, math.MaxInt, skipPacing), key)
					require.NoError(t, f.store.Create(t.Context(), key, content))
				}
			}
		})
	}
}

// continueEarlierCopy makes a copy with 1,100 events the new archive, and returns the error of a search for the first event.
func continueEarlierCopy(t *testing.T, isRestored, hasGap bool) error {
	f := newSensorFixture(t, 3300)
	f.inherited = f.archiveAndClean(f.newWriter(), 1100).Catalog
	floor, earlierCopy := f.inherited.End.Position, f.copyObjects("")
	if isRestored {
		f.history = 2 * testHistory
	}
	f.inherited = f.archiveAndClean(f.newWriter(), 2200).Catalog
	if hasGap {
		floor = f.inherited.End.Position
	}
	f.startNewArchive(earlierCopy, floor, 3300)
	if !hasGap {
		f.requireRestorable(3300)
	}
	_, err := f.newReader(0, false).FindSegment(f.inherited, 1)
	return err
}

func TestNewArchiveKeepsTheSegmentsOfACopyFromBeforeARestore(t *testing.T) {
	t.Parallel()
	require.NoError(t, continueEarlierCopy(t, false, false))
	require.NoError(t, continueEarlierCopy(t, true, false))
}

func TestKnownIssueNewArchiveKeepsTheSegmentsOfACopyFromBeforeARestoreAndALaterDeletion(t *testing.T) {
	t.Parallel()
	require.NoError(t, continueEarlierCopy(t, false, true))
	knownissue.ExpectFailure(t, continueEarlierCopy(t, true, true) == nil, "no chain hash connects the segments of an earlier history with the local events")
}

func TestLossIsReportedOnlyAboveTheFloorOfAnotherRealmUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2200)
	f.inherited = f.archiveAndClean(f.newWriter(), 1100).Catalog
	lostEnd := f.inherited.End.Position
	requireLoss := func(after api.Position, expected bool) {
		hasLoss, err := f.newReader(0, false).HasUnacceptedLoss(f.inherited, after)
		require.NoError(t, err)
		require.Equal(t, expected, hasLoss, "after position %d", after)
	}
	requireLoss(0, false)
	f.startNewArchive(new(objectstoretest.Memory), lostEnd, 2200)
	requireLoss(0, true)
	requireLoss(lostEnd-1, true)
	requireLoss(lostEnd, false)
	require.NoError(t, f.store.Create(t.Context(), AcceptLossKey, nil))
	requireLoss(0, false)
}

func TestKnownIssueLossIsReportedForAReplicaThatLacksAnEarlierSegment(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2201)
	writer := f.newWriter()
	deleted := f.archiveAndRecord(writer, 1100).Catalog
	f.archiveAndRecord(writer, 2200)
	f.deleteSegmentAndPage(deleted.lastKey)
	f.startNewArchive(f.store, deleted.End.Position, 2201)

	reader := f.newReader(0, false)
	segment, err := reader.FindSegment(f.inherited, deleted.End.Position)
	require.NoError(t, err)
	require.ErrorIs(t, reader.verifyEvents(segment), fs.ErrNotExist)
	hasLoss, err := reader.HasUnacceptedLoss(f.inherited, 0)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, hasLoss, "the loss check reads only catalog pages, so a site deletes the last copy of a missing segment")
}
