package mqttapi

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/server/mqttapi/packet"
	"github.com/kolvana/realmlog/internal/server/service"
)

// memoryBackend is the only node hq-1 of a realm. Its clock advances by 1 ms per append.
type memoryBackend struct {
	service.Backend
	mutex   sync.Mutex
	streams map[string][]api.Event
	now     time.Time
	// appendError fails each append, and the events of deletedStream are deleted.
	appendError   error
	deletedStream string
}

var errDeleted = event.NewDeletedError("hq", 1, errors.New("no working uplink"), false)

func (b *memoryBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Node: "hq-1", Leader: "hq-1", Ready: true, Clock: api.ClockStatus{Time: b.now}}, nil
}

func (b *memoryBackend) Append(_ context.Context, appends ...api.StreamAppend) (results []api.AppendResult, _ error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.appendError != nil {
		return nil, b.appendError
	}
	for _, part := range appends {
		if part.ExpectedVersion != api.AnyVersion && int(part.ExpectedVersion) != len(b.streams[part.Stream])-1 {
			return nil, api.Errorf(api.CodeWrongExpectedVersion, "stream %q has another version", part.Stream)
		}
	}
	b.now = b.now.Add(time.Millisecond)
	for _, part := range appends {
		for _, added := range part.Events {
			stored := api.Event{NewEvent: added, Stream: part.Stream, Version: api.Version(len(b.streams[part.Stream])), Time: b.now}
			b.streams[part.Stream] = append(b.streams[part.Stream], stored)
		}
		results = append(results, api.AppendResult{LastVersion: api.Version(len(b.streams[part.Stream]) - 1)})
	}
	return results, nil
}

func (b *memoryBackend) ReadStream(_ context.Context, request api.ReadStreamRequest) (api.StreamPage, error) {
	events := b.streams[request.Stream]
	switch {
	case request.Stream == b.deletedStream:
		return api.StreamPage{}, errDeleted
	case len(events) == 0:
		return api.StreamPage{}, api.Errorf(api.CodeNotFound, "stream %q has no event", request.Stream)
	case !request.Backward:
		return api.StreamPage{Events: events[:1]}, nil
	}
	return api.StreamPage{Events: events[len(events)-1:]}, nil
}

func (b *memoryBackend) ListStreams(_ context.Context, request api.ListStreamsRequest) (api.StreamList, error) {
	list := api.StreamList{End: true}
	for _, stream := range slices.Sorted(maps.Keys(b.streams)) {
		if strings.HasPrefix(stream, request.Prefix) && stream > request.After {
			list.Streams = append(list.Streams, api.StreamInfo{Stream: stream})
		}
	}
	return list, nil
}

func (b *memoryBackend) ReadLatest(_ context.Context, request api.ReadLatestRequest) (api.LatestPage, error) {
	if b.deletedStream != "" {
		return api.LatestPage{}, errDeleted
	}
	page := api.LatestPage{End: true}
	for stream, events := range b.streams {
		if strings.HasPrefix(stream, request.StreamPrefix) {
			page.Events = append(page.Events, events[len(events)-1])
		}
	}
	return page, nil
}

type sessionFixture struct {
	*server
	t       *testing.T
	backend *memoryBackend
}

func newSessionFixture(t *testing.T) sessionFixture {
	backend := &memoryBackend{streams: map[string][]api.Event{}, now: time.Now().Add(-24 * time.Hour)}
	return sessionFixture{t: t, backend: backend, server: &server{
		Config: Config{Realm: "hq", Backend: backend}, lifetime: t.Context(), warnings: rate.NewLimiter(0, 0),
		connections: map[string]*connection{}, endedSessions: map[string][]string{},
	}}
}

// openConnection opens a clean session of a silent client at nodeName, with a will unless willStream is empty.
func (f sessionFixture) openConnection(nodeName, clientID, willStream string) (*connection, error) {
	conn, peer := net.Pipe()
	f.t.Cleanup(func() { _ = peer.Close() })
	c := newConnection(f.server, conn)
	connect := &packet.Connect{Version: packet.V311, ClientID: clientID, CleanStart: true}
	c.configure(f.grantSessionStreams(f.t.Context()), connect, time.Now())
	c.session.nodeName = nodeName
	if willStream != "" {
		c.session.will = &recordedWill{Node: nodeName, BootID: f.bootID, Stream: willStream, Type: defaultEventType}
	}
	_, err := c.session.open(c.appendContext, connect, c.checkTakeover)
	return c, err
}

func (f sessionFixture) requireConnection(nodeName, clientID, willStream string) *connection {
	c, err := f.openConnection(nodeName, clientID, willStream)
	require.NoError(f.t, err)
	return c
}

// runCollector collects once, as after the start of the node or with hasScanned later.
func (f sessionFixture) runCollector(hasScanned bool) {
	collector := willCollector{server: f.server, presentAt: map[string]time.Time{}}
	if hasScanned {
		collector.presentAt["hq-1"] = time.Now().Add(time.Hour)
		collector.scannedNodes = []string{"hq-1"}
	}
	require.NoError(f.t, collector.collect(f.grantSessionStreams(f.t.Context())))
}

func TestExpiryUsesTheRealmClock(t *testing.T) {
	f := newSessionFixture(t)
	c := f.requireConnection("hq-1", "valve", "")
	delivered := &subscription{selection: selection{realm: "hq", nameFilter: "commands"}}
	metadata := encodeJSON(messageMetadata{ExpirySeconds: new(uint32(3600))})
	for age, isDelivered := range map[time.Duration]bool{0: true, 2 * time.Hour: false} {
		stored := &api.Event{NewEvent: api.NewEvent{Metadata: metadata}, Stream: "hq/commands", Cursor: 1, Time: f.backend.now.Add(-age)}
		delivered.progress = subscriptionProgress{}
		packets, err := c.appendDelivery(t.Context(), nil, delivered, stored)
		require.NoError(t, err)
		require.Equal(t, isDelivered, len(packets) > 0, age)
	}
}

