package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
)

const damagedLogEvents = 12*blockEvents + 10

// newDamageFixture returns an archive of three segments with four blocks each, the second of those, and its content.
func newDamageFixture(t *testing.T, floor api.Position) (*fixture, Entry, []byte) {
	f := newSensorFixture(t, damagedLogEvents)
	block, _, err := f.log.Export(nil, eventlog.Range{First: 1, Last: blockEvents}, 1)
	require.NoError(t, err)
	f.segmentBytes = int64(len(block)) * 7 / 2
	f.archiveAndRecord(f.newWriter(), damagedLogEvents)
	f.deleteLocalEvents(floor)
	segment, err := f.newReader(0, false).FindSegment(f.inherited, 5*blockEvents)
	require.NoError(t, err)
	require.Equal(t, eventlog.Range{First: 4*blockEvents + 1, Last: 8 * blockEvents}, segment.Range())
	content, err := f.store.Read(t.Context(), segment.Key)
	require.NoError(t, err)
	return f, segment, content
}

// damageBlocks inverts the last byte of each block of segment with one of positions.
func (f *fixture) damageBlocks(segment Entry, positions ...api.Position) {
	file, err := f.newReader(0, false).openSegment(segment)
	require.NoError(f.t, err)
	content, err := f.store.Read(f.t.Context(), segment.Key)
	require.NoError(f.t, err)
	damaged := append([]byte(nil), content...)
	for _, position := range positions {
		damaged[file.FindOffset(position)-1] ^= 0xff
	}
	require.NoError(f.t, f.store.Replace(f.t.Context(), segment.Key, damaged))
}

func (f *fixture) markDamagedSegments() bool {
	hasDamage, err := f.newReader(0, false).MarkDamagedSegments(f.t.Context(), "hq", skipPacing)
	require.NoError(f.t, err)
	return hasDamage
}

func TestRepairLosesOnlyTheDamagedBlocksThatNoSourceHas(t *testing.T) {
	t.Parallel()
	for _, lost := range [][]api.Position{{2049}, {2561}, {3585}, {2049, 3073}, {2049, 2561, 3073, 3585}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			t.Parallel()
			f, segment, content := newDamageFixture(t, 12*blockEvents)
			require.False(t, f.markDamagedSegments())
			f.damageBlocks(segment, lost...)
			require.True(t, f.markDamagedSegments())
			_, err := f.newWriter().Repair(t.Context(), f.buildSnapshot(damagedLogEvents), RepairOptions{AcceptsStore: true})
			require.ErrorIs(t, err, ErrUndeclaredLoss)
			for range 2 {
				f.repairAndRecord(damagedLogEvents)
				require.Equal(t, lost, f.requireAccounted(damagedLogEvents))
			}
			require.False(t, f.markDamagedSegments())
			canRefill, err := f.newWriter().CanRefillGap(t.Context(), f.buildSnapshot(damagedLogEvents).Sources)
			require.False(t, canRefill, err)

			require.NoError(t, f.store.Replace(t.Context(), segment.Key, content))
			canRefill, err = f.newWriter().CanRefillGap(t.Context(), f.buildSnapshot(damagedLogEvents).Sources)
			require.True(t, canRefill, err)
			f.repairAndRecord(damagedLogEvents)
			require.Empty(t, f.requireAccounted(damagedLogEvents))
		})
	}
}

func TestRepairReplacesADamagedSegmentFromAnySource(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T) *fixture{
		"nodes": func(t *testing.T) *fixture {
			f, segment, _ := newDamageFixture(t, 4*blockEvents)
			f.damageBlocks(segment, 2561)
			return f
		},
		"another realm": func(t *testing.T) *fixture {
			f, segment, content := newDamageFixture(t, 12*blockEvents)
			require.NoError(t, f.store.Replace(t.Context(), segment.Key, content[:len(content)/2]))
			f.copyAfter = 0
			return f
		},
		"its own blocks": func(t *testing.T) *fixture {
			f, segment, content := newDamageFixture(t, 12*blockEvents)
			require.NoError(t, f.store.Replace(t.Context(), segment.Key, content[:len(content)-1]))
			return f
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := damage(t)
			require.True(t, f.markDamagedSegments())
			f.repairAndRecord(damagedLogEvents)
			require.Empty(t, f.requireAccounted(damagedLogEvents))
		})
	}
}

func TestRepairListsTheDamagedBlocksOfAStoreWithoutTheLastSegment(t *testing.T) {
	t.Parallel()
	f, segment, _ := newDamageFixture(t, 12*blockEvents)
	f.damageBlocks(segment, 2561)
	f.deleteSegmentAndPage(f.inherited.lastKey)
	require.True(t, f.markDamagedSegments())
	repairs, err := f.newWriter().Repair(t.Context(), f.buildSnapshot(damagedLogEvents), RepairOptions{AcceptsStore: true})
	require.ErrorIs(t, err, ErrUndeclaredLoss)
	f.repairAndRecord(damagedLogEvents)
	require.Equal(t, repairs[0].Gaps, f.gaps)
	require.Equal(t, []api.Position{2561, 4097, 4609, 5121, 5633}, f.requireAccounted(damagedLogEvents))
}
