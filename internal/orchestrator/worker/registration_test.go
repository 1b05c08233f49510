package worker_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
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
