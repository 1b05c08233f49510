package kafkaapi

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/server/service"
	"github.com/kolvana/realmlog/internal/transport"
)

// generatedBackend is the leader of a realm of one node. It generates the events of its origins, and stores no append.
type generatedBackend struct {
	service.Backend
	readCount atomic.Int64
	changed   notify.Broadcaster
	list      atomic.Pointer[replay.OriginList]
}

func newGeneratedBackend(originCount int, eventCount api.Cursor) *generatedBackend {
	list := &replay.OriginList{}
	for index := range originCount {
		list.Origins = append(list.Origins, replay.OriginEnd{Realm: fmt.Sprint("site-", index), End: eventCount})
	}
	backend := new(generatedBackend)
	backend.list.Store(list)
	return backend
}

func (b *generatedBackend) addEvent(originIndex int) {
	origins := slices.Clone(b.list.Load().Origins)
	origins[originIndex].End++
	b.list.Store(&replay.OriginList{Origins: origins})
	b.changed.Broadcast()
}

func (b *generatedBackend) ListOrigins(ctx context.Context, request replay.OriginsRequest) (*replay.OriginList, error) {
	err := b.changed.WaitUntil(ctx, func() bool { return b.list.Load() != request.Previous })
	return b.list.Load(), err
}

func (b *generatedBackend) ReadEvents(_ context.Context, request api.ReadEventsRequest) (page api.EventPage, _ error) {
	if request.Backward {
		return api.EventPage{Events: []api.Event{{Cursor: request.After - 1}}}, nil
	}
	b.readCount.Add(1)
	origins := b.list.Load().Origins
	end := origins[slices.IndexFunc(origins, func(origin replay.OriginEnd) bool { return origin.Realm == request.Realm })].End
	for page.Cursor = request.After; page.Cursor < end && len(page.Events) < request.Limit; page.Cursor++ {
		page.Events = append(page.Events, api.Event{
			NewEvent: api.NewEvent{ID: strconv.Itoa(int(page.Cursor)), Type: "Reading", Data: make([]byte, 100)},
			Stream:   request.Realm + "/sensor", Position: api.Position(page.Cursor + 1), Cursor: page.Cursor + 1, Time: time.UnixMilli(1),
		})
	}
	page.End = page.Cursor >= end
	return page, nil
}

func (*generatedBackend) ReadStream(context.Context, api.ReadStreamRequest) (api.StreamPage, error) {
	return api.StreamPage{}, api.Errorf(api.CodeNotFound, "no events")
}

func (*generatedBackend) Append(context.Context, ...api.StreamAppend) ([]api.AppendResult, error) {
	return nil, nil
}

func (*generatedBackend) ListStreams(context.Context, api.ListStreamsRequest) (api.StreamList, error) {
	return api.StreamList{End: true}, nil
}

func (*generatedBackend) ReadRealmID(context.Context) (string, error) { return "realm-id", nil }

func (*generatedBackend) BriefStatus(context.Context) (api.Status, error) {
	return api.Status{Leader: "node-1", Term: 1}, nil
}

func newTestServer(backend service.Backend, login LoginFunc) *Server {
	return NewServer(Config{
		Settings: Settings{AdvertisedAddress: "localhost:9092"}, Realm: "site-0", Node: "node-1",
		Backend: backend, Budget: budget.New(budget.DefaultCapacity), Login: login, Peers: new(transport.Endpoint),
	})
}

// startServer returns a function that connects to server.
func startServer(t *testing.T, server *Server) func() testClient {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), server.config.Budget.WrapListener(listener, 100)) })
	t.Cleanup(serving.Wait)
	return func() testClient {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return testClient{t, conn}
	}
}

type testClient struct {
	t *testing.T
	net.Conn
}

func encodeRequest(request kmsg.Request) []byte {
	return kmsg.NewRequestFormatter(kmsg.FormatterClientID("test")).AppendRequest(nil, request, 7)
}

func (c testClient) sendBytes(frame []byte) {
	_, err := c.Write(frame)
	require.NoError(c.t, err)
}

func (c testClient) receiveFrame() []byte {
	var size [sizeBytes]byte
	_, err := io.ReadFull(c, size[:])
	require.NoError(c.t, err)
	frame := make([]byte, binary.BigEndian.Uint32(size[:]))
	_, err = io.ReadFull(c, frame)
	require.NoError(c.t, err)
	return frame
}

func (c testClient) receiveResponse(request kmsg.Request) kmsg.Response {
	response := request.ResponseKind()
	require.NoError(c.t, response.ReadFrom(c.receiveFrame()[4:]))
	return response
}

func (c testClient) callServer(request kmsg.Request) kmsg.Response {
	c.sendBytes(encodeRequest(request))
	return c.receiveResponse(request)
}

func (c testClient) requireClosed() {
	_, err := c.Read(make([]byte, 1))
	require.Error(c.t, err)
}

func countUsedBytes(memory *budget.Budget) (total int64) {
	for _, usedBytes := range memory.ListUsage() {
		total += usedBytes
	}
	return total
}
