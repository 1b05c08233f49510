package machine_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// buildSuccessor returns the lineage of a standby that was promoted with the log of primary up to position.
func buildSuccessor(t *testing.T, primary *machinetest.Node, position api.Position) machine.Lineage {
	lineage, err := primary.View().Lineage(primary.Realm)
	require.NoError(t, err)
	return append(lineage, machine.Incarnation{ID: machine.NewPromotionID("first"), ParentID: lineage[0].ID, Parent: primary.ReadMark(position)})
}

func TestOnlyALaterPromotionSupersedesAHistory(t *testing.T) {
	lineage := machine.Lineage{{ID: "created"}, {ID: "restored"}, {ID: machine.NewPromotionID("first")}, {ID: "restored again"}}
	for index, expected := range []bool{true, true, false, false} {
		require.Equal(t, expected, lineage.Supersedes(lineage[index].HistoryID()), lineage[index].ID)
	}
	require.False(t, lineage.Supersedes(machine.Incarnation{ID: "unrelated"}.HistoryID()))
}

func TestFencedRealmKeepsAndReportsItsEventsAndAddsNone(t *testing.T) {
	hq, site := machinetest.NewRealm(t, "hq", 10), machinetest.NewRealm(t, "site", 10)
	hq.Mirror(site, 5)
	hq.Receive(site, 10)
	end, mirrored := hq.View().Position(), hq.View().Origins()[0]
	for _, successor := range []machine.Lineage{nil, buildSuccessor(t, hq, 7), nil} {
		outcomes := hq.Commit(
			machine.EncodeSupersession("hq", successor),
			machine.EncodeAppend(machinetest.NewAppend("hq/late", "late")),
			machine.EncodeWatermarks([]machine.Watermark{site.NewWatermark(mirrored, 10)}),
		)
		require.NoError(t, outcomes[0].Err)
		require.Equal(t, api.CodeUnavailable, api.CodeOf(outcomes[1].Err))
		require.Equal(t, api.CodeUnavailable, api.CodeOf(outcomes[2].Err))
	}
	require.Equal(t, end, hq.View().Position())
	require.Equal(t, mirrored.Watermark, hq.View().Origins()[0].Watermark)
	lost, found := hq.View().FindSupersededRange()
	require.True(t, found)
	require.Equal(t, api.LostRange{Realm: "hq", First: 8, Last: end}, lost)

	expected, err := hq.View().Manifest()
	require.NoError(t, err)
	decoded, err := machine.DecodeManifest(expected.Encode())
	require.NoError(t, err)
	require.Equal(t, expected.Encode(), decoded.Encode())
}

func TestMirrorRefusesTheHistoriesThatAPromotionHasEnded(t *testing.T) {
	hq, site := machinetest.NewRealm(t, "hq", 10), machinetest.NewRealm(t, "site", 1)
	site.Mirror(hq, 10)
	first := buildSuccessor(t, hq, 7)
	second := append(first[:2:2], machine.Incarnation{ID: machine.NewPromotionID("second")})
	// A late claim of the first successor does not undo the second.
	for _, lineage := range []machine.Lineage{first, second, first} {
		site.Commit(machine.EncodePromotion(site.View().Origins()[0], machine.Promotion{Lineage: lineage, Proof: []byte("proof")}))
	}
	origin := site.View().Origins()[0]
	require.True(t, origin.IsFenced(first[:1]))
	require.True(t, origin.IsFenced(first))
	require.False(t, origin.IsFenced(second))
	site.Commit(machine.EncodeFork("hq", origin.Generation, "conflict", first))
	require.Empty(t, site.View().Origins()[0].Fork)
}

func TestSiteDeletesOnlyWhatTheStandbyHas(t *testing.T) {
	f := newPermitFleet(t)
	setStandbyMark := func(mark event.Mark, err error) {
		f.issuer.FindStandbyMark = func(context.Context, string) (event.Mark, error) { return mark, err }
	}
	setStandbyMark(f.site.ReadMark(1000), nil)
	f.requireLimit(1000)
	setStandbyMark(event.Mark{}, errors.New("no link"))
	f.requireRefusal(0)
	setStandbyMark(machinetest.NewRealm(t, "site", 1000).ReadMark(1000), nil)
	f.requireRefusal(0)
	setStandbyMark(f.site.ReadMark(1000), nil)
	f.Commit(machine.EncodeSupersession(f.Realm, nil))
	f.requireRefusal(0)
}
