// Package mesh carries consensus messages between the nodes of a realm, without delivery guarantees.
//
// A node dials two connections to each peer, on demand, and only sends on them:
// one for messages that can be large, one for all others. A frame is a uvarint
// length, a wire.Message and its checksum. An empty frame is a ping, which the receiver
// answers with one byte; a connection that stops answering or accepting bytes is replaced.
package mesh

import (
	"bufio"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/transport"
)

const (
	// Channel is the transport channel of both connections.
	Channel transport.Channel = "raft"
	// receiveTimeout is the idle time after which an accepted connection is closed.
	receiveTimeout  = 10 * time.Minute
	readBufferBytes = 16 << 10
)

// Config configures a Mesh. The callbacks run concurrently and must not block.
type Config struct {
	Realm string
	// Network may be nil in a realm of one node.
	Network         transport.Network
	MaxMessageBytes int
	// OnMessage receives a message that aliases no reused memory.
	OnMessage func(from string, message wire.Message)
	// OnRefusal reports that a dial failed without a timeout, as it does when the peer's process has ended.
	OnRefusal func(name string)
}

// Mesh is the set of connections of one node.
type Mesh struct {
	config  Config
	ctx     context.Context
	cancel  context.CancelFunc
	senders sync.WaitGroup

	mutex sync.Mutex
	links map[linkKey]*link
	// unflushed has the links that Send has used since their last flush.
	unflushed []*link
}

type linkKey struct {
	name string
	bulk bool
}

// New returns a Mesh that drops all messages until Start is called.
func New(config Config) *Mesh {
	m := &Mesh{config: config}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	return m
}

// Start begins to accept and dial connections.
func (m *Mesh) Start() {
	if m.config.Network != nil {
		m.setLinks(map[linkKey]*link{})
		m.config.Network.Handle(Channel, m.serveConnection)
	}
}

// Close closes all connections. Later messages are dropped.
func (m *Mesh) Close() {
	m.setLinks(nil)
	m.cancel()
	m.senders.Wait()
}

func (m *Mesh) setLinks(links map[linkKey]*link) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.links = links
}

// Send queues message for the node called name, or drops it. It makes no system
// call, so the caller may hold a lock that orders its messages. Flush must follow.
func (m *Mesh) Send(name, address string, message wire.Message) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.links == nil {
		return
	}
	key := linkKey{name: name, bulk: message.IsBulk()}
	target := m.links[key]
	if target == nil {
		target = m.startLink(name)
		m.links[key] = target
	}
	target.enqueue(address, message)
	if !slices.Contains(m.unflushed, target) {
		m.unflushed = append(m.unflushed, target)
	}
}

func (m *Mesh) startLink(name string) *link {
	started := &link{config: &m.config, name: name, cancelAttempt: func() {}, queued: make(chan struct{}, 1), peerStarted: make(chan struct{}, 1)}
	m.senders.Go(func() { started.run(m.ctx) })
	return started
}

// Flush sends the queued messages. It writes small ones on the caller's goroutine, and never blocks.
func (m *Mesh) Flush() {
	for target := m.takeUnflushed(); target != nil; target = m.takeUnflushed() {
		target.flush()
	}
}

func (m *Mesh) takeUnflushed() *link {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(m.unflushed) == 0 {
		return nil
	}
	target := m.unflushed[0]
	m.unflushed = slices.Delete(m.unflushed, 0, 1)
	return target
}

// endBackoff lets the links to a peer that has just connected dial at once.
func (m *Mesh) endBackoff(name string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, bulk := range []bool{false, true} {
		if target := m.links[linkKey{name: name, bulk: bulk}]; target != nil {
			notify.Signal(target.peerStarted)
		}
	}
}

func (m *Mesh) serveConnection(_ context.Context, conn *transport.Conn) {
	defer context.AfterFunc(m.ctx, func() { _ = conn.Close() })()
	m.endBackoff(conn.Remote.Node)
	err := m.receiveFrames(conn, conn.Remote.Node)
	if errors.Is(err, bincodec.ErrMalformed) || errors.Is(err, bincodec.ErrCorrupt) || errors.Is(err, bincodec.ErrNewerFormat) {
		slog.Warn("closing a Raft connection", "peer", conn.Remote.Node, "error", err)
	}
}

func (m *Mesh) receiveFrames(conn *transport.Conn, from string) error {
	reader := bufio.NewReaderSize(conn, readBufferBytes)
	_ = conn.SetDeadline(time.Now().Add(receiveTimeout))
	for {
		frame, err := bincodec.ReadFrame(reader, nil, m.config.MaxMessageBytes)
		if err != nil {
			return err
		}
		if len(frame) == 0 {
			_ = conn.SetDeadline(time.Now().Add(receiveTimeout))
			if _, err := conn.Write([]byte{0}); err != nil {
				return err
			}
			continue
		}
		message, err := decodeFrame(frame)
		if err != nil {
			return err
		}
		m.config.OnMessage(from, message)
	}
}
