package simulation_test

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/test/simulation"
)

// maxTimeError is far above any delay of a run and far below the injected clock error.
const maxTimeError = time.Hour

// proposal is a unique command and what became of it.
type proposal struct {
	test    *realmTest
	command []byte
	// node proposed it in its boot number bootCount.
	node      *simulation.Node
	bootCount int
	// committed is set when any node applies it; resolved and err are what its proposer learned.
	committed, resolved bool
	err                 error
}

func (p *proposal) Command() []byte { return p.command }
func (p *proposal) Fail(err error)  { p.resolve(err) }

func (p *proposal) isAcknowledged() bool { return p.resolved && p.err == nil }

func (p *proposal) resolve(err error) {
	if p.resolved {
		p.test.Failf("a proposal had the outcome %v and then %v", p.err, err)
	}
	p.resolved, p.err = true, err
	p.checkRefusal()
}

func (p *proposal) checkRefusal() {
	if p.committed && p.err != nil && api.CodeOf(p.err) != api.CodeOutcomeUnknown {
		p.test.Failf("a committed proposal was refused with %v", p.err)
	}
}

// historyEntry is a consensus.Entry as the first node applied it.
type historyEntry struct {
	index       consensus.RaftIndex
	time        time.Time
	realmID     string
	proposalIDs []uint64
}

// prefixMachine is a state machine that holds a prefix of the realm's history,
// and verifies that each entry it applies is the next one.
type prefixMachine struct {
	test   *realmTest
	node   *simulation.Node
	length int
	// fetchedLength is how far Install has come.
	fetchedLength int
	installing    bool
	installStart  time.Duration
	// isBlocked makes Apply wait.
	isBlocked bool
}

func decodeManifest(manifest []byte) int {
	length, _ := binary.Uvarint(manifest)
	return int(length)
}

func findMachine(node *simulation.Node) *prefixMachine { return node.Machine().(*prefixMachine) }

func (m *prefixMachine) Restore(manifest []byte) error {
	if manifest != nil && m.test.lostMachines[m.node] {
		return bincodec.ErrCorrupt
	}
	m.length = decodeManifest(manifest)
	return nil
}

func (m *prefixMachine) Apply(entries []consensus.Entry) error {
	if m.isBlocked {
		return simulation.ErrWouldBlock
	}
	if m.installing {
		m.test.Failf("node %s applied entries after an incomplete install", m.node.Name)
	}
	for _, entry := range entries {
		applied := historyEntry{index: entry.Index, time: entry.Time, realmID: entry.RealmID}
		for _, command := range entry.Commands {
			applied.proposalIDs = append(applied.proposalIDs, binary.BigEndian.Uint64(command))
		}
		if m.length == len(m.test.history) {
			m.test.extendHistory(applied)
		}
		expected := m.test.history[m.length]
		if applied.index != expected.index || !applied.time.Equal(expected.time) || applied.realmID != expected.realmID || !slices.Equal(applied.proposalIDs, expected.proposalIDs) {
			m.test.Failf("node %s applied %+v where another applied %+v", m.node.Name, applied, expected)
		}
		m.length++
		for index, own := range entry.Proposals {
			if own == nil {
				continue
			}
			if own != m.test.proposals[applied.proposalIDs[index]] {
				m.test.Failf("entry %d pairs command %d with another proposal", entry.Index, index)
			}
			own.(*proposal).resolve(nil)
		}
	}
	delete(m.test.lostMachines, m.node)
	return nil
}

func (r *realmTest) extendHistory(entry historyEntry) {
	r.history = append(r.history, entry)
	if r.WallTime().Sub(entry.time).Abs() > maxTimeError {
		r.Failf("entry %d has the time %v at %v", entry.index, entry.time, r.WallTime())
	}
	for _, id := range entry.proposalIDs {
		if r.proposals[id].committed {
			r.Failf("proposal %d was committed twice", id)
		}
		r.proposals[id].committed = true
		r.proposals[id].checkRefusal()
	}
}

func (m *prefixMachine) Checkpoint() ([]byte, func() error, error) {
	return binary.AppendUvarint(nil, uint64(m.length)), func() error { return nil }, nil
}

func (m *prefixMachine) CheckpointRecorded([]byte) {}

// Install fetches a bounded count of entries per call from a connected peer that has applied them.
func (m *prefixMachine) Install(_ context.Context, manifest []byte) error {
	target, network := decodeManifest(manifest), m.test.realm.Network
	if target < m.length {
		m.test.Failf("node %s installs %d entries over %d", m.node.Name, target, m.length)
	}
	available := 0
	if m.test.keepsStoreFiles {
		available = target
	}
	for _, peer := range m.test.realm.Nodes {
		if peer.IsResponsive() && network.CanDeliver(m.node.Name, peer.Name, 0) && network.CanDeliver(peer.Name, m.node.Name, 1<<20) {
			available = max(available, findMachine(peer).length)
		}
	}
	m.fetchedLength = max(m.fetchedLength, m.length)
	m.fetchedLength = max(m.fetchedLength, min(available, m.fetchedLength+m.test.fetchCount))
	if !m.installing {
		m.installStart = m.test.Now()
	}
	m.installing = m.fetchedLength < target || m.test.Now()-m.installStart < m.test.minInstallDuration
	if m.installing {
		return simulation.ErrWouldBlock
	}
	m.length, m.fetchedLength = target, target
	m.test.installCount++
	delete(m.test.lostMachines, m.node)
	return nil
}
