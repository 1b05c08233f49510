package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/notify"
)

const usualCallDuration = 10 * time.Millisecond

// hedgedRealm has a leader and two followers, of which faulty answers after faultyDuration, or fails if that is 0.
type hedgedRealm struct {
	hedger                  hedger
	leader, healthy, faulty node
	faultyDuration          atomic.Int64
}

// makeCalls returns the time that 500 consecutive calls have lost, and how many each node has won.
func (r *hedgedRealm) makeCalls(t *testing.T) (lost time.Duration, winCounts map[*node]int) {
	const callCount = 500
	startedAt, winCounts := time.Now(), map[*node]int{}
	for range callCount {
		winner, err := callHedged(t.Context(), &r.hedger, []candidate{{&r.leader, 1, true}, {node: &r.healthy}, {node: &r.faulty}}, func(ctx context.Context, target *node) (*node, error) {
			if target != &r.faulty {
				return target, notify.Sleep(ctx, usualCallDuration)
			}
			if duration := time.Duration(r.faultyDuration.Load()); duration > 0 {
				return target, notify.Sleep(ctx, duration)
			}
			return nil, errors.New("connection refused")
		})
		require.NoError(t, err)
		winCounts[winner]++
	}
	return time.Since(startedAt) - callCount*usualCallDuration, winCounts
}

func TestFaultyNodeCostsUnderASecondAndIsUsedAgainAfterItRecovers(t *testing.T) {
	for name, duration := range map[string]time.Duration{"dead": 0, "silent": time.Hour, "very slow": time.Second, "slow": 150 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var r hedgedRealm
				r.faultyDuration.Store(int64(duration))
				lost, winCounts := r.makeCalls(t)
				require.Less(t, lost, time.Second)
				require.Zero(t, winCounts[&r.leader])

				r.faultyDuration.Store(int64(usualCallDuration))
				_, winCounts = r.makeCalls(t)
				require.Greater(t, winCounts[&r.faulty], 100)
			})
		})
	}
}

func TestHedgedCallEndsIfAllNodesAreSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := callHedged(t.Context(), new(hedger), []candidate{{node: new(node)}, {node: new(node)}}, func(ctx context.Context, _ *node) (bool, error) {
			return true, notify.Sleep(ctx, time.Hour)
		})
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

// callWithDuration makes a call that the follower healthy answers after duration.
func (r *hedgedRealm) callWithDuration(ctx context.Context, duration time.Duration) (winner *node) {
	winner, _ = callHedged(ctx, &r.hedger, []candidate{{&r.leader, 1, true}, {node: &r.healthy}}, func(ctx context.Context, target *node) (*node, error) {
		if target == &r.leader {
			return target, nil
		}
		return target, notify.Sleep(ctx, duration)
	})
	return winner
}

func TestCallsInTheQueueOfAFollowerDoNotMoveToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r hedgedRealm
		var callers sync.WaitGroup
		var winners [16]*node
		for index := range winners {
			callers.Go(func() { winners[index] = r.callWithDuration(t.Context(), time.Duration(index+1)*minHedgeDelay/3) })
		}
		callers.Wait()
		for index, winner := range winners {
			require.Same(t, &r.healthy, winner, "the leader has answered call %d", index)
		}
	})
}

func TestCallThatAFollowerNeverAnswersMovesToTheLeaderWithinASecond(t *testing.T) {
	for _, laterCallCount := range []int{0, 1, 10, 500} {
		synctest.Test(t, func(t *testing.T) {
			var r hedgedRealm
			var callers sync.WaitGroup
			defer callers.Wait()
			r.callWithDuration(t.Context(), usualCallDuration)
			callers.Go(func() {
				for range laterCallCount {
					r.callWithDuration(t.Context(), usualCallDuration)
				}
			})
			startedAt := time.Now()
			require.Same(t, &r.leader, r.callWithDuration(t.Context(), time.Hour))
			require.Less(t, time.Since(startedAt), time.Second, "%d later calls", laterCallCount)
		})
	}
}
