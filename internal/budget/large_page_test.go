package budget

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

// measureLargePageWait returns how long a page of 1 MiB waits while stalled readers fill the class, and stalledSubscriberCount more try to read one of subscriberPageBytes.
func measureLargePageWait(t *testing.T, isSubscription bool, stalledSubscriberCount, subscriberPageBytes int) (waitTime time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(DefaultCapacity)
		for range 4 {
			stalled, _ := startTestCall(t, budget)
			HoldEncodedPage(stalled, readClassBytes/4)
		}
		readPage := func(ctx context.Context, byteCount int) error {
			return ReadRepeatablePage(ctx, 1, func(PageLimit) (int, error) { return byteCount, nil }, func() {})
		}
		var subscribers sync.WaitGroup
		defer subscribers.Wait()
		for range stalledSubscriberCount {
			subscriber, _ := startTestCall(t, budget)
			MarkSubscription(subscriber)
			subscribers.Go(func() { assert.NoError(t, readPage(subscriber, subscriberPageBytes)) })
		}
		synctest.Wait()
		ctx, _ := startTestCall(t, budget)
		if isSubscription {
			MarkSubscription(ctx)
		}
		startedAt := time.Now()
		require.NoError(t, readPage(ctx, 1<<20))
		waitTime = time.Since(startedAt)
	})
	return waitTime
}

func TestSingleReadOfALargePageDoesNotWaitBehindStalledReaders(t *testing.T) {
	require.Zero(t, measureLargePageWait(t, false, 0, 0))
	require.Zero(t, measureLargePageWait(t, false, 20, 1<<20))
	require.Zero(t, measureLargePageWait(t, false, 40, 200<<10))
}

func TestKnownIssueLargePageOfASubscriptionWaitsBehindStalledReaders(t *testing.T) {
	knownissue.ExpectFailure(t, measureLargePageWait(t, true, 0, 0) == 0, "a subscription's page above 512 KiB waits until stalled readers are evicted")
}
