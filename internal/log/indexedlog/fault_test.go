package indexedlog

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

const indexPageBytes = 2048

func disableBlockCache(f *fixture) { f.resourceOptions.BlockCacheBytes = 1 }

func disableIDs(f *fixture) { f.options.IndexIDs = false }

// newFlushedFixture returns a synced log with a merged run, a flushed run and a memtable.
func newFlushedFixture(t *testing.T, seed uint64, memtableEvents int, configure ...func(*fixture)) *fixture {
	f := newFixture(t, seed, memtableEvents, configure...)
	f.appendEvents(4 * memtableEvents)
	f.finishMaintenance()
	f.appendEvents(memtableEvents * 3 / 2)
	f.finishMaintenance()
	f.syncLog()
	require.Len(t, f.listIndexFiles(), 2)
	return f
}

// rewriteFile changes a file in place, so that open descriptors see the change.
func (f *fixture) rewriteFile(path string, change func([]byte) []byte) {
	data, err := vfs.ReadFile(f.fs, path)
	require.NoError(f.t, err)
	file, err := f.fs.Create(path)
	require.NoError(f.t, err)
	_, err = file.WriteAt(change(data), 0)
	require.NoError(f.t, err)
	require.NoError(f.t, file.Close())
}

func (f *fixture) flipPageBit(path string, pageNumber int) {
	f.rewriteFile(path, func(data []byte) []byte {
		data[pageNumber*indexPageBytes+f.random.IntN(64)] ^= 1 << f.random.IntN(8)
		return data
	})
}

func (f *fixture) scrubIndexes() {
	for done := false; !done; {
		var err error
		done, err = f.log.ScrubIndexes(3 * indexPageBytes)
		require.NoError(f.t, err)
	}
}

func TestCrashAtEveryOperationKeepsIndexCorrect(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 3, 25)
	crashCount := 0
	f.fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationRead {
			for _, fs := range []*vfs.Memory{f.fs.Crash(nil), f.fs.Crash(f.random), f.fs.Clone()} {
				recovered := f.openCopy(fs)
				recovered.appendEvents(30)
				recovered.finishMaintenance()
				recovered.reopenLog()
				recovered.checkAllEvents()
				crashCount++
			}
		}
		return nil
	})
	for round := range 9 {
		f.appendEvents(30)
		if round%2 == 0 {
			f.syncLog()
		}
		f.finishMaintenance()
		if round == 5 {
			f.truncateLog(70)
		}
	}
	require.Greater(t, crashCount, 300)
}

func TestEveryDamagedIndexPageIsDetected(t *testing.T) {
	t.Parallel()
	intact := newFlushedFixture(t, 4, 100)
	for _, path := range intact.listIndexFiles() {
		data, err := vfs.ReadFile(intact.fs, path)
		require.NoError(t, err)
		for pageNumber := range len(data) / indexPageBytes {
			for _, detect := range []func(*fixture){func(*fixture) {}, (*fixture).reopenLog, func(f *fixture) {
				f.scrubIndexes()
				require.NotContains(t, f.listIndexFiles(), path, "page %d", pageNumber)
			}} {
				f := intact.openCopy(intact.fs.Clone())
				f.flipPageBit(path, pageNumber)
				detect(f)
				f.checkAllEvents()
			}
		}
	}
}

func TestMergeDoesNotCopyDamage(t *testing.T) {
	t.Parallel()
	intact := newFlushedFixture(t, 5, 50)
	path := intact.listIndexFiles()[1]
	for pageNumber := range 5 {
		f := intact.openCopy(intact.fs.Clone())
		f.flipPageBit(path, pageNumber)
		f.appendEvents(150)
		f.finishMaintenance()
		require.NotContains(t, f.listIndexFiles(), path)
		f.reopenLog()
		f.checkAllEvents()
	}
}

