package budget

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
)

func TestKnownIssueLargePageWaitsBehindStalledReaders(t *testing.T) {
	var waitTime time.Duration
	synctest.Test(t, func(t *testing.T) {
		budget := New(DefaultCapacity)
		for range 4 {
			stalled, _ := startTestCall(t, budget)
			HoldEncodedPage(stalled, readClassBytes/4)
		}
		ctx, _ := startTestCall(t, budget)
		startedAt := time.Now()
		require.NoError(t, ReadRepeatablePage(ctx, 1, func(PageLimit) (int, error) { return 1 << 20, nil }, func() {}))
		waitTime = time.Since(startedAt)
	})
	knownissue.ExpectFailure(t, waitTime == 0, "a page above 512 KiB waits until stalled readers are evicted")
}
