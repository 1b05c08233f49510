package eventlog_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
)

func syncLog(t require.TestingT, log *eventlog.Log) api.Position {
	durableEnd, err := log.Sync()
	require.NoError(t, err)
	return durableEnd
}

func openSyncedLog(t require.TestingT, events []api.Event) (*vfs.Memory, *eventlog.Log) {
	fs := vfs.NewMemory()
	log := eventlogtest.OpenLog(t, fs, events...)
	syncLog(t, log)
	return fs, log
}

// countOperations returns the live counts of the operations on fs from now on.
func countOperations(fs *vfs.Memory) map[vfs.Operation]int {
	counts := map[vfs.Operation]int{}
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	return counts
}

func runBeforeEachChange(fs *vfs.Memory, run func()) {
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation != vfs.OperationRead {
			run()
		}
		return nil
	})
}

func TestCrashAtEveryOperationKeepsADurablePrefix(t *testing.T) {
	t.Parallel()
	fs, random := vfs.NewMemory(), rand.New(rand.NewPCG(1, 2))
	var events []api.Event
	var durableEnd api.Position
	requireRecovery := func(image *vfs.Memory) {
		log := eventlogtest.OpenLog(t, image)
		require.GreaterOrEqual(t, log.End(), durableEnd)
		eventlogtest.RequireEvents(t, log, slices.Clip(events)[:log.End()])
		require.Empty(t, eventlogtest.FindDamage(t, log))
	}
	runBeforeEachChange(fs, func() {
		requireRecovery(fs.Crash(nil))
		// Recovery itself may crash at each of its operations too.
		for _, image := range []*vfs.Memory{fs.Clone(), fs.Crash(random), fs.Crash(random)} {
			runBeforeEachChange(image, func() { requireRecovery(image.Crash(random)) })
			requireRecovery(image)
		}
	})
	log := eventlogtest.OpenLog(t, fs)
	for round, truncateAfter := range []api.Position{2090, 1536, 700, 0} {
		for batch := range slices.Chunk(eventlogtest.GenerateSensorEvents(uint64(round), 2100)[len(events):], 230) {
			events = append(events, batch...)
			require.NoError(t, log.Append(batch))
			if random.IntN(4) > round {
				durableEnd = syncLog(t, log)
			}
		}
		durableEnd = min(durableEnd, truncateAfter)
		require.NoError(t, log.Truncate(truncateAfter))
		events, durableEnd = events[:truncateAfter], truncateAfter
		requireRecovery(fs.Crash(nil))
	}
}

func TestFullDiskChangesNothingAndCallsCanBeRepeated(t *testing.T) {
	fs, events := vfs.NewMemory(), eventlogtest.GenerateSensorEvents(1, 4400)
	log := eventlogtest.OpenLog(t, fs)
	retryWithMoreSpace := func(operation func() error) {
		end, usedBytes := log.End(), fs.UsedBytes()
		for freeBytes := int64(1); ; freeBytes *= 16 {
			fs.SetCapacity(usedBytes + freeBytes)
			err := operation()
			if err == nil {
				return
			}
			require.ErrorIs(t, err, syscall.ENOSPC)
			eventlogtest.RequireEvents(t, log, events[:end])
			require.LessOrEqual(t, eventlogtest.OpenLog(t, fs.Clone()).End(), end)
		}
	}
	for batch := range slices.Chunk(events, 1100) {
		retryWithMoreSpace(func() error { return log.Append(batch) })
		retryWithMoreSpace(func() error {
			_, err := log.Sync()
			return err
		})
	}
	retryWithMoreSpace(func() error { return log.Truncate(4000) })
	recovered := eventlogtest.OpenLog(t, fs.Crash(nil))
	eventlogtest.RequireEvents(t, recovered, events[:4000])
	require.Equal(t, readMark(t, eventlogtest.OpenLog(t, vfs.NewMemory(), events...), 4000), readMark(t, recovered, 4000))
}

func setSyncHook(fs *vfs.Memory, hook func() error) {
	fs.SetHook(func(operation vfs.Operation, _ string) error {
		if operation == vfs.OperationSync {
			return hook()
		}
		return nil
	})
}

func TestFailedSyncIsPermanentButReadsContinue(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1000)
	for _, count := range []int{10, 600} {
		fs := vfs.NewMemory()
		log := eventlogtest.OpenLog(t, fs, events[:count]...)
		setSyncHook(fs, func() error { return syscall.EIO })
		for range 2 {
			_, err := log.Sync()
			require.ErrorIs(t, err, syscall.EIO)
			fs.SetHook(nil)
		}
		require.ErrorIs(t, log.Append(events[count:]), syscall.EIO)
		eventlogtest.RequireEvents(t, log, events[:count])
	}
}

