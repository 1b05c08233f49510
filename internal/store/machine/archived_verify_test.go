package machine_test

import (
	"context"
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/store/machine"
)

func TestHistoryIsIntactAfterItsListedPointWasReplaced(t *testing.T) {
	r := newArchivedRealm(t)
	reader := archive.NewReader(t.Context(), archive.ReaderConfig{Store: r.objects, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})})
	history, err := r.View().ReadOwnHistory()
	require.NoError(t, err)
	skipPacing := func(context.Context, int) error { return nil }
	writer := archive.NewWriter(archive.WriterConfig{
		Reader: reader, Realm: "hq", History: history, SegmentBytes: 1, Concurrency: 1,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: skipPacing,
	})
	uploadAndClean := func() {
		r.Mirror(r.site, r.ReadablePosition("site")+1500)
		command, err := r.View().UploadToArchive(t.Context(), writer, 0)
		require.NoError(t, errors.Join(err, writer.Clean(t.Context()), writer.Clean(t.Context())))
		r.Commit(command)
	}
	uploadAndClean()
	points, err := machine.ListRestorePoints(reader, "hq")
	require.NoError(t, err)
	uploadAndClean()
	require.Error(t, reader.Verify(t.Context(), points[0].Logs, math.MaxInt, skipPacing), "no object of the listed point was deleted")
	require.NoError(t, points[0].VerifyHistory(t.Context(), skipPacing))
}

func TestPointBeforeTheRecordedOneIsReported(t *testing.T) {
	r := newArchivedRealm(t)
	history, err := r.View().ReadOwnHistory()
	require.NoError(t, err)
	require.NoError(t, r.View().CheckLatestPoint(history, archive.Point{}))
	var points []archive.Point
	for _, end := range []api.Position{10, 20} {
		r.Mirror(r.site, end)
		r.Commit(r.uploadView())
		point, err := archive.NewReader(t.Context(), archive.ReaderConfig{Store: r.objects}).LoadPoint(t.Context(), "hq", history)
		require.NoError(t, err)
		points = append(points, point)
	}
	require.ErrorContains(t, r.View().CheckLatestPoint(history, archive.Point{}), "is missing")
	require.ErrorContains(t, r.View().CheckLatestPoint(history, points[0]), "is missing")
	require.NoError(t, r.View().CheckLatestPoint(history, points[1]))
}

// repairCopyFromBeforeARestore returns a realm whose archive has lost all that it has uploaded since its restore at position 1,200 of each log.
// The earlier history has mirrored abandonedCount events after that point, and the archive has those segments too.
func repairCopyFromBeforeARestore(t *testing.T, abandonedCount int) *archivedRealm {
	r := newArchivedRealm(t)
	r.mirrorAndDelete(1200)
	points, err := machine.ListRestorePoints(archive.NewReader(t.Context(), archive.ReaderConfig{Store: r.objects, Resources: indexedlog.NewResources(indexedlog.ResourceOptions{})}), "hq")
	require.NoError(t, err)
	r.mirrorAndDelete(abandonedCount)
	r.openNode(vfs.NewMemory())
	staging, err := r.StartStaging(points[0].Manifest)
	require.NoError(t, err)
	require.NoError(t, staging.AddRestorePoint(points[0], runSequentially))
	restored, _, err := staging.Finish("restored", "")
	require.NoError(t, err)
	require.NoError(t, r.Install(t.Context(), restored.Encode()))
	r.mirrorAndDelete(1700)
	history, err := r.View().ReadOwnHistory()
	require.NoError(t, err)
	var keys []string
	for object, err := range r.objects.List(t.Context(), "hq/"+history.String(), "") {
		require.NoError(t, err)
		keys = append(keys, object.Key)
	}
	require.NoError(t, r.objects.Delete(t.Context(), keys...))

	r.repairArchive()
	return r
}

func TestRepairKeepsTheSegmentsOfAMirrorInACopyFromBeforeARestore(t *testing.T) {
	gaps := repairCopyFromBeforeARestore(t, 0).View().ArchivedLog("site.0").Gaps
	require.Len(t, gaps, 1)
	require.EqualValues(t, 1024, gaps[0].After.Position)
}

func TestRepairKeepsTheMergeSegmentsOfACopyFromBeforeARestore(t *testing.T) {
	gaps := repairCopyFromBeforeARestore(t, 900).View().ArchivedLog(machine.MergeLogName).Gaps
	require.Len(t, gaps, 1)
	require.EqualValues(t, 1024, gaps[0].After.Position)
}

func runSequentially(count int, run func(index int) error) (err error) {
	for index := range count {
		err = errors.Join(err, run(index))
	}
	return err
}
