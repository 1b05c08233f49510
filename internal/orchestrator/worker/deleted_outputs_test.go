package worker_test

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/worker"
)

// deletedPrefixStore has deleted the events up to floor. While isCutOff, it refuses their outputs, with a transient error if isStalled.
type deletedPrefixStore struct {
	api.Store
	floor               api.Position
	formatVersion       format.Version
	isCutOff, isStalled atomic.Bool
}

func (s *deletedPrefixStore) Status(ctx context.Context) (api.Status, error) {
	status, err := s.Store.Status(ctx)
	status.FormatVersion = int(s.formatVersion)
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
	prefix                 *deletedPrefixStore
	copyStream, outputHash string
	stopWorker             func()
}

func newDeletedOutputFixture(t *testing.T, formatVersion format.Version) *deletedOutputFixture {
	t.Parallel()
	f := &deletedOutputFixture{fixture: newFixture(t, 0)}
	f.prefix = &deletedPrefixStore{Store: f.store}
	f.startNewWorker()
	f.startJob("calibration", `head -c 2500000 /dev/urandom > "$REALMLOG_OUTPUT"`)
	content := f.awaitOutput("calibration")
	f.outputHash, f.copyStream = content.SHA256, model.NameCopyStream("site", model.Input{Instance: content.Instance, Output: &content.Output})
	f.stopWorker()
	last, err := f.store.ReadEvents(f.ctx, api.ReadEventsRequest{Realm: "site", Backward: true, Limit: 1})
	require.NoError(t, err)
	f.prefix = &deletedPrefixStore{Store: f.store, floor: last.Events[0].Position, formatVersion: formatVersion}
	f.startNewWorker()
	return f
}

// startNewWorker starts a worker that has no files of an earlier one.
func (f *deletedOutputFixture) startNewWorker() {
	config := worker.Config{Store: f.prefix, Name: "w", Slots: 2, WorkDirectory: f.t.TempDir()}
	cancel, wait := f.startWorkerWithConfig(config)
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

func (f *deletedOutputFixture) countCopyEvents(stream string) int {
	page, err := model.Reader(func(request api.ReadStreamRequest) (api.StreamPage, error) {
		return f.store.ReadStream(f.ctx, request)
	}).ReadPage(api.ReadStreamRequest{Stream: stream, Limit: 1})
	require.NoError(f.t, err)
	return int(page.LastVersion + 1)
}

func TestDeletedOutputThatARunHasReadNeedsNoUplinkOnAnyWorker(t *testing.T) {
	f := newDeletedOutputFixture(t, format.V3)
	f.requireConsumerSuccess("connected")
	f.prefix.isCutOff.Store(true)
	f.stopWorker()
	f.startNewWorker()
	f.requireConsumerSuccess("cut")
	f.prefix.isStalled.Store(true)
	f.requireConsumerSuccess("stalled")
	require.Equal(t, 6, f.countCopyEvents(f.copyStream), "the empty version 0 and one copy")

	f.startJob("local", "true", setInputs("connected"))
	require.Equal(t, api.RunSucceeded, f.awaitRun("local").State)
	copies, err := f.store.ListStreams(f.ctx, api.ListStreamsRequest{Prefix: model.KindCopy.Stream("site", "")})
	require.NoError(t, err)
	require.Len(t, copies.Streams, 1, "an output above the floor is not copied")
}

func TestWrongCopyOfADeletedOutputIsRefusedAndReplaced(t *testing.T) {
	f := newDeletedOutputFixture(t, format.V3)
	f.requireConsumerSuccess("connected")
	batch := model.NewBatch("site", "wrong")
	batch.AddEvent(f.copyStream, api.AnyVersion, api.NewEvent{Type: model.TypeOutputChunk, Data: make([]byte, model.OutputChunkBytes), Binary: true})
	_, err := f.store.Append(f.ctx, batch.Appends()...)
	require.NoError(t, err)
	f.prefix.isCutOff.Store(true)
	f.startConsumer("refused")
	require.Equal(t, model.ReasonInputsDeleted, f.awaitFirstOutcome("refused").Reason)
	f.prefix.isCutOff.Store(false)
	f.requireConsumerSuccess("healed")
	f.prefix.isCutOff.Store(true)
	f.requireConsumerSuccess("cut")
}

func TestRefusedCopyOfADeletedOutputFailsNoRun(t *testing.T) {
	f := newDeletedOutputFixture(t, format.V3)
	f.store.Intercept(func(appends []api.StreamAppend, commit func() ([]api.AppendResult, error)) ([]api.AppendResult, error) {
		if appends[len(appends)-1].Stream == f.copyStream {
			return nil, api.Errorf(api.CodeDiskFull, "injected refusal")
		}
		return commit()
	})
	f.requireConsumerSuccess("connected")
	require.Zero(t, f.countCopyEvents(f.copyStream))
}

func TestDeletedOutputIsNotCopiedBeforeFormatVersion3(t *testing.T) {
	f := newDeletedOutputFixture(t, format.V2)
	f.requireConsumerSuccess("connected")
	require.Zero(t, f.countCopyEvents(f.copyStream))
}
