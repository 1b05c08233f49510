package client_test

import (
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

func TestRetriesAfterOverloadAreBoundedAndAllSucceed(t *testing.T) {
	t.Parallel()
	const appendCount, maxRetryingCount = 3000, 1024
	var mutex sync.Mutex
	attemptCounts, retryingCount, refusalCount := map[string]int{}, 0, 0
	connection := startFakeRealm(t, "site", func(_ *fakeNode, appends []api.StreamAppend, done api.AppendCallback) {
		mutex.Lock()
		defer mutex.Unlock()
		if refusalCount == 3*appendCount {
			done(make([]api.AppendResult, 1), nil)
			return
		}
		id := appends[0].Events[0].ID
		attemptCounts[id]++
		if attemptCounts[id] == 2 {
			retryingCount++
		}
		refusalCount++
		done(nil, api.Errorf(api.CodeOverloaded, "refused"))
	}).connectToLeaderOnly(t)
	var callers errgroup.Group
	for index := range appendCount {
		callers.Go(func() error {
			_, err := connection.Append(t.Context(), newAppend(0, strconv.Itoa(index)))
			return err
		})
	}
	require.NoError(t, callers.Wait())
	mutex.Lock()
	defer mutex.Unlock()
	require.LessOrEqual(t, retryingCount, maxRetryingCount)
}
