package worker_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// deletedPrefixStore has deleted the events up to floor. While isCutOff, it refuses their outputs, with a transient error if isStalled.
type deletedPrefixStore struct {
	api.Store
	floor               api.Position
	isCutOff, isStalled atomic.Bool
}

func (s *deletedPrefixStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.Storage.Logs = []api.StoredLog{{Name: "site", FirstLocalPosition: s.floor + 1}, {Name: "hq", FirstLocalPosition: 1 << 40}}
	return status, err
}

func (s *deletedPrefixStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	kind, _ := model.SplitStream(request.Stream)
	page, err := s.Store.ReadStream(ctx, request)
	if kind == model.KindOutput && s.isCutOff.Load() && len(page.Events) > 0 && page.Events[0].Position <= s.floor {
		return api.StreamPage{}, event.NewDeletedError("site", s.floor, io.EOF, s.isStalled.Load())
	}
	return page, err
}

// deletedOutputFixture has built site/calibration, whose output of several chunks is in the deleted prefix.
type deletedOutputFixture struct {
	*fixture
	prefix                     *deletedPrefixStore
	cacheDirectory, outputHash string
	stopWorker                 func()
}

func newDeletedOutputFixture(t *testing.T) *deletedOutputFixture {
	t.Parallel()
	f := &deletedOutputFixture{fixture: newFixture(t, 0)}
	f.prefix, f.cacheDirectory = &deletedPrefixStore{Store: f.store}, filepath.Join(f.directory, "realmlog-output-cache")
	f.startCachingWorker()
	f.startJob("calibration", `head -c 2500000 /dev/urandom > "$REALMLOG_OUTPUT"`)
	f.outputHash = f.awaitOutput("calibration").SHA256
	f.stopWorker()
	last, err := f.store.ReadEvents(f.ctx, api.ReadEventsRequest{Realm: "site", Backward: true, Limit: 1})
	require.NoError(t, err)
	f.prefix = &deletedPrefixStore{Store: f.store, floor: last.Events[0].Position}
	f.startCachingWorker()
	return f
}

func (f *deletedOutputFixture) startCachingWorker() {
	config := worker.Config{Store: f.prefix, Name: "w", Slots: 2, WorkDirectory: filepath.Join(f.directory, "work"), StateDirectory: f.directory}
	cancel, wait := f.startTask(func(ctx context.Context) error { return worker.Run(ctx, config) })
	f.stopWorker = func() {
		cancel()
		require.NoError(f.t, wait())
	}
}

// startConsumer starts a job that publishes the hash of its input file, and then overwrites that file.
func (f *deletedOutputFixture) startConsumer(name string) {
	f.startJob(name, `cd "$REALMLOG_INPUT_DIR/site"; sha256sum < calibration > "$REALMLOG_OUTPUT"; echo changed > calibration`, setInputs("calibration"))
}

// awaitFirstOutcome returns the first run of the job name once that has ended.
func (f *deletedOutputFixture) awaitFirstOutcome(name string) api.Run {
	for stored, err := range api.SubscribeEvents(f.ctx, f.store, api.ReadEventsRequest{Realm: "site", Filter: api.Filter{StreamPrefix: model.KindRun.Stream("site", "")}}) {
		require.NoError(f.t, err)
		if _, id := model.SplitStream(stored.Stream); stored.Seal {
			run, err := f.GetRun(f.ctx, api.GetRequest{ID: id})
			require.NoError(f.t, err)
			if run.Partition == "site/"+name {
				return run
			}
		}
	}
	return api.Run{}
}

func (f *deletedOutputFixture) requireConsumerSuccess(name string) {
	f.startConsumer(name)
	run := f.awaitFirstOutcome(name)
	require.Equal(f.t, api.RunSucceeded, run.State, run.Message)
	require.Contains(f.t, string(f.awaitOutput(name).Data), f.outputHash)
}

func TestDeletedOutputThatAWorkerHasReadNeedsNoUplink(t *testing.T) {
	f := newDeletedOutputFixture(t)
	f.requireConsumerSuccess("connected")
	f.prefix.isCutOff.Store(true)
	f.requireConsumerSuccess("cut")
	f.stopWorker()
	f.startCachingWorker()
	f.requireConsumerSuccess("restarted")
	f.prefix.isStalled.Store(true)
	f.requireConsumerSuccess("stalled")
}

func TestDamagedCopyOfADeletedOutputIsRefusedAndReplaced(t *testing.T) {
	f := newDeletedOutputFixture(t)
	f.requireConsumerSuccess("connected")
	require.NoError(t, os.WriteFile(filepath.Join(f.cacheDirectory, f.outputHash), make([]byte, 2500000), 0o600))
	f.prefix.isCutOff.Store(true)
	f.startConsumer("refused")
	require.Equal(t, model.ReasonInputsDeleted, f.awaitFirstOutcome("refused").Reason)
	f.prefix.isCutOff.Store(false)
	f.requireConsumerSuccess("healed")
	f.prefix.isCutOff.Store(true)
	f.requireConsumerSuccess("cut")
}

func TestUnusableOutputCacheFailsNoRun(t *testing.T) {
	f := newDeletedOutputFixture(t)
	require.NoError(t, os.WriteFile(f.cacheDirectory, nil, 0o600))
	f.requireConsumerSuccess("connected")
}

func TestOutputCacheOmitsLocalOutputsAndEvictsTheLeastRecentlyUsed(t *testing.T) {
	f := newDeletedOutputFixture(t)
	require.NoError(t, os.Mkdir(f.cacheDirectory, 0o700))
	unusedPath := filepath.Join(f.cacheDirectory, strings.Repeat("0", 64))
	require.NoError(t, os.WriteFile(unusedPath, nil, 0o600))
	require.NoError(t, os.Truncate(unusedPath, 127<<20))
	require.NoError(t, os.Chtimes(unusedPath, time.Time{}, time.Now().Add(-time.Hour)))
	f.requireConsumerSuccess("connected")
	f.startJob("local", "true", setInputs("connected"))
	require.Equal(t, api.RunSucceeded, f.awaitRun("local").State)
	entries, err := os.ReadDir(f.cacheDirectory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, f.outputHash, entries[0].Name())
}
