package eventlog_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

func exportOne(t require.TestingT, log *eventlog.Log, first api.Position) []byte {
	raw, _, err := log.Export(nil, eventlog.Range{First: first, Last: log.End()}, 1)
	require.NoError(t, err)
	return raw
}

func damageFiles(t *rapid.T, fs vfs.FS, suffix string, minCount int) {
	paths := rapid.SampledFrom(eventlogtest.ListFiles(t, fs, suffix))
	for _, path := range rapid.SliceOfNDistinct(paths, minCount, 2, rapid.ID).Draw(t, "paths") {
		data, err := vfs.ReadFile(fs, path)
		require.NoError(t, err)
		switch offset := int(rapid.Int64Range(0, 1<<20).Draw(t, "offset") * 7919 % int64(len(data))); rapid.IntRange(0, 2).Draw(t, "kind") {
		case 0:
			eventlogtest.FlipBit(t, fs, path, offset)
		case 1:
			require.NoError(t, vfs.WriteFileAtomic(fs, path, data[:offset]))
		default:
			require.NoError(t, fs.Remove(path))
		}
	}
}

func TestDamagedFilesAreRepairedFromAReplica(t *testing.T) {
	t.Parallel()
	events := eventlogtest.GenerateSensorEvents(1, 3100)
	_, replica := openSyncedLog(t, events)
	encodings := map[api.Position][][]byte{}
	for first := api.Position(1); first < replica.SealedEnd(); first += 512 {
		raw := exportOne(t, replica, first)
		encodings[first] = [][]byte{raw, eventlog.ExpandBlock(t, raw)}
	}
	original, _ := openSyncedLog(t, events[:2600])
	rapid.Check(t, func(t *rapid.T) {
		fs, options := original.Clone(), eventlog.Options{Cache: eventlog.NewCache(rapid.Int64Range(0, 1).Draw(t, "cacheMebibytes") << 20)}
		log, err := eventlog.Open(fs, eventlogtest.Directory, options)
		require.NoError(t, err)
		damageFiles(t, fs, ".seg", 1)
		damageFiles(t, fs, ".idx", 0)
		if rapid.Bool().Draw(t, "reopens") {
			log, err = eventlog.Open(fs, eventlogtest.Directory, options)
			require.NoError(t, err)
		}
		require.NoError(t, log.Append(events[2600:]))
		syncLog(t, log)
		damaged := eventlogtest.FindDamage(t, log)
		require.NotEmpty(t, damaged)
		for _, positions := range damaged {
			for first := positions.First; first <= positions.Last; first += 512 {
				_, _, err := log.Export(nil, eventlog.Range{First: first, Last: log.End()}, 1<<20)
				require.ErrorIs(t, err, bincodec.ErrCorrupt)
				require.NoError(t, log.RepairBlock(encodings[first][rapid.IntRange(0, 1).Draw(t, "encoding")]))
			}
		}
		for _, end := range []int{3100, rapid.IntRange(0, 30).Draw(t, "hundreds") * 100} {
			require.NoError(t, log.Truncate(api.Position(end)))
			for _, checked := range []*eventlog.Log{eventlogtest.OpenLog(t, fs.Crash(nil)), log} {
				require.Empty(t, eventlogtest.FindDamage(t, checked))
				eventlogtest.RequireEvents(t, checked, events[:end])
			}
		}
	})
}

func TestBlockInsideAPayloadIsNotMistakenForAStoredBlock(t *testing.T) {
	_, foreign := openSyncedLog(t, eventlogtest.GenerateBinaryEvents(1, 1, 300<<10))
	events := eventlogtest.GenerateSensorEvents(2, 1)
	events[0].Data = exportOne(t, foreign, 1)
	_, source := openSyncedLog(t, events)
	fs, log := openSyncedLog(t, nil)
	require.NoError(t, log.AppendBlock(eventlog.ExpandBlock(t, exportOne(t, source, 1)), true))
	syncLog(t, log)
	eventlogtest.FlipBit(t, fs, eventlogtest.ListFiles(t, fs, ".seg")[0], 9)
	require.Equal(t, []eventlog.Range{{First: 1, Last: 1}}, eventlogtest.OpenLog(t, fs).Damaged())
}

func TestDamagedTailFileLosesOnlyTheTailAndScrubRewritesIt(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 2100)
	for _, offset := range []int{3, 500} {
		fs, log := openSyncedLog(t, events)
		eventlogtest.FlipBit(t, fs, eventlogtest.ListFiles(t, fs, "tail")[0], offset)
		eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, fs.Crash(nil)), events[:2048])
		require.Empty(t, eventlogtest.FindDamage(t, log))
		eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, fs.Crash(nil)), events)
	}
}

func TestBlocksOfAnotherHistoryAreRefused(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1100)
	forkedEvents := slices.Clone(events)
	forkedEvents[550].Seal = true
	_, fork := openSyncedLog(t, forkedEvents)
	fs, log := openSyncedLog(t, events[:600])
	require.ErrorIs(t, log.AppendBlock(exportOne(t, fork, 513), true), eventlog.ErrChainMismatch)
	require.ErrorIs(t, log.AppendBlock(exportOne(t, fork, 601), false), eventlog.ErrChainMismatch)
	require.ErrorIs(t, log.AppendBlock(exportOne(t, fork, 1), false), eventlog.ErrOutOfRange)
	require.ErrorIs(t, log.Append(slices.Concat(events[600:], events[:1])), eventlog.ErrOutOfRange)
	require.NoError(t, log.Append(events[600:]))
	eventlogtest.RequireEvents(t, log, events)

	eventlogtest.FlipBit(t, fs, eventlogtest.ListFiles(t, fs, ".seg")[0], 28_000)
	require.Len(t, eventlogtest.FindDamage(t, log), 1)
	require.ErrorIs(t, log.RepairBlock(exportOne(t, fork, 513)), eventlog.ErrChainMismatch)
}

func TestChainVerificationDetectsAChangeBehindAValidChecksum(t *testing.T) {
	_, source := openSyncedLog(t, eventlogtest.GenerateBinaryEvents(1, 520, 100))
	_, log := openSyncedLog(t, nil)
	exportModified := func(first api.Position) []byte {
		raw := exportOne(t, source, first)
		raw[len(raw)-1]++
		return eventlog.FixPrefix(raw)
	}
	require.ErrorIs(t, log.AppendBlock(exportModified(1), true), bincodec.ErrCorrupt)
	require.NoError(t, log.AppendBlock(exportModified(1), false), "payloads must not be decoded")
	require.ErrorIs(t, log.AppendBlock(exportModified(513), false), eventlog.ErrChainMismatch)
	require.NoError(t, log.VerifyChain(t.Context()))
	require.Equal(t, []eventlog.Range{{First: 1, Last: 512}}, log.Damaged())
}
