package budget

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func sumUsage(b *Budget) (byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for class := range classCount {
		byteCount += b.classes[class].usedBytes
	}
	return byteCount
}

func TestFullClassesLeaveEveryOtherItsGuarantee(t *testing.T) {
	for last := range classCount {
		b, ownerCount := New(DefaultCapacity), 0
		fillClass := func(class Class) (byteCount int64) {
			for ; b.NewReservation(class, ownerCount).TryReserve(1<<20) == nil; ownerCount++ {
				byteCount += 1 << 20
			}
			return byteCount
		}
		for offset := range classCount - 1 {
			fillClass((last + 1 + offset) % classCount)
		}
		require.Equal(t, classLimits[last].guaranteedShares*DefaultCapacity/shareCount, fillClass(last), last)
		require.EqualValues(t, DefaultCapacity, sumUsage(b))
	}
}

func TestOneOwnerIsRefusedAtHalfOfAClass(t *testing.T) {
	b := New(DefaultCapacity)
	greedy := b.NewReservation(Forward, "site-01")
	for range MaxForwardBytes / 2 >> 20 {
		require.NoError(t, greedy.TryReserve(1<<20))
	}
	require.Equal(t, api.CodeOverloaded, api.CodeOf(greedy.TryReserve(1<<20)))
	require.NoError(t, b.NewReservation(Forward, "site-02").TryReserve(1<<20))
}

func TestWaitingOwnersTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, granted := New(DefaultCapacity), make(chan string, 6)
		for _, owner := range []string{"a", "a", "a", "a", "b", "c"} {
			go func() {
				reservation := b.NewReservation(LargeRequest, owner)
				defer reservation.Release()
				assert.NoError(t, reservation.Reserve(t.Context(), 40<<20))
				time.Sleep(time.Second)
				granted <- owner
			}()
			synctest.Wait()
		}
		require.Equal(t, "aabcaa", <-granted+<-granted+<-granted+<-granted+<-granted+<-granted)
	})
}

func TestRandomReservationsStayWithinTheCapacityAndReturnEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(DefaultCapacity)
		initialSharedBytes := b.sharedBytes
		var callers sync.WaitGroup
		for seed := range uint64(300) {
			callers.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 50 {
					reservation := b.NewReservation(Class(random.IntN(int(classCount))), random.IntN(20))
					ctx, cancel := context.WithTimeout(t.Context(), time.Duration(random.IntN(2000))*time.Millisecond)
					release := time.AfterFunc(time.Duration(random.IntN(4000))*time.Millisecond, reservation.Release)
					if reservation.Reserve(ctx, 1+random.IntN(16<<20)) == nil {
						assert.LessOrEqual(t, sumUsage(b), int64(DefaultCapacity))
						<-ctx.Done()
					}
					cancel()
					release.Stop()
					reservation.Release()
				}
			})
		}
		callers.Wait()
		require.Zero(t, sumUsage(b))
		require.Equal(t, initialSharedBytes, b.sharedBytes)
		for class := range classCount {
			require.Empty(t, b.classes[class].accounts, class)
		}
	})
}

func TestLargeRequestsFollowTheRateOfAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// A full class would take 8 s.
		const requestBytes, commitTime = 2 << 20, 250 * time.Millisecond
		b, committer, startedAt := New(DefaultCapacity), make(chan struct{}, 1), time.Now()
		var clients sync.WaitGroup
		for owner := range 400 {
			clients.Go(func() {
				reservation := b.NewReservation(LargeRequest, owner)
				assert.NoError(t, reservation.Reserve(t.Context(), requestBytes))
				receivedAt := time.Now()
				committer <- struct{}{}
				time.Sleep(commitTime)
				<-committer
				if receivedAt.Sub(startedAt) > 10*time.Second {
					assert.Less(t, time.Since(receivedAt), 4*time.Second)
				}
				reservation.ReleaseAnswered(time.Since(receivedAt))
			})
		}
		clients.Wait()
		require.Equal(t, 400*commitTime, time.Since(startedAt), "the committer is never idle")
		_, _, limitBytes := b.measureClass(LargeRequest)
		require.EqualValues(t, 64<<20, limitBytes)
	})
}
