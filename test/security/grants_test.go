package security_test

import (
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/harness"
)

func (f fixture) replayStreamNames(store api.Store, request api.ReadEventsRequest) (names []string) {
	for event, err := range api.ReplayEvents(f.t.Context(), store, request) {
		require.NoError(f.t, err)
		names = append(names, event.Stream)
	}
	return names
}

func (f fixture) listStreamNames(store api.Store, limit int) (names []string) {
	for request := (api.ListStreamsRequest{Limit: limit}); ; request.After = names[len(names)-1] {
		list, err := store.ListStreams(f.t.Context(), request)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(list.Streams), limit)
		for _, info := range list.Streams {
			names = append(names, info.Stream)
		}
		if list.End {
			return names
		}
		require.NotEmpty(f.t, list.Streams)
	}
}

func TestReadsAreLimitedToGrantedPrefixes(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}}), t.Context()
	readable := []string{"hq/open/a", "hq/open/b", "site-01/ä/a", "site-01/ö/a"}
	for _, stream := range slices.Concat([]string{"hq/private", "site-01/private"}, readable, []string{"site-01/ü"}) {
		require.NoError(t, f.appendEvent(f.NewClient("site-01"), stream))
	}
	f.WaitForMirror("hq", "site-01")
	credentials := f.addUser("reader", "read:site-01/ö/", "read:site-01/ä/", "read:hq/open/", "read:hq/open/a", "read:absent/", "append:hq/private")
	reader := f.connectClient(credentials, "hq")

	for _, request := range []api.ReadEventsRequest{{}, {Limit: 1}, {Limit: 1, Backward: true}, {Filter: api.Filter{Types: []string{"Reading"}}}} {
		require.ElementsMatch(t, readable, f.replayStreamNames(reader, request), "%+v", request)
	}
	require.Equal(t, readable[2:], f.replayStreamNames(reader, api.ReadEventsRequest{Realm: "site-01"}))
	require.Equal(t, readable[:2], f.replayStreamNames(reader, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/"}}))
	require.Empty(t, f.replayStreamNames(reader, api.ReadEventsRequest{Realm: "site-01", Filter: api.Filter{StreamPrefix: "hq/open/"}}))
	for _, limit := range []int{1, 2, 3, 100} {
		require.Equal(t, readable, f.listStreamNames(reader, limit))
	}
	requireDenied(t,
		extractError(reader.ReadStream(ctx, api.ReadStreamRequest{Stream: "hq/private"})),
		extractError(reader.ReadStream(ctx, api.ReadStreamRequest{Stream: "hq/never-written"})),
		extractError(reader.ReadEvents(ctx, api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "site-01/p"}})),
		extractError(reader.ListStreams(ctx, api.ListStreamsRequest{Prefix: "hq/p"})),
		extractError(client.OpenConsumer(ctx, reader, "other", api.ReadEventsRequest{})),
		f.callHTTP(credentials, "hq", "GET /v1/streams/site-01/private", nil),
		f.callHTTP(credentials, "hq", "GET /v1/events?stream_prefix=hq/private", nil),
	)
	for event, err := range api.SubscribeEvents(ctx, reader, api.ReadEventsRequest{}) {
		require.NoError(t, err)
		if event.Stream == "hq/open/live" {
			break
		}
		require.Contains(t, readable, event.Stream)
		require.NoError(t, extractError(f.NewClient("hq").Append(ctx, newAppend("hq/private", "Reading"), newAppend("hq/open/live", "Reading"))))
	}
}

