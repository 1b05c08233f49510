package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/store/machine"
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

// fillBehindItsPeers returns a full node whose mirror of site lacks events, and a node that has them.
func fillBehindItsPeers(t *testing.T) (full, holder *testNode) {
	t.Parallel()
	r := startRealm(t, nil)
	full, site := r.nodes[0], machinetest.NewRealm(t, "site", 50)
	mirrorOrigin(site, r.nodes...)
	r.waitUntilEqual()
	full.disk.SetCapacity(full.disk.UsedBytes() + int64(full.config.MinFreeBytes/2))
	waitUntil(t, "the disk is full", func() bool { return slices.Contains(r.nodes[1].View().FullNodes(), full.config.Node) })
	site.AppendEvents("later", 50)
	mirrorOrigin(site, r.nodes[1:]...)
	return full, r.nodes[1]
}

func TestFullNodeBacksUpAMirrorThroughItsPeers(t *testing.T) {
	full, holder := fillBehindItsPeers(t)
	for _, request := range []api.BackupRequest{{}, {Realm: "site"}} {
		require.Equal(t, holder.takeBackup(request), full.takeBackup(request), "%+v", request)
	}
}

func TestKnownIssueStaleReadOfAFullNodeFollowsItsPeers(t *testing.T) {
	full, holder := fillBehindItsPeers(t)
	expected := holder.replay(api.ReadEventsRequest{Realm: "site"})
	require.Equal(t, expected, full.replay(api.ReadEventsRequest{Realm: "site"}))
	stale := full.replay(api.ReadEventsRequest{Realm: "site", Stale: true})
	require.Equal(t, expected[:len(stale)], stale)
	knownissue.ExpectFailure(t, len(stale) == len(expected), "a stale read uses only the local mirror, which a full node does not extend")
}

// quotaFS hides the limit of a filesystem, as statfs does with the quota of a user or group.
type quotaFS struct{ vfs.FS }

func (quotaFS) FreeBytes(string) (uint64, error) { return 1 << 40, nil }

func TestKnownIssueReserveCountsTheRestOfAQuota(t *testing.T) {
	const reserveBytes = 256 << 20
	isFullWithHalfTheReserve := func(wrap func(vfs.FS) vfs.FS) bool {
		disk := vfs.NewMemory()
		reserve := machine.DiskReserve{Machine: machinetest.Open(t, machine.Config{Realm: "hq", FS: wrap(disk)}).Machine, MinFreeBytes: reserveBytes}
		disk.SetCapacity(disk.UsedBytes() + reserveBytes/2)
		reserve.CheckFreeSpace()
		reserve.ProbeSpace()
		return reserve.IsFull()
	}
	require.True(t, isFullWithHalfTheReserve(func(disk vfs.FS) vfs.FS { return disk }))
	knownissue.ExpectFailure(t, isFullWithHalfTheReserve(func(disk vfs.FS) vfs.FS { return quotaFS{disk} }), "a node learns of a quota only when a write fails")
}
