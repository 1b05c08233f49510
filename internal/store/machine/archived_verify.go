package machine

import (
	"context"
	"errors"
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

// VerifyArchive checks that the store lists every segment, and reads the tail, the pieces and up to maxSegments segments of each log.
func (v *View) VerifyArchive(ctx context.Context, maxSegments int, pace func(context.Context, int) error) error {
	reader, realm := v.machine.config.Archive, v.machine.realm
	history, err := v.ReadOwnHistory()
	if err != nil {
		return err
	}
	point, err := reader.LoadPoint(ctx, realm, history)
	if err != nil {
		return err
	}
	if err := v.CheckLatestPoint(history, point); err != nil {
		return err
	}
	if len(point.Logs) == 0 {
		// Until its first upload, a restored realm reads through the catalogs of the previous history.
		for _, recorded := range v.state.archive.logs {
			point.Logs = append(point.Logs, archive.Log{Name: recorded.Name, Catalog: recorded.Catalog})
		}
	}
	err = errors.Join(reader.Verify(ctx, point.Logs, maxSegments, pace), reader.VerifyTail(ctx, realm, history, pace))
	if err != nil {
		return err
	}
	catalogs := make([]archive.Log, len(point.Logs))
	for index, log := range point.Logs {
		catalogs[index] = archive.Log{Name: log.Name, Catalog: log.Catalog}
	}
	missing, err := reader.ListMissing(ctx, realm, catalogs)
	if len(missing) > 0 {
		return missing[0]
	}
	return err
}
