package client

import (
	"hash/maphash"
	"sync"
)

// A streamSet keeps about the last 500,000 streams that were added, in at most 40 MB.
const (
	streamSetShardCount  = 64
	maxGenerationStreams = 8192
)

// streamSet is a bounded set of stream names for concurrent use. It may forget a stream, but never reports another one.
type streamSet [streamSetShardCount]streamSetShard

// streamSetShard has two generations of hashes. A full current one replaces previous.
type streamSetShard struct {
	mutex             sync.Mutex
	current, previous map[uint64]struct{}
	hasForgotten      bool
}

// lockShard returns the locked shard of stream, and the hash of that name.
func (s *streamSet) lockShard(stream string) (*streamSetShard, uint64) {
	hash := maphash.String(streamHashSeed, stream)
	shard := &s[hash%streamSetShardCount]
	shard.mutex.Lock()
	return shard, hash
}

func (s *streamSet) add(stream string) {
	shard, hash := s.lockShard(stream)
	defer shard.mutex.Unlock()
	if shard.current == nil || len(shard.current) >= maxGenerationStreams {
		shard.hasForgotten = shard.previous != nil
		shard.previous = shard.current
		shard.current = map[uint64]struct{}{}
	}
	shard.current[hash] = struct{}{}
}

func (s *streamSet) contains(stream string) bool {
	shard, hash := s.lockShard(stream)
	defer shard.mutex.Unlock()
	_, isCurrent := shard.current[hash]
	_, isPrevious := shard.previous[hash]
	return isCurrent || isPrevious
}

// mayHaveForgotten reports whether a false result of contains proves nothing for stream.
func (s *streamSet) mayHaveForgotten(stream string) bool {
	shard, _ := s.lockShard(stream)
	defer shard.mutex.Unlock()
	return shard.hasForgotten
}
