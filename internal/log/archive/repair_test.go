package archive

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/objectstore"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

// blockEvents is the count of events in a block of the fixture's log.
const blockEvents = 512

// requireAccounted checks that exactly the blocks in the recorded gaps are unreadable, and returns their first positions.
func (f *fixture) requireAccounted(end api.Position) (lost []api.Position) {
	archived, reader := f.loadPoint(), f.newReader(1<<20, false)
	require.NoError(f.t, reader.Verify(f.t.Context(), []Log{archived}, math.MaxInt, skipPacing))
	loaded, err := reader.LoadLog(archived)
	require.NoError(f.t, err)
	require.Equal(f.t, end, loaded.End())
	for position := api.Position(1); position <= end; position += blockEvents {
		block, err := loaded.ReadBlock(position, eventlog.AllColumns)
		if gapErr, isGap := errors.AsType[*GapError](err); isGap {
			require.Contains(f.t, f.gaps, gapErr.Gap)
			require.True(f.t, gapErr.Contains(position) && gapErr.End.Position <= f.deleted.Position, gapErr)
			lost = append(lost, position)
			continue
		}
		require.NoError(f.t, err)
		require.Equal(f.t, f.events[position-1].ID, block.Event(0).ID)
	}
	return lost
}

// listUnstoredBlocks returns the first positions of the deleted blocks that neither the store nor the copy has.
func (f *fixture) listUnstoredBlocks() (lost []api.Position) {
	stored := map[api.Position]bool{}
	for _, key := range f.listKeys(segmentsDirectory) {
		_, positions := parseSegmentKey(key)
		for position := positions.First; position > 0 && position <= positions.Last; position += blockEvents {
			stored[position] = true
		}
	}
	for position := api.Position(1); position <= f.deleted.Position; position += blockEvents {
		if !stored[position] && (f.copyAfter < 0 || position <= api.Position(f.copyAfter)) {
			lost = append(lost, position)
		}
	}
	return lost
}

func TestRepairLosesOnlyTheDeletedEventsThatNoSourceHas(t *testing.T) {
	t.Parallel()
	const roundBlocks, roundCount = 25, 3
	events := eventlogtest.GenerateSensorEvents(1, roundCount*roundBlocks*blockEvents+10)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random, everything := newFixture(t, events), rand.New(rand.NewPCG(seed, 0)), new(objectstoretest.Memory)
			block, _, err := f.log.Export(nil, eventlog.Range{First: 1, Last: blockEvents}, 1)
			require.NoError(t, err)
			f.segmentBytes = []int64{1, int64(len(block)) * 5 / 2}[seed%2]
			var end api.Position
			for range roundCount {
				end += roundBlocks * blockEvents
				f.archiveAndRecord(f.newWriter(), end+10)
				f.copyObjectsTo(everything, segmentsDirectory)
				f.deleteLocalEvents(f.inherited.End.Position - api.Position(random.IntN(5*blockEvents)))
				lossProbability := []float64{0.05, 0.4, 1}[random.IntN(3)]
				for _, key := range f.listKeys("") {
					if random.Float64() < lossProbability {
						require.NoError(t, f.store.Delete(t.Context(), key))
					}
				}
				f.copyAfter = []int{-1, blockEvents * random.IntN(int(end)/blockEvents)}[random.IntN(2)]
				expected := f.listUnstoredBlocks()
				f.repairAndRecord(end + 10)
				require.Equal(t, expected, f.requireAccounted(end+10))
			}

			remaining := f.store
			f.store = everything
			f.copyObjectsTo(remaining, "")
			f.store, f.copyAfter = remaining, -1
			canRefill, err := f.newWriter().CanRefillGap(t.Context(), f.buildSnapshot(end).Sources)
			require.NoError(t, err)
			require.Equal(t, len(f.gaps) > 0, canRefill)
			f.repairAndRecord(end + 10)
			require.Empty(t, f.requireAccounted(end+10), "the lost segments were copied back")
		})
	}
}

func TestRepairChangesNothingUnlessTheLossIsDeclared(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2200)
	writer := f.newWriter()
	missingKey := f.archiveAndRecord(writer, 1100).Catalog.lastKey
	f.deleteLocalEvents(f.archiveAndRecord(writer, 2200).Catalog.End.Position)
	f.deleteSegmentAndPage(missingKey)
	manifests := f.listKeys(manifestsDirectory)

	repairs, err := writer.Repair(t.Context(), f.buildSnapshot(2200), RepairOptions{AcceptsStore: true})
	require.ErrorIs(t, err, ErrUndeclaredLoss)
	require.Equal(t, manifests, f.listKeys(manifestsDirectory))
	f.repairAndRecord(2200)
	require.Equal(t, repairs[0].Gaps, f.gaps)
	require.Equal(t, []api.Position{blockEvents + 1}, f.requireAccounted(2200))

	canRefill, err := writer.CanRefillGap(t.Context(), f.buildSnapshot(2200).Sources)
	require.False(t, canRefill, err)
	f.copyAfter = 0
	repairs, err = writer.Repair(t.Context(), f.buildSnapshot(2200), RepairOptions{})
	require.NoError(t, err)
	require.Equal(t, []LogRepair{{Name: f.logName, RefilledCount: blockEvents}}, repairs)
	f.archiveAndRecord(writer, 2200)
	require.Empty(t, f.requireAccounted(2200))
}

