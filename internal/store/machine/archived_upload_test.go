package machine_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/log/archive"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
)

func TestRestorePointFindsTheLineagesOfPlacedMirrorsWithOneCallPerNode(t *testing.T) {
	r := newSpreadRealm(t)
	leader, objects := r.nodes[outsideNode], &objectstoretest.Memory{}
	history, err := leader.View().ReadOwnHistory()
	require.NoError(t, err)
	writer := archive.NewWriter(archive.WriterConfig{
		Reader: archive.NewReader(t.Context(), archive.ReaderConfig{Store: objects, CacheBytes: 1 << 20}), Realm: "hq", History: history, SegmentBytes: 1 << 20, Concurrency: 1,
		RunStep: func(_ context.Context, step func() error) error { return step() }, Pace: func(context.Context, int) error { return nil },
	})
	command, err := leader.View().UploadToArchive(t.Context(), writer, 0)
	require.NoError(t, err)
	r.commit(command)

	r.advanceSites(10)
	r.callCount.Store(0)
	// This lists the sources as an upload does, and reads no event.
	_, err = leader.View().CanRefillGap(t.Context(), writer)
	require.NoError(t, err)
	require.EqualValues(t, len(storageNodes), r.callCount.Load())

	command, err = leader.View().UploadToArchive(t.Context(), writer, 0)
	require.NoError(t, err)
	r.commit(command)
	for index, site := range r.sites {
		expected, err := site.View().Lineage(site.Realm)
		require.NoError(t, err)
		archived := leader.View().ArchivedLog(leader.View().Histories()[index].LogName())
		require.Equal(t, expected, archived.Lineage)
		require.Equal(t, site.OwnLog().End(), archived.Mark.Position)
	}
}