func TestLostOrForeignIndexFilesAreRebuilt(t *testing.T) {
	t.Parallel()
	foreign := newFlushedFixture(t, 6, 100)
	damages := map[string]func(f *fixture, path string){
		"deleted":           func(f *fixture, path string) { require.NoError(f.t, f.fs.Remove(path)) },
		"directory deleted": func(f *fixture, _ string) { require.NoError(f.t, f.fs.Remove(indexPath)) },
		"emptied":           func(f *fixture, path string) { f.rewriteFile(path, func([]byte) []byte { return nil }) },
		"truncated": func(f *fixture, path string) {
			f.rewriteFile(path, func(data []byte) []byte { return data[:len(data)/2] })
		},
		"page misdirected": func(f *fixture, path string) {
			f.rewriteFile(path, func(data []byte) []byte {
				return slices.Concat(data[indexPageBytes:2*indexPageBytes], data[indexPageBytes:])
			})
		},
		"of another history": func(f *fixture, path string) {
			data, err := vfs.ReadFile(foreign.fs, path)
			require.NoError(f.t, err)
			f.rewriteFile(path, func([]byte) []byte { return data })
		},
	}
	detectors := map[string]func(*fixture){"query": func(*fixture) {}, "open": (*fixture).reopenLog, "scrub": (*fixture).scrubIndexes}
	for damageName, damage := range damages {
		for detectorName, detect := range detectors {
			t.Run(damageName+"/"+detectorName, func(t *testing.T) {
				f := newFlushedFixture(t, 7, 100)
				path := f.listIndexFiles()[0]
				damage(f, path)
				detect(f)
				f.checkAllEvents()
				f.checkQueries(10)
				f.scrubIndexes()
				f.finishMaintenance()
				rebuilt := f.listIndexFiles()
				f.reopenLog()
				f.scrubIndexes()
				f.finishMaintenance()
				require.Equal(t, rebuilt, f.listIndexFiles(), "the rebuilt files are intact and complete")
			})
		}
	}
}

func TestOpenRefusesNewerIndexFormat(t *testing.T) {
	f := newFlushedFixture(t, 8, 10)
	paths := f.listIndexFiles()
	f.rewriteFile(paths[1], func([]byte) []byte { return bincodec.EncodeEnvelope(3, make([]byte, indexPageBytes-5)) })
	_, err := Open(f.fs, logDirectory, f.options)
	require.ErrorIs(t, err, bincodec.ErrNewerFormat)
	require.Equal(t, paths, f.listIndexFiles())
}

// damageSecondBlock damages positions 513 to 1024 and returns their intact block.
func (f *fixture) damageSecondBlock() []byte {
	firstBlock, _, err := f.log.Export(nil, eventlog.Range{First: 1, Last: f.log.End()}, 1)
	require.NoError(f.t, err)
	secondBlock, _, err := f.log.Export(nil, eventlog.Range{First: 513, Last: f.log.End()}, 1)
	require.NoError(f.t, err)
	eventlogtest.FlipBit(f.t, f.fs, eventlogtest.ListFiles(f.t, f.fs, ".seg")[0], len(firstBlock)+len(secondBlock)/2)
	return secondBlock
}

func TestRebuildWaitsForRepairOfDamagedBlock(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, 9, 400)
	block := f.damageSecondBlock()
	require.NoError(t, f.fs.Remove(indexPath))
	f.reopenLog()

	_, err := f.log.Head("r/absent", f.log.End())
	require.ErrorIs(t, err, bincodec.ErrCorrupt)
	_, _, err = f.log.FindEvent("r/hot", "absent")
	require.ErrorIs(t, err, bincodec.ErrCorrupt)
	_, err = f.log.ListStreams("", "", 1, f.log.End())
	require.ErrorIs(t, err, bincodec.ErrCorrupt)
	_, err = f.log.ReadRange(RangeRequest{First: 1, Last: f.log.End(), Filter: api.Filter{StreamPrefix: "r/absent"}})
	require.ErrorIs(t, err, bincodec.ErrCorrupt)
	f.checkReadStream("r/hot", f.events[:512])
	f.appendEvents(10)

	require.NoError(t, f.log.RepairBlock(block))
	f.checkAllEvents()
}

