package model_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

func TestStoreRefusesASecondLiveRunASecondEndAndAStaleSuccess(t *testing.T) {
	store := buildtest.NewStore(t, "site", time.Now)
	appendBatch := func(build func(*model.Batch)) api.Code {
		batch := model.NewBatch("site", model.GenerateNonce())
		build(batch)
		_, err := store.Append(t.Context(), batch.Appends()...)
		return api.CodeOf(err)
	}
	advanceInput := func(batch *model.Batch) {
		batch.Add(model.PartitionStream("site/input"), api.AnyVersion, model.TypePartitionTainted, model.PartitionRecord{})
	}
	run := &model.RunScheduled{Partition: "site/a", Worker: "w", Inputs: []model.Input{{Instance: api.Instance{Partition: "site/input", RunID: "site.0"}}}}
	endRun := func(state api.RunState) func(*model.Batch) {
		return func(batch *model.Batch) {
			batch.EndRun("site.1", run, api.StreamExists, model.RunOutcome{State: state})
		}
	}
	require.Empty(t, appendBatch(advanceInput))
	require.Empty(t, appendBatch(func(batch *model.Batch) { batch.ScheduleRun("site.1", run, api.NoStream) }))
	require.Equal(t, api.CodeWrongExpectedVersion, appendBatch(func(batch *model.Batch) { batch.ScheduleRun("site.2", run, api.NoStream) }))
	require.Empty(t, appendBatch(advanceInput))
	require.Equal(t, api.CodeWrongExpectedVersion, appendBatch(endRun(api.RunSucceeded)))
	require.Empty(t, appendBatch(endRun(api.RunCanceled)))
	require.Equal(t, api.CodeStreamSealed, appendBatch(endRun(api.RunFailed)))
}

// FuzzFold reads one event per line: a stream, a type, which seals if it ends in "!", and data.
func FuzzFold(f *testing.F) {
	f.Add(`job/a JobDefined {"name":"a","partition":"a/{n}","command":["x"],"schedule":{"cron":"@daily","partition":"a/%d"}}
worker/w WorkerRegistered {"nonce":"n","slots":1}
backfill/b BackfillCreated {"partition":"site/a/{1..3}"}
want/1 WantCreated {"partition":"site/a/1","backfill_id":"b","ttl":"1s"}
want/2 WantCreated {"partition":"site/a/2","source":"input","inherited_rank":{"ancestors":["site/a/1"]}}
want/3 WantCreated {"partition":"hq/a/2","source":"input","inherited_rank":{"ancestors":["site/a/1"]}}
run/r RunScheduled {"partition":"site/a/2","worker":"w","attempt":3}
run/r RunStarted {"nonce":"n"}
scheduler/clock LeaseClockAdvanced {"elapsed":"1s"}
run/r RunFailed! {"reason":"timeout"}
want/2 WantFailed! {}
want/3 WantCancelRequested {}
taint/t TaintCreated {"partition":"site/a/1"}
taint/t TaintAdvanced {"visited_count":1}
backfill/b BackfillCanceled! {}`)
	f.Fuzz(func(t *testing.T, script string) {
		replayed, restored, versions := model.NewState("site"), model.NewState("site"), make(map[string]api.Version)
		for index, line := range strings.Split(script, "\n") {
			fields := strings.SplitN(line, " ", 3)
			stream := model.StreamPrefix("site") + fields[0]
			if len(fields) < 3 || api.ValidateStream(stream) != nil {
				continue
			}
			event := api.Event{Stream: stream, Version: versions[stream], Position: api.Position(index + 1), Time: time.Unix(int64(index), 0).UTC()}
			event.Type, event.Seal = strings.CutSuffix(fields[1], "!")
			event.Data = []byte(fields[2])
			versions[stream]++
			require.Equal(t, replayed.Apply(event), restored.Apply(event))
			checkpoint, err := model.DecodeCheckpoint(model.Checkpoint{State: restored}.Encode())
			require.NoError(t, err)
			restored = checkpoint.State
		}
		require.Equal(t, string(model.Encode(replayed)), string(model.Encode(restored)))
	})
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add([]byte(`{"State":{"Wants":{"a":{"partition":"/a"}},"Runs":{"r":null}}}`))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if _, err := model.DecodeCheckpoint(bincodec.EncodeEnvelope(2, payload)); err != nil {
			require.ErrorIs(t, err, bincodec.ErrCorrupt)
		}
		_, err := model.DecodeCheckpoint(bincodec.EncodeEnvelope(3, payload))
		require.ErrorIs(t, err, bincodec.ErrNewerFormat)
	})
}
