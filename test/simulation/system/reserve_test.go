package system

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/simulation"
)

// fillDisk puts node below its reserve, and waits until the realm has recorded that.
func (r *realm) fillDisk(node *simulation.Node) {
	node.FS.SetCapacity(node.FS.UsedBytes() + reserveBytes/2)
	r.waitUntil("the full disk is recorded", func() bool { return slices.Contains(r.servers[node].View().FullNodes(), node.Name) })
}

func TestNodeBelowItsReserveServesReadsOfMirrors(t *testing.T) {
	f, site := bootstrapSite(t, *simulation.FirstSeed, 3)
	leader := site.FindLeader()
	follower := simulation.ExcludeNodes(site.Nodes, leader)[0]
	site.appendBlocks(1)
	site.fillDisk(follower)
	full := site.servers[follower]
	localEnd := full.ReadablePosition("hq")
	site.appendBlocks(1)
	ends := f.mapEnds(site.findCommittedEnd)
	f.RunFor(time.Minute)

	replayedEnds := map[string]api.Position{"hq": 0, "site": 0}
	for page := (api.EventPage{}); !page.End; {
		after := page.Cursor
		require.NoError(t, full.reserve.ReadWithFallback(full.View(), func(view *machine.View) (err error) {
			page, err = readCheck{server: full, view: view}.readMergedPage(after, api.MaxPageEvents, replayedEnds)
			return err
		}))
	}
	for origin, end := range ends {
		require.GreaterOrEqual(t, replayedEnds[origin], end, origin)
	}
	require.Equal(t, localEnd, full.ReadablePosition("hq"), "the mirror must not use the reserve")
	follower.Repair()
	site.requireReplay(recoveryTimeout, ends, follower)
}

// bootstrapWithUnreachableArchive returns a headquarters of three nodes that mirrors the realm "site" and has archived nothing.
func bootstrapWithUnreachableArchive(t *testing.T) *realm {
	f := newFleet(t, *simulation.FirstSeed)
	headquarters := f.addRealm("hq", 3)
	headquarters.minFreeBytes, headquarters.resources.SegmentBytes = reserveBytes, 1
	headquarters.hasOnlyLeaderUploads, headquarters.checkedOrigins = true, map[string]machine.Origin{}
	headquarters.objects = &objectstoretest.Memory{Intercept: func(string, string, func() error) error { return errStoreFailed }}
	f.addUplink(f.addRealm("site", 1), headquarters)
	f.bootstrapRealms()
	headquarters.appendBlocks(3)
	return headquarters
}

// waitUntilFirstFileIsDeleted waits until node has deleted the first segment file of its mirror of "site".
func (r *realm) waitUntilFirstFileIsDeleted(node *simulation.Node) {
	r.waitUntil("node "+node.Name+" deletes released files", func() bool {
		names, err := node.FS.List(filepath.Join(storeDirectory, machine.MirrorsDirectory, "site.0"))
		return err == nil && !slices.Contains(names, "00000000000000000001.seg")
	})
}

func TestFullLeaderArchivesAMirrorOfWhichItLacksTheEnd(t *testing.T) {
	headquarters := bootstrapWithUnreachableArchive(t)
	lagging := headquarters.Nodes[0]
	headquarters.fillDisk(lagging)
	headquarters.appendBlocks(2)
	for _, node := range headquarters.Nodes[1:] {
		headquarters.fillDisk(node)
	}
	headquarters.moveLeadership(lagging)
	headquarters.objects.Intercept = nil
	for _, node := range headquarters.Nodes {
		headquarters.waitUntilFirstFileIsDeleted(node)
	}
	headquarters.requireCompleteArchive()
}

func TestFullNodeDeletesFilesThatWereReleasedWhileItWasCutOff(t *testing.T) {
	headquarters := bootstrapWithUnreachableArchive(t)
	lagging, others := headquarters.Nodes[:1], headquarters.Nodes[1:]
	headquarters.fillDisk(lagging[0])
	headquarters.appendBlocks(2)
	headquarters.Partition(lagging, others)
	headquarters.objects.Intercept = nil
	headquarters.waitUntil("the released prefix passes the end of the full node's mirror", func() bool {
		origin, _ := headquarters.servers[others[0]].View().Origin("site")
		return origin.Placement.Released().Position > headquarters.servers[lagging[0]].ReadablePosition("site")
	})
	headquarters.Network.Heal()
	headquarters.waitUntilFirstFileIsDeleted(lagging[0])
}

func TestNodeBelowItsReserveReadsStreamsAboveTheFloorOfAMirror(t *testing.T) {
	const stream = "hq/probe"
	f := newFleet(t, *simulation.FirstSeed)
	headquarters, site := f.addRealm("hq", 1), f.addRealm("site", 3)
	site.minFreeBytes, headquarters.filteredRealms = reserveBytes, []*realm{site}
	site.retention = retention{archive: machinetest.NewRealm(t, "archive", 0), floors: map[string]api.Position{}, checkpointAppends: map[string][]api.StreamAppend{}}
	f.addUplink(site, headquarters)
	f.bootstrapRealms()
	follower := simulation.ExcludeNodes(site.Nodes, site.FindLeader())[0]
	full := site.servers[follower]
	readMirror := func() machine.Origin {
		origin, _ := full.View().Origin("hq")
		return origin
	}
	for range 3 {
		headquarters.requireAppend(blockBytes)
	}
	site.waitUntil("the mirror has a floor", func() bool { return readMirror().Deleted.Floor.Position > 0 })
	site.fillDisk(follower)
	headquarters.requireAppend(0)
	f.RunFor(10 * time.Second)
	require.Less(t, full.ReadablePosition("hq"), readMirror().Watermark.Position)

	require.NoError(t, full.reserve.ReadWithFallback(full.View(), func(view *machine.View) error {
		page, err := view.ReadStream(api.ReadStreamRequest{Stream: stream, Backward: true, Limit: 1})
		if err == nil {
			require.Equal(t, headquarters.history.findLastVersion(stream), page.LastVersion)
		}
		return err
	}))
}
