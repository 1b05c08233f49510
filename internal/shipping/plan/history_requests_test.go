package plan

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/mergelog"
)

func TestEveryHistoryOfTheLargestTokenIsDecided(t *testing.T) {
	var requests HistoryRequests
	for index := range mergelog.MaxSources {
		require.False(t, requests.RecordRequest(startTime, fmt.Sprint("site-", index), 1))
	}
	later := startTime.Add(2 * silentLinkTimeout)
	for index := range mergelog.MaxSources {
		require.True(t, requests.RecordRequest(later, fmt.Sprint("site-", index), 1))
	}
	for index := range 2 * maxHistoryRequests {
		require.False(t, requests.RecordRequest(later, "other", api.HistoryID(index)))
	}
	require.Len(t, requests.firstTimes, maxHistoryRequests)
}
