package client

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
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

func TestVersionOfAStreamThatTheClientHasNotSeenStaysBare(t *testing.T) {
	var store Client
	seen := &store.histories
	seen.recordStream("hq/other", restoredHistory)
	require.Equal(t, restoredHistory, findExpectedHistory(seen, "hq/other", 2))
	require.Zero(t, findExpectedHistory(seen, "hq/stock", 2))
	store.TrustBareVersions()
	require.Equal(t, restoredHistory, findExpectedHistory(seen, "hq/stock", 2))
	require.Equal(t, api.CurrentHistory, findExpectedHistory(seen, "site/stock", 2))
}

func TestStreamSetKeepsOnlyItsRecentStreams(t *testing.T) {
	const capacity = streamSetShardCount * maxGenerationStreams
	var set streamSet
	for index := range 3 * capacity {
		set.add(strconv.Itoa(index))
	}
	require.False(t, set.contains("0"))
	require.True(t, set.contains(strconv.Itoa(3*capacity-capacity/2)))
}

// After `restore accept-bare-versions`, a node would not check the version.
func TestForgottenStreamKeepsItsHistoryAfterARestore(t *testing.T) {
	for name, record := range map[string]func(*seenHistories, string){
		"answer": func(seen *seenHistories, stream string) { seen.recordStream(stream, originalHistory) },
		"replay": func(seen *seenHistories, stream string) { replayEvent(seen, "", stream, 2, originalHistory) },
	} {
		var seen seenHistories
		for index := range 3 * streamSetShardCount * maxGenerationStreams {
			record(&seen, "hq/"+strconv.Itoa(index))
		}
		require.Zero(t, findExpectedHistory(&seen, "hq/unseen", 2), "%s: the version may precede the only history that the client knows", name)
		seen.recordStream("hq/other", restoredHistory)
		require.Equal(t, originalHistory, findExpectedHistory(&seen, "hq/0", 2), name)
	}
}

func TestKnownIssueVersionFromBeforeARestoreGetsTheHistoryOfALaterRead(t *testing.T) {
	var seen seenHistories
	// Two parts of a program read version 2, one before a restore that loses it, and one afterwards.
	seen.recordStream("hq/stock", originalHistory)
	seen.recordStream("hq/stock", restoredHistory)
	knownissue.ExpectFailure(t, findExpectedHistory(&seen, "hq/stock", 2) != restoredHistory, "the append of the first part is checked against the restored history")
}

// The application may have the version of hq/stock from a process that ran before the restore.
func TestReplayOfARestoredHistoryGivesItOnlyToTheReplayedStreams(t *testing.T) {
	lineage := history.Lineage{{ID: originalHistory, First: 1}, {ID: restoredHistory, First: 10}}
	for _, plan := range []replay.Plan{{}, {Logs: []replay.Log{{Realm: "hq", Lineage: lineage}}}} {
		for _, id := range []api.HistoryID{originalHistory, restoredHistory} {
			var seen seenHistories
			seen.recordPlan(&plan)
			replayEvent(&seen, "", "hq/other", 5, id)
			require.Equal(t, id, findExpectedHistory(&seen, "hq/other", 5))
			require.Contains(t, []api.HistoryID{0, originalHistory}, findExpectedHistory(&seen, "hq/stock", 2))
		}
	}
}
