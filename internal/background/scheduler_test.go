package background

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	testStepTime = 2 * time.Millisecond
	testRunTime  = 10 * time.Second
)

func sleepForStep() (int, error) {
	time.Sleep(testStepTime)
	return 0, nil
}

// runWorkers repeats step on ten goroutines per class for testRunTime.
func runWorkers(scheduler *Scheduler, step func() (int, error), workerClasses ...Class) {
	ctx, cancel := context.WithTimeout(context.Background(), testRunTime)
	defer cancel()
	var workers sync.WaitGroup
	for index := range 10 * len(workerClasses) {
		workers.Go(func() {
			for ctx.Err() == nil {
				_ = scheduler.Run(ctx, workerClasses[index%len(workerClasses)], step)
			}
		})
	}
	workers.Wait()
}

func TestStepsUseTheirShareOfTheSlots(t *testing.T) {
	for share, maxRunningCount := range map[float64]int64{1: 6, 0.4: 3, 0.15: 1} {
		synctest.Test(t, func(t *testing.T) {
			scheduler := NewScheduler(8)
			scheduler.SetShare(share)
			var runningCount, stepCount atomic.Int64
			runWorkers(scheduler, func() (int, error) {
				assert.LessOrEqual(t, runningCount.Add(1), maxRunningCount)
				defer runningCount.Add(-1)
				stepCount.Add(1)
				return sleepForStep()
			}, CatchUp)
			require.InEpsilon(t, share*6*float64(testRunTime/testStepTime), stepCount.Load(), 0.02)
		})
	}
}

func TestClassesShareTimeByWeightWithoutCreditForIdleness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(2)
		runWorkers(scheduler, sleepForStep, CatchUp)
		runWorkers(scheduler, sleepForStep, CatchUp, Replay, Upload)
		costs := scheduler.ListCosts()
		require.InEpsilon(t, testRunTime*8/25, costs[CatchUp]-testRunTime, 0.02)
		require.InEpsilon(t, testRunTime*16/25, costs[Replay], 0.02)
		require.InEpsilon(t, testRunTime*1/25, costs[Upload], 0.02)
	})
}

func TestPaceLimitsBytesWithoutBlockingOtherClasses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount = 100 << 20
		scheduler, start := NewScheduler(1), time.Now()
		scheduler.SetShare(0.25)
		var upload sync.WaitGroup
		upload.Go(func() { assert.NoError(t, scheduler.Pace(t.Context(), Upload, byteCount)) })
		synctest.Wait()
		require.NoError(t, scheduler.Run(t.Context(), Replay, sleepForStep))
		require.Less(t, time.Since(start), 10*time.Millisecond)
		upload.Wait()
		require.InEpsilon(t, 4*byteCount*costPerByte, time.Since(start), 0.02)
	})
}

func TestBlockedStepLosesItsSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, start := NewScheduler(1), time.Now()
		var blocked sync.WaitGroup
		blocked.Go(func() {
			assert.NoError(t, scheduler.Run(t.Context(), Replay, func() (int, error) {
				time.Sleep(time.Minute)
				return 0, nil
			}))
		})
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), stepTimeout/2)
		defer cancel()
		require.ErrorIs(t, scheduler.Run(ctx, CatchUp, sleepForStep), context.DeadlineExceeded)
		require.NoError(t, scheduler.Run(t.Context(), CatchUp, sleepForStep))
		require.Equal(t, stepTimeout+testStepTime, time.Since(start))
		blocked.Wait()
		require.Equal(t, stepTimeout, scheduler.ListCosts()[Replay])
		require.Zero(t, scheduler.runningCount)
	})
}

func TestTransfersWithDifferentReadSizesGetEqualStepCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), testRunTime)
		defer cancel()
		scheduler, stepCounts := NewScheduler(1), make([]int, 3)
		scheduler.SetShare(0.25)
		var transfers sync.WaitGroup
		for index, byteCount := range []int{paceStepBytes / 16, paceStepBytes / 2, paceStepBytes} {
			step := func() (int, error) {
				time.Sleep(testStepTime)
				return byteCount, nil
			}
			transfers.Go(func() {
				for scheduler.Run(ctx, CatchUp, step) == nil {
					stepCounts[index]++
				}
			})
		}
		transfers.Wait()
		require.InEpsilon(t, stepCounts[0], stepCounts[1], 0.02)
		require.InEpsilon(t, stepCounts[0], stepCounts[2], 0.02)
	})
}
