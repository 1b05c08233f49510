package model_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestHiddenInputOfAThirdRealmIsInvalidOnceItsOwnerAnnouncesATaint(t *testing.T) {
	hq := buildtest.NewStore(t, "hq", time.Now)
	record := model.PartitionRecord{RunID: "east.1", Inputs: []api.Instance{{Partition: "hq/hidden", RunID: "hq.1"}}}
	reader := func(request api.ReadStreamRequest) (api.StreamPage, error) {
		switch request.Stream {
		case model.PartitionStream("east/report"):
			return api.StreamPage{Events: []api.Event{{NewEvent: api.NewEvent{Type: model.TypePartitionBuilt, Data: model.Encode(record)}}}}, nil
		case model.InvalidationStream("hq"):
			return hq.ReadStream(t.Context(), request)
		}
		return api.StreamPage{}, api.Errorf(api.CodePermissionDenied, "not exported")
	}
	evaluator := model.NewEvaluator(model.NewState("site").NewFacts(), reader, 100)
	isInvalidAfter := func(runID string, cause model.Cause) bool {
		batch := model.NewBatch("hq", model.GenerateNonce())
		announced := model.TaintCreated{Instances: []api.Instance{{RunID: runID}}, Cause: cause}
		batch.Add(model.InvalidationStream("hq"), api.AnyVersion, model.TypeInstancesTainted, announced)
		_, err := hq.Append(t.Context(), batch.Appends()...)
		require.NoError(t, err)
		evaluator.ForgetUnreadable()
		status, err := evaluator.EvaluatePartition("east/report")
		require.NoError(t, err)
		return status.IsInvalid
	}
	require.False(t, isInvalidAfter("hq.other", ""))
	require.False(t, isInvalidAfter("hq.1", model.CauseReplaced))
	require.True(t, isInvalidAfter("hq.1", ""))
}

// With a usable Status, the scheduler would release the waiters of that input, which would then request it again without pause.
func TestPartitionWhoseLineageCannotBeReadIsNotUsable(t *testing.T) {
	reader := func(request api.ReadStreamRequest) (api.StreamPage, error) {
		record := model.PartitionRecord{RunID: "hq.1", Inputs: []api.Instance{{Partition: "hq/input", RunID: "hq.2"}}}
		switch {
		case request.Stream == model.PartitionStream("hq/input") && request.ResolveFrom() != api.StreamEnd:
			return api.StreamPage{}, api.Errorf(api.CodePermissionDenied, "the mirror is being filled")
		case request.Stream == model.PartitionStream("hq/input"):
			record = model.PartitionRecord{RunID: "hq.3"}
		case request.Stream != model.PartitionStream("hq/model"):
			return api.StreamPage{LastVersion: api.NoStream}, nil
		}
		built := api.Event{Version: 1, NewEvent: api.NewEvent{Type: model.TypePartitionBuilt, Data: model.Encode(record)}}
		return api.StreamPage{Events: []api.Event{built}, LastVersion: 1}, nil
	}
	status, err := model.NewEvaluator(model.NewState("site").NewFacts(), reader, 100).EvaluatePartition("hq/model")
	require.True(t, model.IsUnreadable(err), err)
	require.False(t, status.IsUsable())
}

func TestRedactedInputStaysHiddenOnceItsNameIsWithinTheExports(t *testing.T) {
	record := model.PartitionRecord{RunID: "hq.2", Inputs: []api.Instance{{Partition: "hq/hidden-" + strings.Repeat("0", 32), RunID: "hq.1"}}}
	reader := func(request api.ReadStreamRequest) (api.StreamPage, error) {
		if request.Stream != model.PartitionStream("hq/model") {
			return api.StreamPage{LastVersion: api.NoStream}, nil
		}
		return api.StreamPage{Events: []api.Event{{NewEvent: api.NewEvent{Type: model.TypePartitionBuilt, Data: model.Encode(record)}}}}, nil
	}
	status, err := model.NewEvaluator(model.NewState("site").NewFacts(), reader, 100).EvaluatePartition("hq/model")
	require.NoError(t, err)
	require.True(t, status.IsUsable())
	require.Equal(t, []string{"hq"}, status.HiddenRealms)
	require.False(t, status.HasUnmirroredInput, "no mirror will ever deliver it")
}
