package eventlog

import (
	"hash"
	"sync"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
)

// lazyMark is a mark whose hash is computed by the first goroutine that needs it.
//
// Hashing would be a fifth of the work of a log's writer, which limits the rate of
// appends. Readers of events need no hash, so under load the background encoder computes it.
type lazyMark struct {
	Position api.Position
	// hash is valid if deferred is nil.
	hash     event.ChainHash
	deferred *deferredHash
	// Only resolved marks can be compared.
	_ [0]func()
}

func wrapMark(mark event.Mark) lazyMark { return lazyMark{Position: mark.Position, hash: mark.Hash} }

// deferMark returns the mark of the last event that tail has now. The parameter hasher must belong to tail.
func deferMark(tail *Block, hasher *tailHasher) lazyMark {
	return lazyMark{Position: tail.Last(), deferred: &deferredHash{block: *tail, hasher: hasher}}
}

// resolve may hash all pending blocks before m. It is safe for concurrent use.
func (m lazyMark) resolve() event.Mark {
	if d := m.deferred; d != nil {
		// Dropping the block ends the chain of references to its predecessors.
		d.once.Do(func() { d.hash, d.block, d.hasher = d.hasher.computeMark(&d.block).Hash, Block{}, nil })
		m.hash = d.hash
	}
	return event.Mark{Position: m.Position, Hash: m.hash}
}

type deferredHash struct {
	once   sync.Once
	block  Block
	hasher *tailHasher
	hash   event.ChainHash
}

// tailHasher computes the marks of the snapshots of one growing tail. In ascending order, it hashes each row once.
type tailHasher struct {
	mutex sync.Mutex
	// hasher is nil, or has consumed the first hashedBytes of the rows.
	hasher      hash.Hash
	hashedBytes int
}

func (h *tailHasher) computeMark(snapshot *Block) event.Mark {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.hasher == nil || len(snapshot.rows) < h.hashedBytes {
		h.hasher = snapshot.newHasher()
	} else {
		h.hasher.Write(snapshot.rows[h.hashedBytes:])
	}
	h.hashedBytes = len(snapshot.rows)
	return snapshot.sumMark(h.hasher)
}
