package consensus_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/transport"
)

// digest is the count and the chained hash of the applied commands.
type digest struct{ count, hash uint64 }

// digestMachine is a state machine whose manifest is its whole state.
type digestMachine struct {
	mutex        sync.Mutex
	state        digest
	installCount int
}

func (m *digestMachine) readDigest() digest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.state
}

func (m *digestMachine) Restore(manifest []byte) error {
	m.state = (digest{})
	if manifest != nil {
		m.state = digest{count: binary.BigEndian.Uint64(manifest), hash: binary.BigEndian.Uint64(manifest[8:])}
	}
	return nil
}

func (m *digestMachine) Apply(entries []consensus.Entry) error {
	for _, entry := range entries {
		m.mutex.Lock()
		for _, command := range entry.Commands {
			m.state = digest{count: m.state.count + 1, hash: m.state.hash*31 + xxh3.Hash(command)}
		}
		m.mutex.Unlock()
		for _, applied := range entry.Proposals {
			if applied != nil {
				applied.(interface{ acknowledge() }).acknowledge()
			}
		}
	}
	return nil
}

func (m *digestMachine) Checkpoint() ([]byte, func() error, error) {
	state := m.readDigest()
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, state.count), state.hash), func() error { return nil }, nil
}

func (m *digestMachine) CheckpointRecorded([]byte) {}

func (m *digestMachine) Install(_ context.Context, manifest []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.installCount++
	return m.Restore(manifest)
}

type proposal struct {
	command []byte
	done    func(error)
}

func (p *proposal) Command() []byte { return p.command }
func (p *proposal) acknowledge()    { p.done(nil) }
func (p *proposal) Fail(err error)  { p.done(err) }

// testNode is a Node on a loopback port that stays reserved across restarts.
type testNode struct {
	*consensus.Node
	config   consensus.Config
	listener *net.TCPListener
	machine  *digestMachine
	// exited is closed when Run has returned runErr.
	exited chan struct{}
	runErr error
	stop   func()
}

type testRealm []*testNode

// newTestRealm configures nodeCount nodes without starting them.
func newTestRealm(t testing.TB, nodeCount int, configure func(*consensus.Config)) (realm testRealm) {
	var members []api.Member
	for index := range nodeCount {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		members = append(members, api.Member{Name: fmt.Sprintf("site-%d", index+1), PeerAddress: listener.Addr().String()})
		realm = append(realm, &testNode{listener: listener})
	}
	for index, node := range realm {
		node.config = consensus.Config{
			FS: vfs.NewMemory(), Directory: "/raft", Realm: "site", Node: members[index].Name, Members: members, Logger: slog.New(slog.DiscardHandler),
		}
		if configure != nil {
			configure(&node.config)
		}
	}
	return realm
}

func bootstrapTestRealm(t testing.TB, nodeCount int, configure func(*consensus.Config)) testRealm {
	realm := newTestRealm(t, nodeCount, configure)
	realm.start(t)
	require.NoError(t, realm[nodeCount-1].Bootstrap(t.Context(), nil))
	realm.waitForLeader(t)
	return realm
}

func (r testRealm) start(t testing.TB) {
	for _, node := range r {
		node.start(t)
	}
}

func (n *testNode) start(t testing.TB) {
	socket, err := n.listener.File()
	require.NoError(t, err)
	listener, err := net.FileListener(socket)
	require.NoError(t, err)
	require.NoError(t, socket.Close())

	endpoint := &transport.Endpoint{Local: transport.Identity{Realm: n.config.Realm, Node: n.config.Node}}
	n.machine, n.exited = &digestMachine{}, make(chan struct{})
	n.config.Network, n.config.Machine = endpoint, n.machine
	n.Node, err = consensus.Open(n.config)
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = endpoint.Serve(ctx, listener) })
	goroutines.Go(func() {
		n.runErr = n.Run(ctx)
		close(n.exited)
	})
	n.stop = func() {
		cancel()
		goroutines.Wait()
	}
	t.Cleanup(n.stop)
}

func (n *testNode) propose(command []byte) error {
	outcome := make(chan error, 1)
	n.Propose(&proposal{command: command, done: func(err error) { outcome <- err }})
	return <-outcome
}

// commit repeats a proposal until it is acknowledged, as a client would on a loaded host.
func (n *testNode) commit(t testing.TB, command []byte) {
	t.Helper()
	waitUntil(t, "a proposal commits", func() bool { return n.propose(command) == nil })
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 2*time.Millisecond, description)
}

// waitForLeader returns the leader once every node of r can serve.
func (r testRealm) waitForLeader(t testing.TB) (leader *testNode) {
	t.Helper()
	waitUntil(t, "all nodes follow one leader", func() bool {
		leader = nil
		for _, node := range r {
			status := node.Status()
			if status.Detail != "" || status.Leader != r[0].Status().Leader {
				return false
			}
			if status.State == api.StateLeader {
				leader = node
			}
		}
		return leader != nil
	})
	return leader
}

func (r testRealm) excludeNode(excluded *testNode) (others testRealm) {
	for _, node := range r {
		if node != excluded {
			others = append(others, node)
		}
	}
	return others
}

// requireEqualDigests returns the state that every node has after a read barrier.
func (r testRealm) requireEqualDigests(t testing.TB) digest {
	t.Helper()
	for _, node := range r {
		waitUntil(t, "a read barrier succeeds", func() bool { return node.ReadBarrier(t.Context()) == nil })
		require.Equal(t, r[0].machine.readDigest(), node.machine.readDigest(), node.config.Node)
	}
	return r[0].machine.readDigest()
}
