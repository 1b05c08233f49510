package model

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestAncestorThatIsNotExportedBlocksOnlyWhileItsRealmHasYetToApplyATaint(t *testing.T) {
	reader := func(request api.ReadStreamRequest) (api.StreamPage, error) {
		if request.Stream != PartitionStream("hq/model") {
			return api.StreamPage{}, api.Errorf(api.CodePermissionDenied, "not exported")
		}
		record := PartitionRecord{RunID: "hq.2", Job: "model", Inputs: []api.Instance{{Partition: "hq/hidden", RunID: "hq.1"}}}
		return api.StreamPage{Events: []api.Event{{NewEvent: api.NewEvent{Type: TypePartitionBuilt, Data: Encode(record)}}}}, nil
	}
	state := NewState("site")
	findBlocker := func() string {
		check := state.NewLineageCheck()
		check.Budget = 10
		blocker, err := check.CheckResolution(reader, "site/plan", Resolution{Inputs: []Input{{Instance: api.Instance{Partition: "hq/model", RunID: "hq.2"}}}})
		require.NoError(t, err)
		return blocker
	}
	createTaint := func(id, name string) {
		created := api.NewEvent{Type: TypeTaintCreated, Data: Encode(TaintCreated{Partition: name})}
		require.NoError(t, state.Apply(api.Event{NewEvent: created, Stream: KindTaint.Stream("site", id), Position: state.Position + 1}))
	}
	createTaint("local", "site/other")
	require.Empty(t, findBlocker())
	createTaint("remote", "hq/source")
	require.Contains(t, findBlocker(), `taint "remote"`)
}

func TestAncestorThatIsNotExportedBlocksItsConsumerInAThirdRealmOnceItIsInvalidated(t *testing.T) {
	for invalidatedRunID, isBlocked := range map[string]bool{"hq.1": true, "hq.other": false} {
		record := PartitionRecord{RunID: "east.1", Job: "report", Inputs: []api.Instance{{Partition: "hq/hidden", RunID: "hq.1"}}}
		exported := map[string]api.NewEvent{
			PartitionStream("east/report"): {Type: TypePartitionBuilt, Data: Encode(record)},
			InvalidationStream("hq"):       {Type: TypeInstancesTainted, Data: Encode(TaintCreated{Instances: []api.Instance{{RunID: invalidatedRunID}}})},
		}
		reader := func(request api.ReadStreamRequest) (api.StreamPage, error) {
			if stored, found := exported[request.Stream]; found {
				return api.StreamPage{Events: []api.Event{{NewEvent: stored}}}, nil
			}
			return api.StreamPage{}, api.Errorf(api.CodePermissionDenied, "not exported")
		}
		state := NewState("site")
		state.LastTaintPosition = 1
		check := state.NewLineageCheck()
		check.Budget = 10
		blocker, err := check.CheckResolution(reader, "site/plan", Resolution{Inputs: []Input{{Instance: api.Instance{Partition: "east/report", RunID: "east.1"}}}})
		require.NoError(t, err)
		require.Equal(t, isBlocked, blocker != "", invalidatedRunID)
	}
}
