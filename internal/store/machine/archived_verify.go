package machine

import (
	"context"
	"math"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/archive"
)

// CheckLatestPoint fails if the view has recorded a later upload of history than point, which must have been loaded after the view.
func (v *View) CheckLatestPoint(history api.HistoryID, point archive.Point) error {
	if v.ArchivedLog(v.machine.realm).Lineage.HistoryID() != history {
		return nil
	}
	for _, recorded := range v.state.archive.logs {
		if end := archive.FindLog(point.Logs, recorded.Name).End(); end.Position < recorded.Mark.Position {
			return api.Errorf(api.CodeNotFound, "the latest manifest of history %s is missing: the archive has log %s up to position %d, expected %d",
				history, recorded.Name, end.Position, recorded.Mark.Position)
		}
	}
	return nil
}

// VerifyHistory reads all objects of the history of p, and calls pace with the size of each. It
// starts from the latest point, because a running realm deletes the objects that have been replaced since p.
func (p RestorePoint) VerifyHistory(ctx context.Context, pace func(context.Context, int) error) error {
	latest, err := p.reader.LoadPoint(ctx, p.Realm, p.HistoryID())
	if err != nil {
		return err
	}
	if len(latest.Logs) == 0 {
		return api.Errorf(api.CodeNotFound, "the manifest of history %s is missing", p.HistoryID())
	}
	return p.reader.Verify(ctx, latest.Logs, math.MaxInt, pace)
}
