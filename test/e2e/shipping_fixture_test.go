package e2e

import (
	"context"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event/workload"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// recordingWriter appends sensor events to one realm and records what was acknowledged.
type recordingWriter struct {
	t     testing.TB
	local *harness.Fleet
	realm string
	store api.Store
	// newEvent creates each event.
	newEvent func(random *rand.Rand, sensorIndex int, now time.Time) api.NewEvent

	mutex   sync.Mutex
	digests map[api.Position]uint64
	// appendEnds has the last position of each append.
	appendEnds map[api.Position]bool
}

var eventDigestSeed = maphash.MakeSeed()

func digestEvent(stream string, event *api.NewEvent) uint64 {
	return maphash.Comparable(eventDigestSeed, [3]string{stream, event.ID, string(event.Data)})
}

func newRecordingWriter(t testing.TB, local *harness.Fleet, realm string) *recordingWriter {
	return &recordingWriter{
		t: t, local: local, realm: realm, store: local.NewClient(realm), newEvent: workload.NewSensorEvent,
		digests: map[api.Position]uint64{}, appendEnds: map[api.Position]bool{0: true, 1: true},
	}
}

// appendBatch atomically appends one event to each of streamCount streams, and retries until it is acknowledged.
func (w *recordingWriter) appendBatch(streamCount int) error {
	random := rand.New(rand.NewPCG(rand.Uint64(), 0))
	appends, firstSensor := make([]api.StreamAppend, streamCount), random.IntN(1000)
	for index := range appends {
		appends[index] = api.StreamAppend{
			Stream: w.realm + "/" + workload.FormatSensorName(firstSensor+index), ExpectedVersion: api.AnyVersion,
			Events: []api.NewEvent{w.newEvent(random, firstSensor+index, time.Now())},
		}
	}
	ctx, cancel := context.WithTimeout(w.t.Context(), harness.Timeout)
	defer cancel()
	return fleet.Poll(ctx, func() error {
		results, err := w.store.Append(ctx, appends...)
		if err != nil {
			return err
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		for index, result := range results {
			w.digests[result.Position] = digestEvent(result.Stream, &appends[index].Events[0])
		}
		w.appendEnds[results[len(results)-1].Position] = true
		return nil
	})
}

func (w *recordingWriter) appendEvents(eventCount int) {
	const batchEvents = 100
	var group errgroup.Group
	group.SetLimit(8)
	for ; eventCount > 0; eventCount -= batchEvents {
		count := min(eventCount, batchEvents)
		group.Go(func() error { return w.appendBatch(count) })
	}
	require.NoError(w.t, group.Wait())
}

// startLoad appends until the returned function is called.
func (w *recordingWriter) startLoad() (stopLoad func()) {
	ctx, cancel := context.WithCancel(w.t.Context())
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && notify.Sleep(ctx, 5*time.Millisecond) == nil {
			err = w.appendBatch(7)
		}
		return err
	})
	return func() {
		cancel()
		require.NoError(w.t, group.Wait())
	}
}

// requireMirrored checks that every active node of realm replays exactly the acknowledged events.
func (w *recordingWriter) requireMirrored(realm string) {
	w.t.Helper()
	w.local.WaitForMirror(realm, w.realm)
	for _, node := range w.local.Realm(realm).ListNodes() {
		if !node.IsActive() {
			continue
		}
		w.local.WaitForReady(node.Name)
		position := api.Position(1)
		for event, err := range api.ReplayEvents(w.t.Context(), w.local.NewNodeClient(node.Name), api.ReadEventsRequest{Realm: w.realm, After: 1}) {
			if position++; err != nil || event.Position != position || digestEvent(event.Stream, &event.NewEvent) != w.digests[position] {
				require.Failf(w.t, "wrong replay", "node %s, position %d: %+v, %v", node.Name, position, event, err)
			}
		}
		require.EqualValues(w.t, len(w.digests)+1, position, "node %s", node.Name)
	}
}

// waitForLinkState returns the status of a node's link to remote once its Connected field is connected.
func waitForLinkState(local *harness.Fleet, nodeName, remote string, connected bool) api.LinkStatus {
	return fleet.FindLinkStatus(local.WaitForStatus(nodeName, func(status api.Status) bool {
		return fleet.FindLinkStatus(status, remote).Connected == connected
	}), remote)
}

// newSingleAttemptClient returns a client of one node that never retries.
func newSingleAttemptClient(t testing.TB, local *harness.Fleet, nodeName string) *client.Client {
	store, err := client.New(client.Config{Endpoints: []string{local.Node(nodeName).GRPCAddress}, DisableDiscovery: true, RetryTimeout: -1})
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func newNumberedAppend(stream string, number int) api.StreamAppend {
	return api.StreamAppend{Stream: stream, ExpectedVersion: api.AnyVersion, Events: []api.NewEvent{{ID: fmt.Sprint(number), Type: "Numbered"}}}
}