func TestRepairConvergesAfterAFailureOfEachRequest(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2700)
	f.archiveAndRecord(f.newWriter(), 2700)
	f.deleteLocalEvents(3 * blockEvents)
	f.copyAfter = blockEvents
	original := *f
	for requestIndex, hasFailed := 0, true; hasFailed; requestIndex++ {
		*f = original
		f.store = new(objectstoretest.Memory)
		writer := f.newWriter()
		wasReached := f.interceptOnce(requestIndex, func(run func() error) error { return errors.Join(errInjected, fmt.Errorf("%v", run())) }) //nolint:errorlint // The answer is lost.
		_, err := writer.Repair(t.Context(), f.buildSnapshot(2700), RepairOptions{AcceptsStore: true, DeclaresLoss: true})
		if err == nil {
			err = f.tryArchive(writer, 2700)
		}
		hasFailed = wasReached()
		require.True(t, hasFailed || err == nil, "request %d: %v", requestIndex, err)
		require.NoError(t, errors.Join(writer.Clean(t.Context()), writer.Clean(t.Context())))
		f.repairAndRecord(2700)
		f.archiveAndClean(f.newWriter(), 2700)
		require.Equal(t, []api.Position{1}, f.requireAccounted(2700), "request %d", requestIndex)
	}
}

func TestReplicaWithoutTheLastSegmentIsRefusedUntilItIsRepaired(t *testing.T) {
	t.Parallel()
	f := newSensorFixture(t, 2201)
	writer := f.newWriter()
	f.deleteLocalEvents(f.archiveAndRecord(writer, 1100).Catalog.End.Position)
	f.deleteSegmentAndPage(f.archiveAndRecord(writer, 2200).Catalog.lastKey)
	require.ErrorIs(t, f.tryArchive(f.newWriter(), 2201), ErrMissing)
	f.repairAndRecord(2201)
	f.requireRestorable(2201)
}

func TestUnrecordedPrefixIsTakenOnlyFromSegmentsWithItsChainHash(t *testing.T) {
	t.Parallel()
	f, lost, other := newSensorFixture(t, 2200), newSensorFixture(t, 2200), newFixture(t, eventlogtest.GenerateSensorEvents(2, 2200))
	// The segments of another fleet have the same positions, and precede the lost ones in a listing.
	other.history, f.history = testHistory/2, 2*testHistory
	for _, archived := range []*fixture{other, lost, f} {
		archived.logName = "hq"
	}
	require.NoError(t, errors.Join(other.tryArchive(other.newWriter(), 2200), lost.tryArchive(lost.newWriter(), 2200)))
	f.deleteLocalEvents(1100)
	other.copyObjectsTo(f.store, segmentsDirectory)
	require.ErrorIs(t, f.tryArchive(f.newWriter(), 2200), ErrMissing)
	lost.copyObjectsTo(f.store, segmentsDirectory)
	f.archiveAndRecord(f.newWriter(), 2200)
	require.Empty(t, f.requireAccounted(2200))
}

// continueEarlierCopy makes a copy with 1,100 events the archive, and reports whether its first event stays readable.
func continueEarlierCopy(t *testing.T, isRestored, hasGap bool) bool {
	f := newSensorFixture(t, 3300)
	floor := f.archiveAndRecord(f.newWriter(), 1100).Catalog.End.Position
	earlierCopy := f.copyObjects("")
	if isRestored {
		f.history, f.keptEnds = 2*testHistory, map[api.HistoryID]api.Position{testHistory: 1100}
	}
	if f.archiveAndRecord(f.newWriter(), 2200); hasGap {
		floor = f.inherited.End.Position
	}
	f.deleteLocalEvents(floor)
	f.store = earlierCopy
	f.repairAndRecord(3300)
	lost := f.requireAccounted(3300)
	require.Equal(t, hasGap, len(lost) > 0)
	return len(lost) == 0 || lost[0] > 1
}

func TestRepairKeepsTheSegmentsOfAnEarlierCopy(t *testing.T) {
	t.Parallel()
	require.True(t, continueEarlierCopy(t, false, false))
	require.True(t, continueEarlierCopy(t, true, false))
	require.True(t, continueEarlierCopy(t, false, true))
	require.True(t, continueEarlierCopy(t, true, true))
}

func TestStreamTableInColdStorageStopsNoUpload(t *testing.T) {
	t.Parallel()
	for _, replacesWriter := range []bool{false, true} {
		f := newSensorFixture(t, 4000)
		writer := f.newWriter()
		f.archiveAndRecord(writer, 1100)
		coldKeys := strings.Join(f.listKeys(".streams"), " ")
		f.store.Intercept = func(operation, key string, run func() error) error {
			if operation == "read" && strings.Contains(coldKeys, key) {
				return objectstore.ErrColdStorage
			}
			return run()
		}
		if replacesWriter {
			writer = f.newWriter()
		}
		f.archiveAndRecord(writer, 4000)
		f.requireRestorable(4000)
	}
}