func TestRunIsKeptWhileItsLastBlockIsDamaged(t *testing.T) {
	t.Parallel()
	f := newFlushedFixture(t, 10, 220)
	paths, block := f.listIndexFiles(), f.damageSecondBlock()
	f.reopenLog()
	_, err := f.log.Maintain()
	require.ErrorIs(t, err, bincodec.ErrCorrupt)
	require.NoError(t, f.log.RepairBlock(block))
	f.finishMaintenance()
	require.Equal(t, paths, f.listIndexFiles())
	f.checkAllEvents()
}

func TestMaintenanceIsRetryableAfterEveryFailedOperation(t *testing.T) {
	t.Parallel()
	for _, cause := range []error{syscall.ENOSPC, syscall.EIO} {
		for failureIndex, hasFailed := 0, true; hasFailed; failureIndex++ {
			f, operationIndex := newFixture(t, 11, 20), -1
			hasFailed = false
			f.fs.SetHook(func(_ vfs.Operation, path string) error {
				if strings.HasPrefix(path, indexPath) {
					operationIndex++
					if operationIndex == failureIndex {
						hasFailed = true
						return cause
					}
				}
				return nil
			})
			f.appendEvents(90)
			f.log.SetStable(f.log.End())
			for range 8 {
				if _, err := f.log.Maintain(); err != nil {
					require.ErrorIs(t, err, cause)
				}
			}
			f.fs.SetHook(nil)
			f.checkAllEvents()
			f.finishMaintenance()
			f.reopenLog()
			require.Len(t, f.listIndexFiles(), 1)
			f.checkAllEvents()
		}
	}
}

// failIndexWrites fails the writes to index files while the result is true.
func (f *fixture) failIndexWrites() *atomic.Bool {
	var isFull atomic.Bool
	isFull.Store(true)
	f.fs.SetHook(func(operation vfs.Operation, path string) error {
		if isFull.Load() && operation == vfs.OperationWrite && strings.HasPrefix(path, indexPath) {
			return syscall.ENOSPC
		}
		return nil
	})
	return &isFull
}

func TestLostIndexIsRebuiltInMemoryOnFullDisk(t *testing.T) {
	f := newFlushedFixture(t, 12, 50)
	require.NoError(t, f.fs.Remove(indexPath))
	f.failIndexWrites()
	f.reopenLog()
	f.appendEvents(200)
	f.checkAllEvents()
	_, err := f.log.Maintain()
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.Empty(t, f.listIndexFiles())
}

func TestQueryFailsWhenNoIndexFileIsReadable(t *testing.T) {
	f := newFlushedFixture(t, 13, 50)
	f.fs.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && strings.HasPrefix(path, indexPath) {
			return syscall.EIO
		}
		return nil
	})
	_, err := f.log.ListStreams("", "", 1, f.log.End())
	require.ErrorIs(t, err, syscall.EIO)
	f.fs.SetHook(nil)
	f.checkAllEvents()
}

func TestFailedTruncateKeepsEventsIndexed(t *testing.T) {
	f := newFlushedFixture(t, 14, 50)
	f.fs.SetCapacity(1)
	require.ErrorIs(t, f.log.Truncate(30), syscall.ENOSPC)
	f.checkAllEvents()
}

func TestBlockThatCannotBeReadBackLeavesNoStaleHead(t *testing.T) {
	origin, mirror := newFixture(t, 15, 0), newFixture(t, 16, 0)
	origin.appendEvents(1100)
	copyBlocks(t, origin.log, 512, mirror.log)
	mirror.fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationRead {
			return syscall.EMFILE
		}
		return nil
	})
	copyBlocks(t, origin.log, 1024, mirror.log)
	_, err := mirror.log.Head("r/hot", 1024)
	require.ErrorIs(t, err, syscall.EMFILE)
	mirror.fs.SetHook(nil)
	mirror.events = origin.events[:1024]
	mirror.checkAllEvents()
}
