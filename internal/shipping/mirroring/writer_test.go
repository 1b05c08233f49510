package mirroring

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

func TestLinkOfAnotherNodeIsPackedAndGetsOnlyTheMessagesOfItsFormat(t *testing.T) {
	log, err := indexedlog.Open(vfs.NewMemory(), "/log", indexedlog.Options{})
	require.NoError(t, err)
	defer log.Close()
	for _, version := range []format.Version{format.V2, format.V3} {
		id := plan.LinkID{Realm: "site", Serial: 1}
		carrier := &plan.Report{Node: "carrier"}
		carrier.InheritLinks(new(plan.Report), []*plan.LinkReport{{LinkID: id, Format: version, Open: true}}, nil)
		view := plan.NewView(&plan.Report{Node: "primary"}, []*plan.Report{carrier})
		set := &Set{config: Config{Policy: &plan.Policy{Realm: "hq"}, LoadView: func() *plan.View { return view }}, packing: newPackingSlots(0)}
		w := &writer{Mirror: &Mirror{Mirror: replica.NewMirror(nil, "site"), set: set}}

		options, release := w.newLinkOptions(replica.Attempt{Source: plan.Source{Link: id, Carrier: "carrier"}, Log: log})
		release()
		require.Equal(t, transfer.FullShare, options.MaxPackedShare)
		require.Equal(t, version == format.V3, options.ReadTailDelay != nil)
		require.Equal(t, version == format.V3, options.PartialBlock != nil)
		require.Equal(t, version == format.V3, options.Codec == eventlog.LinkCodec)
	}
}

func TestShortBacklogsLeavePackingSlotsToLongOnes(t *testing.T) {
	slots := newPackingSlots(100 * usualModelBytes)
	packedCount := 0
	for range 200 {
		if share, _ := slots.acquireShare(1000); share > 0 {
			packedCount++
		}
	}
	require.Equal(t, 75, packedCount)
	share, _ := slots.acquireShare(minLongBacklog)
	require.Equal(t, transfer.FullShare, share)
}

func TestLongBacklogStaysCriticalUntilItsEndInALargeRealm(t *testing.T) {
	selector := classSelector{usualClass: background.CatchUp}
	require.Equal(t, background.CatchUp, selector.selectClass(3000, true, 360_000))
	require.Equal(t, background.CatchUp, selector.selectClass(40, true, 18_000_000))
	require.Equal(t, background.CriticalTransfer, selector.selectClass(3000, true, 18_000_000))
	require.Equal(t, background.CriticalTransfer, selector.selectClass(3000, true, 360_000))
	require.Equal(t, background.CriticalTransfer, selector.selectClass(3000, false, 0))
	require.Equal(t, background.CatchUp, selector.selectClass(3000, true, 360_000))
}
