package orchestrator

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/buildtest"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

// stalledArchiveStore takes 10 s for each read of a realm "site-N" while isStalled is true, whatever the caller's deadline.
type stalledArchiveStore struct {
	api.Store
	isStalled atomic.Bool
}

func (s *stalledArchiveStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if strings.HasPrefix(request.Stream, "site-") && s.isStalled.Load() {
		time.Sleep(10 * time.Second)
		return api.StreamPage{}, api.Errorf(api.CodeUnavailable, "the archive does not answer")
	}
	return s.Store.ReadStream(ctx, request)
}

// restartWithRemoteMirrors makes the node use store, and take every mirror for one that a peer stores.
func (r *testRealm) restartWithRemoteMirrors(store api.Store) {
	r.settings.Store, r.settings.ReadView = store, r.readRemoteView
	r.restartNode()
}

func TestStalledReadsOfMirrorsDelayNoOtherBuild(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store := &stalledArchiveStore{Store: site.store}
		stalled, healthy := startRealm(t, "site-0"), startRealm(t, "warehouse")
		linkRealms(site, stalled)
		linkRealms(site, healthy)
		for index := range 100 {
			origin := buildtest.NewStore(t, fmt.Sprint("site-", index+1), time.Now)
			site.store.AddMirror(origin.Realm, true)
			site.store.UpdateMirror(t, origin)
		}
		site.applyJobs(newJob("a/{n}"))
		site.startWorker("w", 2)
		advanceTime(time.Second)
		store.isStalled.Store(true)
		site.restartWithRemoteMirrors(store)
		stalledID := stalled.createWant("site/a/stalled")
		for index := range 40 {
			start := time.Now()
			site.build(fmt.Sprint("site/a/local", index))
			require.Less(t, time.Since(start), 1010*time.Millisecond, "the job takes a second")
			start = time.Now()
			healthy.build(fmt.Sprint("site/a/remote", index))
			require.Less(t, time.Since(start), 2*time.Second)
			store.isStalled.Store(index%20 != 19 || index == 39)
		}
		store.isStalled.Store(false)
		stalled.awaitWant(stalledID, api.WantSatisfied)
	})
}

// slowMirrorStore answers each read of another realm after delay, and counts those reads.
type slowMirrorStore struct {
	*buildtest.Store
	delay     time.Duration
	readCount atomic.Int64
}

func (s *slowMirrorStore) ReadStream(ctx context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	if partition.Realm(request.Stream) != s.Realm {
		s.readCount.Add(1)
		defer time.Sleep(s.delay)
	}
	return s.Store.ReadStream(ctx, request)
}

func (s *slowMirrorStore) ReadEvents(ctx context.Context, request api.ReadEventsRequest) (api.EventPage, error) {
	if request.Realm != s.Realm {
		s.readCount.Add(1)
		defer time.Sleep(s.delay)
	}
	return s.Store.ReadEvents(ctx, request)
}

func TestSchedulerReadsOnlyTheOriginsWhoseBuildStreamsHaveChanged(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		store := &slowMirrorStore{Store: hq.store}
		hq.restartWithRemoteMirrors(store)
		linkRealms(hq, site)
		origins := make([]*buildtest.Store, 1000)
		appendEvent := func(origin *buildtest.Store, stream, eventType string, data any) {
			batch := model.NewBatch(origin.Realm, model.GenerateNonce())
			batch.Add(stream, api.AnyVersion, eventType, data)
			_, err := origin.Append(t.Context(), batch.Appends()...)
			require.NoError(t, err)
			hq.store.UpdateMirror(t, origin)
		}
		for index := range origins {
			origin := buildtest.NewStore(t, fmt.Sprint("shop-", index), time.Now)
			origins[index] = origin
			hq.store.AddMirror(origin.Realm, true)
			built := model.PartitionRecord{RunID: model.NewRunID(origin.Realm, "1"), Job: "sales"}
			appendEvent(origin, model.PartitionStream(origin.Realm+"/sales"), model.TypePartitionBuilt, built)
		}
		hq.applyJobs(newJob("total", "@shop-*/sales"), newJob("a/{n}"))
		hq.startWorker("w", 1)
		advanceTime(time.Second)
		hq.build("hq/total")
		countReads := func(act func()) int {
			advanceTime(time.Second)
			previous := store.readCount.Load()
			act()
			advanceTime(10 * time.Second)
			return int(store.readCount.Load() - previous)
		}

		// Each poll reads one origin in turn, whatever their count.
		idleCount := countReads(func() {})
		t.Logf("%d reads of mirrors in 10 s", idleCount)
		require.Less(t, idleCount, 400)
		require.Less(t, countReads(func() {
			for _, origin := range origins {
				appendEvent(origin, origin.Realm+"/sensor/1", "Reading", model.Empty{})
				appendEvent(origin, model.KindRun.Stream(origin.Realm, "live"), model.TypeRunHeartbeat, model.Empty{})
			}
		}), idleCount+20)
		require.Less(t, countReads(func() {
			start := time.Now()
			site.build("hq/a/remote")
			require.Less(t, time.Since(start), 2*time.Second)
		}), idleCount+100)
	})
}