func TestConnectWaitsForItsPredecessorAtAnotherNode(t *testing.T) {
	f := newSessionFixture(t)
	require.Empty(t, f.requireConnection("hq-1", "gateway", "").awaitedConnectionID)
	previous := f.requireConnection("hq-1", "gateway", "")
	require.Empty(t, previous.awaitedConnectionID)
	start := time.Now()
	f.requireConnection("hq-2", "gateway", "")
	require.GreaterOrEqual(t, time.Since(start), remoteTakeoverDelay)
	require.ErrorIs(t, previous.session.appendFenced(t.Context(), nil), errTakenOver)
}

func TestConnectThatHasWaitedReplacesNoLaterConnection(t *testing.T) {
	c := newSessionFixture(t).requireConnection("hq-2", "gateway", "")
	c.session.connectTime, c.awaitedConnectionID = time.Now().Add(-2*time.Millisecond), "earlier"
	require.ErrorIs(t, c.checkTakeover(&sessionRecord{ConnectionID: "later", ConnectTime: c.session.connectTime.Add(time.Millisecond)}), errAbandoned)
}

func TestFullNodeAcceptsSubscribersThatAppendNothing(t *testing.T) {
	f := newSessionFixture(t)
	f.requireConnection("hq-1", "returning", "")
	for _, clientID := range []string{"new", "returning"} {
		f.backend.appendError = api.Errorf(api.CodeDiskFull, "the disk is full")
		c := f.requireConnection("hq-1", clientID, "")
		require.NoError(t, c.saveSession(nil))
		f.backend.appendError = nil
		require.ErrorIs(t, c.session.appendFenced(t.Context(), nil), errReadOnly)
	}
}

func TestWillThatWasWithdrawnDuringAnOutageIsNotStored(t *testing.T) {
	for _, hasScanned := range []bool{false, true} {
		f := newSessionFixture(t)
		disconnected, failed := f.requireConnection("hq-1", "disconnected", "hq/disconnected"), f.requireConnection("hq-1", "failed", "hq/failed")
		failed.will = new(packet.Publish)
		f.backend.appendError = errors.New("no majority")
		for _, c := range []*connection{disconnected, failed} {
			unregister := f.registerConnection(c)
			c.withdrawWill()
			unregister()
		}
		f.backend.appendError = nil
		f.runCollector(hasScanned)
		f.runCollector(false)
		require.Empty(t, f.backend.streams["hq/disconnected"])
		require.Len(t, f.backend.streams["hq/failed"], 1)
	}
}

func TestDeviceThatReturnsWithAnotherClientIDHasNoWillStored(t *testing.T) {
	f := newSessionFixture(t)
	f.requireConnection("hq-1", "", "hq/failed")
	f.registerConnection(f.requireConnection("hq-1", "", "hq/failed"))
	f.backend.now = f.backend.now.Add(time.Hour)
	for _, stream := range []string{"hq/returned", "hq/shared", "hq/shared"} {
		f.requireConnection("hq-1", "", stream)
	}
	for _, stream := range []string{"hq/returned", "hq/shared"} {
		f.registerConnection(f.requireConnection("hq-1", "", stream))
	}
	f.runCollector(false)
	require.Empty(t, f.backend.streams["hq/returned"])
	require.Len(t, f.backend.streams["hq/shared"], 1, "only one of two devices has returned")
	require.Len(t, f.backend.streams["hq/failed"], 1, "the other connection with this will precedes the failure")
}

func TestReturnedDeviceHasNoWillStoredAfterAnOutageOrADisconnect(t *testing.T) {
	for _, hasScanned := range []bool{false, true} {
		f := newSessionFixture(t)
		for _, stream := range []string{"hq/connected", "hq/disconnected", "hq/failed"} {
			f.registerConnection(f.requireConnection("hq-1", "", stream))()
		}
		f.registerConnection(f.requireConnection("hq-1", "", "hq/connected"))
		f.requireConnection("hq-1", "", "hq/disconnected").withdrawWill()
		f.runCollector(hasScanned)
		assert.Empty(t, f.backend.streams["hq/connected"], "hasScanned %v", hasScanned)
		assert.Empty(t, f.backend.streams["hq/disconnected"], "hasScanned %v", hasScanned)
		assert.Len(t, f.backend.streams["hq/failed"], 1, "hasScanned %v", hasScanned)
	}
}

func TestDeviceThatReturnsAfterTwoFailuresHasNoWillStored(t *testing.T) {
	f := newSessionFixture(t)
	for _, f.bootID = range []string{"first", "second"} {
		f.requireConnection("hq-1", "", "hq/returned")
		f.requireConnection("hq-1", "", "hq/failed")
	}
	f.bootID = "third"
	f.registerConnection(f.requireConnection("hq-1", "", "hq/returned"))
	f.runCollector(false)
	require.Empty(t, f.backend.streams["hq/returned"])
	require.Len(t, f.backend.streams["hq/failed"], 1)
}

func TestDeletedRecordDoesNotStopTheWillsOfOtherSessions(t *testing.T) {
	f := newSessionFixture(t)
	f.requireConnection("hq-1", "valve", "hq/valve")
	f.backend.deletedStream = f.requireConnection("hq-1", "retired", "").session.stream
	f.runCollector(false)
	require.Len(t, f.backend.streams["hq/valve"], 1)
}
