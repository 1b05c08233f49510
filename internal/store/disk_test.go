package store

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

func TestFullNodeReadsAMirrorThroughItsPeers(t *testing.T) {
	t.Parallel()
	r := startRealm(t, nil)
	full, holders := r.nodes[0], r.nodes[1:]
	site := machinetest.NewRealm(t, "site", 50)
	mirrorOrigin(site, r.nodes...)
	r.waitUntilEqual()
	localEnd := site.View().Position()
	full.disk.SetCapacity(full.disk.UsedBytes() + int64(full.config.MinFreeBytes/2))
	waitUntil(t, "the disk is full", full.DiskFull)
	site.AppendEvents("later", 50)
	mirrorOrigin(site, holders...)

	for _, request := range []api.ReadEventsRequest{{}, {Backward: true}, {Realm: "site"}, {Realm: "site", Stale: true, MinPosition: site.View().Position()}} {
		require.Equal(t, holders[0].replay(request), full.replay(request), "%+v", request)
	}
	expected := holders[0].replay(api.ReadEventsRequest{})
	machinetest.RequirePlannedReplay(t, machinetest.Source{View: full.View().WithRemoteMirrors()}, api.ReadEventsRequest{}, expected)
	last := expected[len(expected)-1]
	page, err := full.readStream(api.ReadStreamRequest{Stream: last.Stream, From: &last.Version})
	require.NoError(t, err)
	require.NoError(t, full.AssignCursors(t.Context(), last.Stream, page.Events))
	require.Equal(t, last.Cursor, page.Events[0].Cursor)
	list, err := retryCall(t, func(ctx context.Context) (api.StreamList, error) {
		return full.ListStreams(ctx, api.ListStreamsRequest{Prefix: last.Stream})
	})
	require.NoError(t, err)
	require.Equal(t, last.Version, list.Streams[0].LastVersion)

	watch := full.watchers.add(watchKey{name: "site/", isPrefix: true})
	changed := watch.Changed()
	site.AppendEvents("live", 1)
	mirrorOrigin(site, holders...)
	select {
	case <-changed:
	case <-time.After(testTimeout):
		require.Fail(t, "the new watermark has not woken the readers")
	}
	require.Equal(t, localEnd, full.ReadablePosition("site"), "transfers and the status must see only the local copy")
}