// runWithSlowMirror lets hq read site in the background for longer than the interval at which site changes its build streams.
func runWithSlowMirror(t *testing.T, test func(t *testing.T, hq, site *testRealm)) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		hq := startRealm(t, "hq")
		hq.restartWithRemoteMirrors(&slowMirrorStore{Store: hq.store, delay: time.Second})
		linkRealmsWithContact(hq, site)
		hq.applyJobs(newJob("a/{n}"), newJob("report/{n}", "@site/rollup"))
		site.applyJobs(newJob("rollup"), newJob("noise/{n}"))
		hq.startWorker("w", 4)
		site.startWorker("w", 4)
		site.setJobDuration(100 * time.Millisecond)
		call(t, site.CreateBackfill, api.CreateBackfillRequest{ID: "noise", Partition: "site/noise/{1..100000}", MaxActive: 1})
		test(t, hq, site)
		call(t, site.CancelBackfill, api.CancelRequest{ID: "noise"})
		advanceTime(time.Minute)
	})
}

func TestSlowReadsOfAnOriginThatKeepsChangingStarveNoStep(t *testing.T) {
	runWithSlowMirror(t, func(t *testing.T, hq, site *testRealm) {
		start := time.Now()
		site.build("hq/a/1")
		hq.build("hq/report/1")
		require.Less(t, time.Since(start), 3*time.Minute)
	})
}

func TestWantReflectsTheMirrorAtItsCreationAlthoughEarlierReadsAreKept(t *testing.T) {
	for delay := time.Duration(0); delay < 8*time.Second; delay += 900 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			runWithSlowMirror(t, func(t *testing.T, hq, site *testRealm) {
				tainted := site.build("site/rollup")
				hq.build("hq/report/1")
				hq.createWant("hq/report/2")
				advanceTime(delay)
				call(t, site.CreateTaint, api.CreateTaintRequest{Partition: "site/rollup"})
				advanceTime(250 * time.Millisecond)
				run := call(t, hq.GetRun, api.GetRequest{ID: hq.build("hq/report/1").RunID})
				require.NotEqual(t, tainted.RunID, run.Inputs[0].RunID)
			})
		})
	}
}

func TestReadUpToAPositionEqualsTheReadAtThatPosition(t *testing.T) {
	const stream = "site/a"
	store := buildtest.NewStore(t, "site", time.Now)
	type answer struct {
		page api.StreamPage
		code api.Code
	}
	var requests []api.ReadStreamRequest
	for _, from := range []*api.Version{nil, new(api.Version(0)), new(api.Version(3)), new(api.Version(30))} {
		for _, limit := range []int{1, 2, 100} {
			request := api.ReadStreamRequest{Stream: stream, From: from, Limit: limit, Stale: true}
			requests = append(requests, request)
			request.Backward = true
			requests = append(requests, request)
		}
	}
	newAnswer := func(page api.StreamPage, err error) answer {
		if err != nil {
			return answer{code: api.CodeOf(err)}
		}
		page.Events = append([]api.Event{}, page.Events...)
		return answer{page: page}
	}
	expected := map[api.Position][]answer{}
	for index := range 13 {
		position := store.View().Position()
		for _, request := range requests {
			expected[position] = append(expected[position], newAnswer(store.ReadStream(t.Context(), request)))
		}
		events := []api.NewEvent{{ID: fmt.Sprint(index), Type: "Reading", Data: []byte("{}"), Seal: index == 12}}
		_, err := store.Append(t.Context(), api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: events})
		require.NoError(t, err)
	}
	for position, answers := range expected {
		for index, request := range requests {
			require.Equal(t, answers[index], newAnswer(readStreamUpTo(t.Context(), store, request, position)), "%+v at %d", request, position)
		}
	}
}

func TestWantIsAcknowledgedWhileReadsOfItsInputStall(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T, site *testRealm) {
		store, stalled := &stalledArchiveStore{Store: site.store}, startRealm(t, "site-0")
		linkRealms(site, stalled)
		stalled.applyJobs(newJob("a"))
		stalled.startWorker("w", 1)
		site.applyJobs(newJob("report", "@site-0/a"))
		site.startWorker("w", 1)
		advanceTime(time.Second)
		store.isStalled.Store(true)
		site.restartWithRemoteMirrors(store)
		request := api.CreateWantRequest{ID: "report", Partition: "site/report"}
		for range 2 {
			start := time.Now()
			require.Equal(t, api.WantPending, call(t, site.CreateWant, request).State)
			require.Less(t, time.Since(start), 5*time.Second)
		}
		store.isStalled.Store(false)
		site.awaitWant(request.ID, api.WantSatisfied)
		advanceTime(10 * time.Second)
		require.Equal(t, api.WantSatisfied, call(t, site.CreateWant, request).State)
	})
}
