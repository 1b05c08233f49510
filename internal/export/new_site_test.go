package export_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// subscribe commits the first selection, and receives nothing.
func (r *receiver) subscribe() {
	r.origin.commitPlans()
	require.ErrorContains(r.origin.t, r.transferLog(), "has yet to record")
	r.origin.commitPlans()
}

// transferUntil receives the log up to position last in a transfer of its own.
func (r *receiver) transferUntil(last api.Position) {
	r.until, r.exchange = last, nil
	require.NoError(r.origin.t, r.transferLog())
	r.until, r.exchange = 0, nil
}

func TestLinkBytesOfANewSiteDoNotGrowWithTheDurationOfTheHiddenHistory(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	hq.electLeader("hq/public")
	for index := range 5000 {
		hq.now = hq.now.Add(time.Duration(index*index%97) * time.Second)
		hq.appendEvents("hq/employee/", 1+index%3)
	}
	site := hq.newReceiver(siteConfig, "id")
	site.catchUp()
	require.Less(t, site.receivedBytes, 1500)
}

func TestNewSiteGetsTheGrantedStreamsAmongHiddenBlocks(t *testing.T) {
	hq := newOrigin(t, machine.Config{})
	hq.electLeader("hq/build/partition/map/")
	for index, name := range []string{"hq/model", "hq/model", "hq/model-2", "hq/map/20270101"} {
		hq.appendEvents("hq/employee/", 1200)
		hq.buildPartition(name, fmt.Sprint("hq.", index))
	}
	hq.appendEvents("hq/employee/", 1200)
	hq.publishJob("site*", "@hq/model")
	hq.appendEvents("hq/employee/", 1200)
	for index, expected := range [][]int{{0, 1, 0, 1}, {0, 1, 0, 0}} {
		site := hq.newReceiver(machine.Config{Realm: fmt.Sprint("site", index)}, "id")
		site.catchUp()
		for runNumber, expectedCount := range expected {
			require.Equal(t, expectedCount, site.countStored(fmt.Sprint("hq/build/output/hq.", runNumber)))
		}
		site.requireExported("hq/build/job/plan")
		site.requireExported("hq/build/partition/model")
		hq.electLeader("hq/public")
	}
}

func TestNodesOfANewSiteAgreeWhereverTheirTransfersResume(t *testing.T) {
	streams := []string{"hq/public/a", "hq/public/b", "hq/prices", "hq/secret"}
	rapid.Check(t, func(t *rapid.T) {
		hq := newOrigin(t, machine.Config{})
		hq.electLeader("hq/public/", "hq/prices")
		for range rapid.IntRange(1, 3).Draw(t, "append count") {
			hq.now = hq.now.Add(time.Second)
			parts := hq.newAppend(rapid.SliceOfNDistinct(rapid.SampledFrom(streams), 1, 4, rapid.ID).Draw(t, "streams")...)
			last := &parts[len(parts)-1]
			for range rapid.SampledFrom([]int{0, 509, 1100}).Draw(t, "event count") {
				last.Events = append(last.Events, hq.newAppend(last.Stream)[0].Events...)
			}
			hq.commitAppends(parts)
		}
		whole, resumed := hq.newReceiver(siteConfig, "id"), hq.newReceiver(siteConfig, "id")
		whole.catchUp()
		for last := api.Position(0); last < hq.View().Position(); {
			last += api.Position(rapid.SampledFrom([]int{512, 700, 1}).Draw(t, "position count"))
			resumed.transferUntil(last)
		}
		require.Equal(t, whole.readBoundary(), resumed.readBoundary())
		for _, stream := range streams[:3] {
			resumed.requireExported(stream)
		}
	})
}

func TestRollbackOfTheOriginDuringAFirstTransferIsAForkUnlessItLostOnlyHiddenEvents(t *testing.T) {
	for _, lostPrefix := range []string{"hq/public", "hq/employee/"} {
		hq, rolledBack := newOrigin(t, machine.Config{}), newOrigin(t, machine.Config{})
		for _, history := range []*origin{rolledBack, hq} {
			history.electLeader("hq/public")
			history.commitPlans()
			history.appendEvents("hq/public", 1)
			history.now = history.now.Add(time.Second)
			history.appendEvents("hq/employee/", 5)
		}
		hq.appendEvents(lostPrefix, 1)
		hq.appendEvents("hq/employee/", 10)
		site, end := hq.newReceiver(siteConfig, "id"), hq.View().Position()
		site.subscribe()
		site.transferUntil(end)

		site.origin = rolledBack
		require.NoError(t, site.transferLog(), "a source that is only behind is no fork")
		rolledBack.now = hq.now.Add(time.Second)
		rolledBack.appendEvents("hq/public", 20)
		if lostPrefix == "hq/public" {
			require.ErrorAs(t, site.transferLog(), new(*transfer.ForkError))
			continue
		}
		site.catchUp()
		for index := range 20 {
			site.requireExported(fmt.Sprint("hq/public", index))
		}
	}
}
