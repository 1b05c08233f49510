package worker_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// delayingStore fails every append, and sends the first to delayed.
type delayingStore struct {
	api.Store
	delayed chan []api.StreamAppend
}

func (s delayingStore) Append(_ context.Context, appends ...api.StreamAppend) ([]api.AppendResult, error) {
	select {
	case s.delayed <- appends:
	default:
	}
	return nil, api.Errorf(api.CodeInternal, "the process was killed")
}

func TestLateRegistrationOfAKilledProcessDoesNotReplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	killed := delayingStore{Store: f.store, delayed: make(chan []api.StreamAppend, 1)}
	require.Error(t, worker.Run(f.ctx, worker.Config{Store: killed, Name: "w", Slots: 1, WorkDirectory: t.TempDir()}))
	f.startWorker("w")
	f.startJob("a", "true")
	f.awaitRun("a")

	_, err := f.store.Append(f.ctx, <-killed.delayed...)
	require.Equal(t, api.CodeWrongExpectedVersion, api.CodeOf(err))
	f.startJob("b", "true")
	require.Equal(t, api.RunSucceeded, f.awaitRun("b").State)
}

// startLostWorker marks a running worker as lost, in one append with an event of the process "successor".
func (f *fixture) startLostWorker(laterType string) (wait func() error) {
	_, wait = f.startWorker("w")
	page, err := f.store.ReadStream(f.ctx, api.ReadStreamRequest{Stream: model.KindWorker.Stream("site", "w"), Wait: true})
	require.NoError(f.t, err)
	process, err := model.Decode[model.WorkerProcess](page.Events[0])
	require.NoError(f.t, err)
	batch := model.NewBatch("site", "lost")
	batch.AddWorkerEvent("w", model.TypeWorkerLost, process)
	batch.AddWorkerEvent("w", laterType, model.WorkerProcess{Nonce: "successor"})
	_, err = f.store.Append(f.ctx, batch.Appends()...)
	require.NoError(f.t, err)
	return wait
}

func TestLostProcessDoesNotReplaceItsSuccessor(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	require.ErrorContains(t, f.startLostWorker(model.TypeWorkerRegistered)(), "another process has registered")
	reader := func(request api.ReadStreamRequest) (api.StreamPage, error) { return f.store.ReadStream(f.ctx, request) }
	registered, _, err := model.ReadLatest[model.WorkerProcess](reader, model.KindWorker.Stream("site", "w"), model.TypeWorkerRegistered)
	require.NoError(t, err)
	require.Equal(t, "successor", registered.Nonce)
}

func TestLostProcessRegistersAgainAfterOtherEvents(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 0)
	f.startLostWorker(model.TypeWorkerResumed)
	f.startJob("a", "true")
	require.Equal(t, api.RunSucceeded, f.awaitRun("a").State)
}