func TestAppendsAreLimitedToGrantedPrefixes(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}}), t.Context()
	credentials := f.addUser("writer", "append:site-01/open/", "append:hq/open/", "read:site-01/read-only")
	writer := f.connectClient(credentials, "site-01")
	body := map[string]any{"expected_version": "any", "events": []any{map[string]any{"id": "1", "type": "Reading", "data": 1}}}
	for _, realm := range []string{"site-01", "hq"} {
		require.NoError(t, f.appendEvent(writer, realm+"/open/a"))
		require.NoError(t, f.callHTTP(credentials, "site-01", "POST /v1/streams/"+realm+"/open/a", body))
		allowed := newAppend(realm+"/open/a", "Reading")
		requireDenied(t,
			f.appendEvent(writer, realm+"/read-only"),
			f.callHTTP(credentials, "site-01", "POST /v1/streams/"+realm+"/private", body),
			extractError(writer.Append(ctx, allowed, newAppend(realm+"/private", "Reading"))),
			extractError(writer.Append(ctx, allowed, api.StreamAppend{Stream: realm + "/open/b", ExpectedVersion: api.AnyVersion})),
		)
		allowed.ExpectedVersion = api.NoStream
		conflict := api.AsError(extractError(writer.Append(ctx, allowed)), api.CodeInternal)
		require.Equal(t, api.CodeWrongExpectedVersion, conflict.Code)
		require.Nil(t, conflict.CurrentVersion)
		require.Len(t, f.replayStreamNames(f.NewClient(realm), api.ReadEventsRequest{Realm: realm, Filter: api.Filter{Types: []string{"Reading"}}}), 2)
	}
}

func TestOnlyAdminsDefineJobsAndScheduleRuns(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{}), t.Context()
	application := f.connectClient(f.addUser("application", "read", "append"), "hq")
	worker := f.connectClient(f.addUser("board", "worker"), "hq")
	for kind, eventType := range map[string]string{"run": "RunSucceeded", "partition": "PartitionBuilt", "log": "LogChunk", "worker": "WorkerStopped"} {
		requireDenied(t, extractError(application.Append(ctx, newAppend("hq/build/"+kind+"/a", eventType))))
		if kind != "worker" {
			requireDenied(t, extractError(worker.Append(ctx, newAppend("hq/build/"+kind+"/a", eventType))))
		}
	}
	require.NoError(t, extractError(worker.Append(ctx, newAppend("hq/build/worker/a", "WorkerStopped"))))
	newerFormat := newAppend("hq/build/worker/a", "WorkerStopped")
	newerFormat.Events[0].Metadata = []byte(`{"build_format": 1000}`)
	requireDenied(t, f.appendEvent(worker, "hq/sensor"), extractError(worker.Append(ctx, newerFormat)))
	for _, store := range []*client.Client{application, worker} {
		for kind, eventType := range map[string]string{
			"job": "JobDefined", "run": "RunScheduled", "queue": "AssignmentCreated", "want": "WantCreated", "outbox": "MessageSent", "scheduler": "EpochStarted",
		} {
			requireDenied(t, extractError(store.Append(ctx, newAppend("hq/build/"+kind+"/a", eventType))))
		}
		requireDenied(t,
			extractError(store.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: []api.Job{{Name: "a", Partition: "a", Command: []string{"true"}}}})),
			extractError(store.DeleteJob(ctx, api.JobRequest{Name: "a"})),
			extractError(store.RebuildJob(ctx, api.JobRequest{Name: "a"})),
			extractError(store.CancelRun(ctx, api.CancelRequest{ID: "hq.a"})),
			extractError(store.CreateTaint(ctx, api.CreateTaintRequest{Partition: "hq/a"})),
			extractError(store.DrainWorker(ctx, api.DrainWorkerRequest{Name: "a"})),
		)
	}
}

func TestMaintenanceNeedsAdminWithoutPrefix(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{}), t.Context()
	credentials := f.addUser("limited", "read", "append", "worker", "admin:hq/")
	limited := f.connectClient(credentials, "hq")
	requireDenied(t,
		limited.Init(ctx), limited.Adopt(ctx), limited.AddMember(ctx, f.Node("hq-1").Member()), limited.RemoveMember(ctx, "hq-1"),
		limited.Backup(ctx, api.BackupRequest{}, io.Discard),
		extractError(limited.Verify(ctx)),
		extractError(limited.CheckRestoreTarget(ctx)),
		extractError(limited.Restore(ctx, api.RestoreRequest{}, strings.NewReader("backup"))),
		extractError(limited.FenceMirror(ctx, api.FenceRequest{Realm: "site-01"})),
		extractError(limited.RepairArchive(ctx, api.RepairArchiveRequest{})),
		extractError(limited.Promote(ctx, api.PromoteRequest{})),
		extractError(limited.Recover(ctx, api.RecoverRequest{})),
		extractError(limited.RetireRealm(ctx, api.RetireRequest{Realm: "site-01"})),
		extractError(limited.ResolveFork(ctx, api.ResolveForkRequest{Realm: "site-01"})),
		f.callHTTP(credentials, "hq", "GET /v1/backup", nil),
		f.callHTTP(credentials, "hq", "GET /debug/pprof/heap", nil),
	)
	require.NoError(t, f.NewClient("hq").Backup(ctx, api.BackupRequest{}, io.Discard))
}

