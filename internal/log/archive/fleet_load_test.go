package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

func TestMissingKeysAreFoundWithOneListingPerPage(t *testing.T) {
	objects := &objectstoretest.Memory{}
	var keys []string
	for index := range 2500 {
		keys = append(keys, fmt.Sprintf("hq/temporary/%04d", index))
	}
	keys = append(keys, "hq/segments/1/a", "hq/segments/1/b/c", "hq/segments/2/a")
	expected := []string{"hq/segments/2/a", "hq/temporary/0000", "hq/temporary/0999", "hq/temporary/1001", "hq/temporary/2499"}
	for _, key := range keys {
		if !slices.Contains(expected, key) {
			require.NoError(t, objects.Create(t.Context(), key, []byte(key)))
		}
	}
	require.NoError(t, objects.Create(t.Context(), "hq/temporary/1001", nil))
	requestCount := 0
	objects.Intercept = func(_, _ string, run func() error) error {
		requestCount++
		return run()
	}
	missingKeys, err := timedStore{objects}.findMissingKeys(t.Context(), slices.Concat(keys, keys[:10]))
	require.NoError(t, err)
	require.Equal(t, expected, missingKeys)
	require.Equal(t, 5, requestCount)
}

func TestLogsAreReadConcurrentlyWhileSegmentsWaitForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const logCount, roundTrip = 32, time.Second
		f := newFleetFixture(t, logCount, 1500, 20<<10)
		f.writer.config.LogConcurrency = logCount
		var mutex sync.Mutex
		var readCount, maxReadCount, uploadCount, maxUploadCount int
		occupy := func(count, maxCount *int) {
			mutex.Lock()
			*count++
			*maxCount = max(*maxCount, *count)
			mutex.Unlock()
			time.Sleep(roundTrip)
			mutex.Lock()
			defer mutex.Unlock()
			*count--
		}
		f.writer.config.Pace = func(context.Context, int) error {
			occupy(&readCount, &maxReadCount)
			return nil
		}
		var largeObjectCount atomic.Int64
		f.store.Intercept = func(operation, key string, run func() error) error {
			if operation == "create" && strings.HasSuffix(key, ".events") {
				largeObjectCount.Add(1)
				occupy(&uploadCount, &maxUploadCount)
			}
			return run()
		}
		f.archiveFleet(1500)
		require.Greater(t, largeObjectCount.Load(), int64(logCount))
		require.Equal(t, logCount, maxReadCount)
		require.Equal(t, f.writer.config.Concurrency, maxUploadCount)
		f.requireFleetRestorable(1500)
	})
}
