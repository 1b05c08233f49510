package security_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/test/harness"
)

func TestOnlyTheUserThatRegisteredAWorkerWritesForItsRuns(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{}), t.Context()
	admin := f.NewClient("hq")
	owner, other := f.connectClient(f.addUser("board-1", "worker"), "hq"), f.connectClient(f.addUser("board-2", "worker"), "hq")
	registerWorker := func(store api.Store) {
		registration := newAppend("hq/build/worker/board", "WorkerRegistered")
		registration.Events[0].Data = []byte(`{"nonce": "n", "slots": 1, "user": "board-2"}`)
		require.NoError(t, extractError(store.Append(ctx, registration)))
	}
	registerWorker(owner)
	f.applyJob("hq", "true")
	require.NoError(t, extractError(admin.CreateWant(ctx, api.CreateWantRequest{Partition: "hq/hq/1"})))
	runID := buildtest.AwaitOutcomes(t, admin, "hq", "live")[0].ID
	require.NoError(t, extractError(owner.Append(ctx, newAppend("hq/build/run/"+runID, "RunStarted"))))

	success, built := newAppend("hq/build/run/"+runID, "RunSucceeded"), newAppend("hq/build/partition/hq/1", "PartitionBuilt")
	success.Events[0].Seal = true
	output, log := newAppend("hq/build/output/"+runID, "OutputChunk"), newAppend("hq/build/log/"+runID, "LogChunk")
	// The run stays with its user when another one registers the worker's name.
	require.NoError(t, extractError(admin.DrainWorker(ctx, api.DrainWorkerRequest{Name: "board"})))
	registerWorker(other)
	chunk := api.WriteChunkRequest{RunID: runID, Data: []byte("chunk")}
	require.NoError(t, extractError(owner.WriteChunk(ctx, chunk)))
	chunkRead := api.ChunkRequest{Partition: "hq/hq/1", RunID: runID, Path: []string{chunktree.Hash(chunk.Data)}}
	require.NoError(t, extractError(other.ReadChunk(ctx, chunkRead)))
	appender := f.connectClient(f.addUser("sensor", "append"), "hq")
	requireDenied(t,
		extractError(other.WriteChunk(ctx, chunk)),
		extractError(appender.WriteChunk(ctx, chunk)),
		extractError(appender.ReadChunk(ctx, chunkRead)),
		extractError(other.Append(ctx, success, built)),
		extractError(other.Append(ctx, newAppend("hq/build/run/"+runID, "RunHeartbeat"))),
		extractError(other.Append(ctx, output)),
		extractError(other.Append(ctx, log)),
		extractError(other.Append(ctx, built)),
		extractError(other.Append(ctx, newAppend("hq/build/output/hq.not-yet-scheduled", "OutputChunk"))),
		extractError(owner.Append(ctx, built)),
		extractError(owner.Append(ctx, success, newAppend("hq/build/partition/hq/2", "PartitionBuilt"))),
		extractError(owner.Append(ctx, success, built, newAppend("hq/build/consumer/hq.not-an-input", "InstanceConsumed"))),
	)
	require.NoError(t, extractError(owner.Append(ctx, success, built, output, log)))
	results, err := owner.Append(ctx, success, built, output, log)
	require.NoError(t, err)
	require.True(t, results[0].Duplicate)
	_, err = owner.Append(ctx, success, newAppend("hq/build/partition/hq/1", "PartitionBuilt"))
	require.Equal(t, api.CodeEventIDConflict, api.CodeOf(err), "a run that has ended publishes no second record")
}

func TestWorkerCopiesOnlyTheInputsOfItsOwnRuns(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{}), t.Context()
	admin := f.NewClient("hq")
	owner, other := f.connectClient(f.addUser("board-1", "worker"), "hq"), f.connectClient(f.addUser("board-2", "worker"), "hq")
	input := model.Input{Instance: api.Instance{Partition: "hq/calibration", RunID: "hq.input"}, Output: &api.Output{SizeBytes: 1}}
	scheduled := newAppend("hq/build/run/hq.reader", model.TypeRunScheduled)
	scheduled.Events[0].Data = model.Encode(model.RunScheduled{Partition: "hq/report", WorkerUser: "board-1", Inputs: []model.Input{input}})
	require.NoError(t, extractError(admin.Append(ctx, scheduled)))

	condition := api.StreamAppend{Stream: scheduled.Stream, ExpectedVersion: api.StreamExists}
	chunk := newAppend(model.NameCopyStream("hq", input), model.TypeOutputChunk)
	requireDenied(t,
		extractError(other.Append(ctx, condition, chunk)),
		extractError(owner.Append(ctx, chunk)),
		extractError(owner.Append(ctx, condition, newAppend("hq/build/copy/hq.not-an-input/1", model.TypeOutputChunk))),
		extractError(owner.Append(ctx, condition, newAppend("hq/build/copy/hq.input/32", model.TypeOutputChunk))),
		extractError(owner.Append(ctx, condition, newAppend(chunk.Stream, "Other"))),
	)
	require.NoError(t, extractError(owner.Append(ctx, condition, chunk)))
}

func TestAdminThatWritesForTheRunOfAnotherUserIsAudited(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{}), t.Context()
	owner, other := f.connectClient(f.addUser("board", "admin"), "hq"), f.connectClient(f.addUser("bob", "admin"), "hq")
	registration := newAppend("hq/build/worker/board", "WorkerRegistered")
	registration.Events[0].Data = []byte(`{"nonce": "n", "slots": 1}`)
	require.NoError(t, extractError(owner.Append(ctx, registration)))
	f.applyJob("hq", "true")
	require.NoError(t, extractError(owner.CreateWant(ctx, api.CreateWantRequest{Partition: "hq/hq/1"})))
	runStream := "hq/build/run/" + buildtest.AwaitOutcomes(t, owner, "hq", "live")[0].ID
	require.NoError(t, extractError(owner.Append(ctx, newAppend(runStream, "RunStarted"))))
	for _, foreign := range []api.StreamAppend{newAppend(runStream, "RunHeartbeat"), newAppend("hq/build/partition/hq/2", "PartitionBuilt")} {
		require.NoError(t, extractError(other.Append(ctx, foreign)))
		f.waitForAuditRecord("hq", "build.append", "bob", foreign.Stream)
	}
	require.NotContains(t, f.sendCommand("hq", "audit", "--json", "--action", "build.append"), `"board"`)
}
