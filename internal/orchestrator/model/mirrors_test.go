package model_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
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

func TestKnownIssueIncompleteMirrorIsReadAfterARestoreToBeforeAnother(t *testing.T) {
	knownissue.ExpectFailure(t, readLaggingMirror(2, false) == nil,
		"the restored history looks like an earlier one until the mirror has been complete once, or the origin has an invalidation again")
}