func TestEveryBuildMethodNeedsAGrant(t *testing.T) {
	f := startFleet(t, harness.Options{})
	builds := reflect.ValueOf(f.connectClient(f.addUser("sensor", "admin:hq/sensor/"), "hq"))
	for method := range reflect.TypeFor[api.Builds]().Methods() {
		results := builds.MethodByName(method.Name).Call([]reflect.Value{reflect.ValueOf(t.Context()), reflect.Zero(method.Type.In(1))})
		err, _ := results[1].Interface().(error)
		require.Equal(t, api.CodePermissionDenied, api.CodeOf(err), method.Name)
	}
}

func TestBuildsOfUnreadableRealmAreHidden(t *testing.T) {
	f, ctx := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1}}), t.Context()
	f.applyJob("hq", "true")
	planner := f.connectClient(f.addUser("planner", "read:hq/build/", "append:hq/build/want/"), "hq")
	f.waitForCode("", func() error {
		return extractError(f.NewClient("hq").CreateWant(ctx, api.CreateWantRequest{ID: "remote", Partition: "site-01/hq/1"}))
	})
	require.NoError(t, extractError(planner.CreateWant(ctx, api.CreateWantRequest{ID: "local", Partition: "hq/hq/1"})))
	require.NoError(t, extractError(planner.CancelWant(ctx, api.CancelRequest{ID: "local"})))
	list, err := planner.ListWants(ctx, api.BuildListRequest{})
	require.NoError(t, err)
	require.Len(t, list.Wants, 1)
	requireDenied(t,
		extractError(planner.GetWant(ctx, api.GetRequest{ID: "remote"})),
		extractError(planner.ExplainWant(ctx, api.GetRequest{ID: "remote"})),
		extractError(planner.CancelWant(ctx, api.CancelRequest{ID: "remote"})),
		extractError(planner.CreateWant(ctx, api.CreateWantRequest{Partition: "site-01/hq/2"})),
		extractError(planner.GetRunLogs(ctx, api.RunLogsRequest{ID: "site-01.a"})),
		extractError(planner.GetOutput(ctx, api.PartitionRequest{Partition: "site-01/hq/1"})),
		extractError(planner.ListRuns(ctx, api.BuildListRequest{Realm: api.AllRealms})),
	)
}

func TestConsumerResumesWithinGrantedPrefixes(t *testing.T) {
	f := startFleet(t, harness.Options{})
	store := f.connectClient(f.addUser("warehouse", "read:hq/open/", "read:hq/consumer/warehouse", "append:hq/consumer/warehouse"), "hq")
	for _, stream := range []string{"hq/open/a", "hq/open/b"} {
		require.NoError(t, extractError(f.NewClient("hq").Append(t.Context(), newAppend("hq/private", "Reading"), newAppend(stream, "Reading"))))
		consumer, err := client.OpenConsumer(t.Context(), store, "warehouse", api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/open/"}})
		require.NoError(t, err)
		var delivered []string
		for page, err := range consumer.ReadPages(t.Context()) {
			require.NoError(t, err)
			for _, event := range page.Events {
				delivered = append(delivered, event.Stream)
				consumer.Acknowledge(event)
			}
		}
		require.NoError(t, consumer.Close())
		require.Equal(t, []string{stream}, delivered)
	}
}