func TestFullDiskInFsyncIsNotReportedAsRetryable(t *testing.T) {
	fs := vfs.NewMemory()
	setSyncHook(fs, func() error { return syscall.ENOSPC })
	_, err := eventlogtest.OpenLog(t, fs, eventlogtest.GenerateSensorEvents(1, 1)...).Sync()
	require.Error(t, err)
	require.NotErrorIs(t, err, syscall.ENOSPC)
}

func TestSyncCostDependsOnWhatChanged(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1100)
	fs, log := openSyncedLog(t, events[:600])
	for expectedSyncCount, end := range []int{600, 675, 1100} {
		counts := countOperations(fs)
		require.NoError(t, log.Append(events[log.End():end]))
		require.EqualValues(t, end, syncLog(t, log))
		require.Equal(t, expectedSyncCount, counts[vfs.OperationSync]+counts[vfs.OperationSyncDir])
	}
}

func TestSyncAfterKillCoversInheritedWrites(t *testing.T) {
	fs, events := vfs.NewMemory(), eventlogtest.GenerateSensorEvents(1, 2100)
	setSyncHook(fs, func() error {
		image := fs.Clone()
		durableEnd := syncLog(t, eventlogtest.OpenLog(t, image))
		require.GreaterOrEqual(t, durableEnd, api.Position(2048))
		eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, image.Crash(nil)), events[:durableEnd])
		return nil
	})
	syncLog(t, eventlogtest.OpenLog(t, fs, events...))
}

func TestOpenReadsOnlyTheTailAndOneSegment(t *testing.T) {
	fs, _ := openSyncedLog(t, eventlogtest.GenerateSensorEvents(1, 10_000))
	counts := countOperations(fs)
	require.EqualValues(t, 10_000, eventlogtest.OpenLog(t, fs).End())
	// The third read and the write are the rewrite of the tail file.
	require.Equal(t, map[vfs.Operation]int{vfs.OperationRead: 3, vfs.OperationWrite: 1}, counts)
}

func TestStalledSyncBlocksNeitherAppendsNorReads(t *testing.T) {
	fs, events := vfs.NewMemory(), eventlogtest.GenerateSensorEvents(1, 3000)
	log := eventlogtest.OpenLog(t, fs, events[:600]...)
	setSyncHook(fs, func() error {
		require.NoError(t, log.Append(events[log.End():][:1000]))
		eventlogtest.RequireEvents(t, log, events[:log.End()])
		return nil
	})
	require.EqualValues(t, 600, syncLog(t, log))
}

func TestReadersAndSyncRunConcurrentlyWithTheWriter(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 3000)
	_, log := openSyncedLog(t, events[:700])
	var group errgroup.Group
	for _, operation := range []func() error{
		func() error {
			return errors.Join(log.Append(events[700:2000]), log.Append(events[2000:]), log.Truncate(700))
		},
		func() error { return log.VerifyChain(t.Context()) },
		func() error {
			_, syncErr := log.Sync()
			_, scrubErr := log.Scrub(0, 1<<20)
			return errors.Join(syncErr, scrubErr)
		},
		func() error {
			return log.VisitBlock(700, eventlog.AllColumns, func(block *eventlog.Block) {
				assert.Equal(t, events[block.Last()-1], block.Event(block.Len()-1))
			})
		},
	} {
		group.Go(func() (err error) {
			for round := 0; round < 50 && err == nil; round++ {
				err = operation()
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Empty(t, log.Damaged())
}

func TestSyncAfterARestartCoversTheDataOfAFailedSync(t *testing.T) {
	events := eventlogtest.GenerateSensorEvents(1, 1300)
	for _, failedSuffix := range []string{".seg", "tail"} {
		fs, log := openSyncedLog(t, events[:600])
		require.NoError(t, log.Append(events[600:]))
		fs.SetHook(func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationSync && strings.HasSuffix(path, failedSuffix) {
				return syscall.EIO
			}
			return nil
		})
		_, err := log.Sync()
		require.ErrorIs(t, err, syscall.EIO)

		restarted := fs.Clone()
		durableEnd := syncLog(t, eventlogtest.OpenLog(t, restarted))
		eventlogtest.RequireEvents(t, eventlogtest.OpenLog(t, restarted.Crash(nil)), events[:durableEnd])
	}
}
