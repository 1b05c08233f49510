package machine

import (
	"context"
	"math"

	"github.com/kolvana/realmlog/api"
)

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
