package store

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/knownissue"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// mirrorFrames returns a node that mirrors eventCount incompressible events of each of siteCount sites.
// Its segments would have more than all events of a site, as those of a large fleet can.
func mirrorFrames(t *testing.T, budgetBytes int64, siteCount, eventCount, eventBytes int) *testNode {
	node := startNodes(t, 1, func(config *Config) {
		useArchive(new(objectstoretest.Memory))(config)
		config.Resources.SegmentBytes, config.Retention.MaxBytes = maxSegmentBytes, budgetBytes
	}).nodes[0]
	var sites []*machinetest.Node
	for index := range siteCount {
		sites = append(sites, machinetest.NewRealm(t, fmt.Sprint("site-", index), 1))
		mirrorOrigin(sites[index], node)
	}
	waitUntil(t, "retention has counted the mirrors", func() bool {
		return node.resources.SegmentLimit().Load() == node.config.Retention.computeSegmentLimit(siteCount)
	})
	for _, site := range sites {
		for index := range eventCount {
			appends := machinetest.NewAppend(site.Realm+"/camera", fmt.Sprint("frame-", index))
			added := &appends[0].Events[0]
			added.Data, added.Binary = make([]byte, eventBytes), true
			_, _ = rand.Read(added.Data)
			require.NoError(t, site.Commit(machine.EncodeAppend(appends))[0].Err)
			mirrorOrigin(site, node)
		}
	}
	return node
}

func TestSegmentsShrinkSoThatManyMirrorsFitTheBudget(t *testing.T) {
	t.Parallel()
	const budgetBytes = 4 << 20
	node := mirrorFrames(t, budgetBytes, 6, 5, 300<<10)
	waitUntil(t, "the node keeps its budget", func() bool { return node.measureLogs() <= budgetBytes })
}

func TestKnownIssueOpenBlocksOfMirrorsExceedASmallBudget(t *testing.T) {
	t.Parallel()
	const budgetBytes, siteCount = 256 << 10, 6
	node := mirrorFrames(t, budgetBytes, siteCount, 1, 128<<10)
	waitUntil(t, "the archive has every event", func() bool {
		view := node.machine.View()
		origin, _ := view.Origin(fmt.Sprint("site-", siteCount-1))
		return view.ArchivedLog(origin.Realm+".0").Mark == origin.Watermark
	})
	require.NoError(t, node.deleteExcess(t.Context(), budgetBytes))
	knownissue.ExpectFailure(t, node.measureLogs() <= budgetBytes, "a node keeps the open block of each mirror, also if it is archived")
}
