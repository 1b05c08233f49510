package model

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestWantsOfOneRealmCountOnlyUpToAQuarterOfTheLimitForOtherRequesters(t *testing.T) {
	state := NewState("site")
	applyEvent := func(id string, version api.Version, event api.NewEvent) {
		require.NoError(t, state.Apply(api.Event{NewEvent: event, Stream: KindWant.Stream("site", id), Version: version, Position: state.Position + 1}))
	}
	createWant := func(id string, created WantCreated) {
		applyEvent(id, 0, api.NewEvent{Type: TypeWantCreated, Data: Encode(created)})
	}
	requireCounts := func(counted *State, expectedForHQ, expectedForOthers int) {
		t.Helper()
		require.Equal(t, expectedForHQ, counted.CountOpenFor(KindWant, "hq"))
		require.Equal(t, expectedForOthers, counted.CountOpenFor(KindWant, "site"))
		require.Equal(t, expectedForOthers, counted.CountOpenFor(KindWant, "other"))
	}
	createWant("local", WantCreated{Partition: "site/local"})
	createWant(ImportedID("hq", "root"), WantCreated{Partition: "site/report"})
	createWant("@backfill", WantCreated{Partition: "site/old", BackfillID: ImportedID("hq", "backfill")})
	for index := range MaxOpenWants / 4 {
		createWant(fmt.Sprint("@input:", index), WantCreated{Partition: fmt.Sprint("site/a/", index), InheritedRank: &Rank{Ancestors: []string{"site/report"}}})
	}
	requireCounts(state, MaxOpenWants/4+3, MaxOpenWants/4+1)

	for index := range 3 {
		applyEvent(fmt.Sprint("@input:", index), 1, api.NewEvent{Type: TypeWantCanceled, Data: Encode(WantOutcome{}), Seal: true})
	}
	requireCounts(state, MaxOpenWants/4, MaxOpenWants/4)
	createWant(ImportedID("hq", "first"), WantCreated{Partition: "site/report"})
	createWant(ImportedID("hq", "second"), WantCreated{Partition: "site/report"})
	decoded, err := DecodeCheckpoint(Checkpoint{State: state}.Encode())
	require.NoError(t, err)
	requireCounts(decoded.State, MaxOpenWants/4+2, MaxOpenWants/4+1)
}
