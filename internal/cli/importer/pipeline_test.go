package importer

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// reorderingStore takes less time for each further append, so concurrent ones commit in reverse order.
type reorderingStore struct {
	Store
	sealedStream string

	mutex                                       sync.Mutex
	startedCount, runningCount, maxRunningCount int
	ids                                         map[string][]string
}

func (s *reorderingStore) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	s.mutex.Lock()
	s.startedCount, s.runningCount, s.maxRunningCount = s.startedCount+1, s.runningCount+1, max(s.maxRunningCount, s.runningCount+1)
	delay := time.Second / time.Duration(s.startedCount)
	s.mutex.Unlock()
	time.Sleep(delay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.runningCount--; appends[0].Stream == s.sealedStream {
		return nil, api.Errorf(api.CodeStreamSealed, "sealed")
	}
	for _, part := range appends {
		for _, event := range part.Events {
			s.ids[part.Stream] = append(s.ids[part.Stream], event.ID)
		}
	}
	return make([]api.AppendResult, len(appends)), nil
}

// importBatches imports one full batch for each letter of streamNames.
func importBatches(t *testing.T, store *reorderingStore, streamNames string) (expectedIDs map[string][]string, _ Summary, _ error) {
	var lines strings.Builder
	store.ids, expectedIDs = map[string][]string{}, map[string][]string{}
	for index := range len(streamNames) * maxBatchEvents {
		stream := "hq/" + string(streamNames[index/maxBatchEvents])
		fmt.Fprintf(&lines, `{"stream":%q,"id":"%d","type":"T","data":0}`+"\n", stream, index)
		expectedIDs[stream] = append(expectedIDs[stream], fmt.Sprint(index))
	}
	summary, err := Import(t.Context(), store, strings.NewReader(lines.String()), Options{ExpectedVersion: api.AnyVersion})
	return expectedIDs, summary, err
}

func TestConcurrentBatchesKeepTheOrderOfEachStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &reorderingStore{}
		expectedIDs, summary, err := importBatches(t, store, "aababcdefghijcjj")
		require.NoError(t, err)
		require.Equal(t, expectedIDs, store.ids)
		require.Equal(t, summary.TotalCount, summary.AppendedCount)
		require.Equal(t, maxRunningBatches, store.maxRunningCount)
	})
}

func TestFailedBatchStopsTheImportAfterTheRunningBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &reorderingStore{sealedStream: "hq/b"}
		_, summary, err := importBatches(t, store, "abcbd")
		require.ErrorContains(t, err, fmt.Sprint("stopped at line ", maxBatchEvents+1))
		require.Equal(t, 3, store.startedCount)
		require.Equal(t, 2*maxBatchEvents, summary.AppendedCount)
	})
}

func TestBatchesWithSourceIDsAreAppendedInTheOrderOfTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &reorderingStore{ids: map[string][]string{}}
		text := strings.Repeat(`{"stream":"hq/a"}`+"\n", maxBatchEvents) + strings.Repeat(`{"stream":"hq/b"}`+"\n", maxBatchEvents)
		options := Options{Type: "T", Source: "log", ExpectedVersion: api.AnyVersion}
		_, err := Import(t.Context(), store, io.MultiReader(strings.NewReader(text)), options)
		require.NoError(t, err)
		require.Equal(t, 1, store.maxRunningCount)
	})
}
