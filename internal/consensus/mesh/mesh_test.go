package mesh

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/transport"
)

// pipeNetwork connects a Mesh to itself through net.Pipe.
type pipeNetwork struct {
	handler transport.Handler
	// refuses fails every dial, and blackholes makes the next connection discard its bytes.
	refuses, blackholes atomic.Bool
	// skipsHandler leaves the next accepted connection to the test.
	skipsHandler atomic.Bool
	lastConn     atomic.Pointer[transport.Conn]
}

func (n *pipeNetwork) Handle(_ transport.Channel, handler transport.Handler) { n.handler = handler }

func (n *pipeNetwork) Dial(_ context.Context, _ string, expected transport.Identity, _ transport.Channel) (*transport.Conn, error) {
	if n.refuses.Load() {
		return nil, syscall.ECONNREFUSED
	}
	client, server := net.Pipe()
	accepted := &transport.Conn{Conn: server, Remote: expected}
	n.lastConn.Store(accepted)
	if n.blackholes.Swap(false) {
		go func() { _, _ = io.Copy(io.Discard, server) }()
	} else if !n.skipsHandler.Swap(false) {
		go n.handler(context.Background(), accepted)
	}
	return &transport.Conn{Conn: client}, nil
}

type testMesh struct {
	*Mesh
	network  pipeNetwork
	messages chan wire.Message
	refusals chan string
}

func startMesh(t *testing.T) *testMesh {
	m := &testMesh{messages: make(chan wire.Message, 100), refusals: make(chan string, 100)}
	m.Mesh = New(Config{
		Network: &m.network, MaxMessageBytes: 4 << 20,
		OnMessage: func(_ string, message wire.Message) { m.messages <- message },
		OnRefusal: func(name string) { m.refusals <- name },
	})
	m.Start()
	t.Cleanup(m.Close)
	return m
}

func (m *testMesh) sendForward(term uint64, byteCount int) {
	m.Send("peer", "", wire.Message{Forward: &wire.Forward{Term: term, Batch: make([]byte, byteCount)}})
	m.Flush()
}

func TestMessagesOfAnySizeArriveInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, sizes := startMesh(t), []int{0, 200, 3 << 20, 20_000, 1}
		for _, size := range sizes {
			m.sendForward(1, size)
		}
		for _, size := range sizes {
			require.Len(t, (<-m.messages).Forward.Batch, size)
		}
	})
}

func TestChangeOfAddressReplacesTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t)
		m.sendForward(1, 0)
		<-m.messages
		previous := m.network.lastConn.Load()
		m.Send("peer", "moved:1", wire.Message{Forward: &wire.Forward{}})
		m.Flush()
		synctest.Wait()
		require.NotSame(t, previous, m.network.lastConn.Load())
	})
}

func TestMessageWithAnyFlippedBitIsNotDelivered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t)
		sender := newConnection(&transport.Conn{Format: format.V2})
		sender.lastPing = time.Now()
		frame, _ := sender.encodeChunk([]wire.Message{{Forward: &wire.Forward{Term: 1, Batch: []byte("litres: 1000")}}})
		deliver := func(frame []byte) {
			client, server := net.Pipe()
			go m.serveConnection(t.Context(), &transport.Conn{Conn: server, Format: format.V2})
			go func() { _, _ = client.Write(frame) }()
			synctest.Wait()
			require.NoError(t, client.Close())
		}
		for bit := range 8 * len(frame) {
			changed := slices.Clone(frame)
			changed[bit/8] ^= 1 << (bit % 8)
			deliver(changed)
			require.Empty(t, m.messages, "bit %d", bit)
		}
		deliver(frame)
		require.Len(t, m.messages, 1)
	})
}

func TestSilentBulkConnectionDelaysNoOtherMessageAndIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t)
		m.network.blackholes.Store(true)
		m.sendForward(1, 0)
		synctest.Wait()
		m.Send("peer", "", wire.Message{Control: &wire.Control{}})
		m.Flush()
		synctest.Wait()
		require.Len(t, m.messages, 1)
		require.NotNil(t, (<-m.messages).Control)

		time.Sleep(pingTimeout)
		synctest.Wait()
		m.sendForward(2, 0)
		require.EqualValues(t, 2, (<-m.messages).Forward.Term)
		require.Empty(t, m.refusals)
	})
}

func TestConnectionThatBlocksAWriteAfterAnsweringItsPingIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t)
		m.network.skipsHandler.Store(true)
		m.sendForward(1, 0)
		synctest.Wait()
		stalled := m.network.lastConn.Load()
		_, err := stalled.Read(make([]byte, 1024))
		require.NoError(t, err)
		_, err = stalled.Write([]byte{0})
		require.NoError(t, err)
		m.sendForward(2, 0)

		time.Sleep(writeTimeout)
		synctest.Wait()
		require.NotSame(t, stalled, m.network.lastConn.Load())
		m.sendForward(3, 0)
		require.EqualValues(t, 3, (<-m.messages).Forward.Term)
	})
}

func TestEndedPeerIsReportedWithoutDelayOrTraffic(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startMesh(t)
		m.sendForward(1, 0)
		<-m.messages
		m.network.refuses.Store(true)
		require.NoError(t, m.network.lastConn.Load().Close())
		synctest.Wait()
		require.Len(t, m.refusals, 1)
	})
}

func TestFlushNeverWaitsForAStalledReceiverAndKeepsTheOrder(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	endpoint := &transport.Endpoint{Local: transport.Identity{Realm: "site", Node: "peer"}}
	go func() { _ = endpoint.Serve(t.Context(), listener) }()
	receivedTerms := make(chan uint64)
	m := New(Config{
		Realm: "site", Network: endpoint, MaxMessageBytes: 4 << 20, OnRefusal: func(string) {},
		OnMessage: func(_ string, message wire.Message) { receivedTerms <- message.Forward.Term },
	})
	m.Start()
	defer m.Close()
	var orderMutex sync.Mutex
	var sentCount uint64
	batch := make([]byte, maxInlineBytes/4)
	sendNext := func() {
		orderMutex.Lock()
		m.Send("peer", listener.Addr().String(), wire.Message{Forward: &wire.Forward{Term: sentCount, Batch: batch}})
		sentCount++
		orderMutex.Unlock()
		m.Flush()
	}
	sendNext()
	require.Zero(t, <-receivedTerms)

	// The messages exceed the buffers of both sockets, and the receiver takes none until all are sent.
	const senderCount = 3
	var senders sync.WaitGroup
	for range senderCount {
		senders.Go(func() {
			for range maxQueuedBytes / 2 / len(batch) / senderCount {
				sendNext()
			}
		})
	}
	senders.Wait()
	for expected := uint64(1); expected < sentCount; expected++ {
		require.Equal(t, expected, <-receivedTerms)
	}
}
