package model_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// readLaggingMirror reads a partition of a realm whose first restore has moved commit times back, and has lost an
// imported invalidation. That was imported in a history with historyCount events of model.HistoryStream.
// With wasComplete, the mirror has been complete since that restore.
func readLaggingMirror(historyCount int64, wasComplete bool) error {
	restoredAt := time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC)
	reader := model.Reader(func(request api.ReadStreamRequest) (api.StreamPage, error) {
		if request.Stream == model.HistoryStream("site") {
			return api.StreamPage{Events: []api.Event{{Stream: request.Stream, Version: 1, Time: restoredAt}}, LastVersion: 1, History: 2}, nil
		}
		return api.StreamPage{LastVersion: api.NoStream, History: 2}, nil
	})
	lost := model.ImportCursor{Stream: model.InvalidationStream("site"), Version: 3, Time: restoredAt.Add(time.Hour), History: 1, HistoryCount: historyCount}
	if wasComplete {
		superseded, err := reader.SupersedeCursor(lost, api.MirrorStatus{Realm: "site", Position: 99, SourcePosition: 99, LastContact: &restoredAt})
		if err != nil {
			return err
		}
		lost = *cmp.Or(superseded, &lost)
	}
	topology := model.NewTopology(api.Status{Mirrors: []api.MirrorStatus{{Realm: "site", Position: 99, SourcePosition: 100, LastContact: &restoredAt}}})
	_, err := reader.SkipOutdatedPartitions(map[string]model.ImportCursor{lost.Stream: lost}, topology).ReadPartition("site/rollup")
	return err
}

func TestLaggingMirrorIsReadAfterARestoreThatMovedCommitTimesBack(t *testing.T) {
	require.NoError(t, readLaggingMirror(1, false))
}

func TestLaggingMirrorIsReadAfterARestoreToBeforeAnother(t *testing.T) {
	require.Error(t, readLaggingMirror(2, false), "a mirror that is being filled looks the same")
	require.NoError(t, readLaggingMirror(2, true))
}

func TestIncompleteMirrorIsReadAfterARestoreToBeforeAnother(t *testing.T) {
	restoredAt := time.Date(2027, 1, 15, 8, 0, 0, 0, time.UTC)
	// newMirror has the histories that start with eventIDs, and no invalidation.
	newMirror := func(eventIDs ...string) model.Reader {
		return func(request api.ReadStreamRequest) (api.StreamPage, error) {
			page := api.StreamPage{LastVersion: api.NoStream, History: history.DeriveID(eventIDs[len(eventIDs)-1])}
			for index, id := range eventIDs {
				if request.Stream == model.HistoryStream("site") && (!request.Backward || index == len(eventIDs)-1) {
					page.LastVersion = api.Version(index)
					page.Events = append(page.Events, api.Event{Stream: request.Stream, Version: page.LastVersion, Time: restoredAt, NewEvent: api.NewEvent{ID: id}})
				}
			}
			return page, nil
		}
	}
	lineage, err := newMirror("init", "first", "second").ReadLineage("site")
	require.NoError(t, err)
	lost := model.ImportCursor{
		Stream: model.InvalidationStream("site"), Version: 3, Time: restoredAt.Add(time.Hour), History: history.DeriveID("second"), HistoryCount: 3, Lineage: lineage,
	}
	topology := model.NewTopology(api.Status{Mirrors: []api.MirrorStatus{{Realm: "site", Position: 99, SourcePosition: 100, LastContact: &restoredAt}}})
	readPartition := func(eventIDs ...string) error {
		_, err := newMirror(eventIDs...).SkipOutdatedPartitions(map[string]model.ImportCursor{lost.Stream: lost}, topology).ReadPartition("site/rollup")
		return err
	}
	require.NoError(t, readPartition("init", "first", "third"))
	require.NoError(t, readPartition("init", "third"))
	require.Error(t, readPartition("init", "first"), "this mirror has yet to reach the imported event")
	require.Error(t, readPartition("init", "first", "second"), "this mirror has yet to reach the imported event")
	for _, mirror := range []api.MirrorStatus{{Realm: "site"}, {Realm: "site", SourcePosition: 100, LastContact: &restoredAt, Fork: "at position 99"}} {
		topology.Statuses["site"] = mirror
		require.Error(t, readPartition("init", "third"), "a restore of the local realm can bring back an abandoned history")
	}
}
