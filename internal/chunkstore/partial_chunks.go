package chunkstore

import (
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kolvana/realmlog/api"
)

const (
	maxPartialChunks = 2 * maxFetches
	// dataFieldNumber and remainderFieldNumber are those of chunkstorepb.Response.
	dataFieldNumber      = 1
	remainderFieldNumber = 5
)

// partialChunks has the unverified prefixes of the chunks whose fetch a lost connection has interrupted, oldest first.
type partialChunks struct {
	mutex   sync.Mutex
	entries []partialChunk
}

type partialChunk struct {
	owner, hash string
	prefix      []byte
}

// takePrefix removes the entry, so a prefix that gives another hash is not used again.
func (p *partialChunks) takePrefix(owner, hash string) (prefix []byte) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index := slices.IndexFunc(p.entries, func(entry partialChunk) bool { return entry.owner == owner && entry.hash == hash }); index >= 0 {
		prefix = p.entries[index].prefix
		p.entries = slices.Delete(p.entries, index, index+1)
	}
	return prefix
}

func (p *partialChunks) storePrefix(owner, hash string, prefix []byte) {
	if len(prefix) == 0 || len(prefix) > api.MaxChunkBytes {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.entries = append(p.entries, partialChunk{owner, hash, prefix})
	p.entries = slices.Delete(p.entries, 0, max(len(p.entries)-maxPartialChunks, 0))
}

// extendPrefix returns the prefix of a chunk after the truncated response to a request with the offset len(prefix).
func extendPrefix(prefix, response []byte) []byte {
	number, _, tagLength := protowire.ConsumeTag(response)
	if tagLength < 0 {
		return prefix
	}
	_, varintLength := protowire.ConsumeVarint(response[tagLength:])
	if varintLength < 0 {
		return prefix
	}
	switch received := response[tagLength+varintLength:]; {
	case number == remainderFieldNumber:
		return append(prefix, received...)
	case number == dataFieldNumber && len(received) > len(prefix):
		return received
	}
	return prefix
}
