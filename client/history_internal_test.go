package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

const (
	originalHistory api.HistoryID = 100
	restoredHistory api.HistoryID = 200
)

func replayEvent(seen *seenHistories, prefix, stream string, version api.Version, id api.HistoryID) {
	event := api.Event{Stream: stream, Version: version, History: id, Time: time.Unix(int64(id)+int64(version), 0)}
	seen.recordEvents([]api.Event{event}, &api.Filter{StreamPrefix: prefix})
}

func findExpectedHistory(seen *seenHistories, stream string, version api.Version) api.HistoryID {
	return seen.completeAppends([]api.StreamAppend{{Stream: stream, ExpectedVersion: version}}, nil)[0].ExpectedHistory
}

func TestReplayedVersionKeepsItsHistoryAfterAnUnrelatedCall(t *testing.T) {
	for name, call := range map[string]func(*seenHistories){
		"answer": func(seen *seenHistories) { seen.recordStream("hq/other", restoredHistory) },
		"list":   func(seen *seenHistories) { seen.recordList([]api.StreamInfo{{Stream: "hq/other", LastVersion: 5}}) },
		"replay": func(seen *seenHistories) { replayEvent(seen, "", "hq/other", 5, restoredHistory) },
	} {
		var seen seenHistories
		replayEvent(&seen, "", "hq/stock", 2, originalHistory)
		call(&seen)
		require.Equal(t, originalHistory, findExpectedHistory(&seen, "hq/stock", 2), name)
		require.NotEqual(t, originalHistory, findExpectedHistory(&seen, "hq/other", 5), name)
		replayEvent(&seen, "", "hq/stock", 1, restoredHistory)
		require.Equal(t, restoredHistory, findExpectedHistory(&seen, "hq/stock", 1), name)
	}
}

func TestEarlierEventDoesNotGiveItsHistoryToALaterVersion(t *testing.T) {
	for name, learnVersion := range map[string]func(*seenHistories){
		"answer": func(seen *seenHistories) { seen.recordStream("hq/stock", restoredHistory) },
		"replay": func(seen *seenHistories) { replayEvent(seen, "", "hq/stock", 2, restoredHistory) },
	} {
		for _, hasReplayedBefore := range []bool{false, true} {
			var seen seenHistories
			if hasReplayedBefore {
				replayEvent(&seen, "", "hq/stock", 0, originalHistory)
			}
			learnVersion(&seen)
			replayEvent(&seen, "", "hq/stock", 0, originalHistory)
			require.Equal(t, restoredHistory, findExpectedHistory(&seen, "hq/stock", 2), name)
		}
	}
	var seen seenHistories
	replayEvent(&seen, "hq/settings/", "hq/settings/a", 0, originalHistory)
	require.Zero(t, findExpectedHistory(&seen, "hq/stock", 2), "the replay has not shown this stream")
}
