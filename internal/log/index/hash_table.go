package index

import "math/bits"

const (
	shardBits  = 6
	shardCount = 1 << shardBits
)

// hashTable is a multiset of non-zero words whose high 32 bits are a hash. Those
// bits select a shard and a slot in it, and probing is linear, so the slots are almost sorted.
//
// Each shard doubles by itself, at a slightly different load. Doubling a whole
// table at once would stall the writer for tens of milliseconds.
type hashTable struct {
	shards           *[shardCount]hashShard
	count, slotCount int
}

type hashShard struct {
	slots []uint64
	count int
}

// emptySlots is shared by all empty shards, and never written.
var emptySlots = make([]uint64, 1)

func newHashTable() hashTable {
	t := hashTable{shards: new([shardCount]hashShard)}
	for index := range t.shards {
		t.shards[index].slots = emptySlots
	}
	return t
}

// locate returns the shard of word and the slot at which its probing starts.
func (t *hashTable) locate(word uint64) (*hashShard, int) {
	shard := &t.shards[word>>(64-shardBits)]
	return shard, shard.selectSlot(word)
}

// findFirstSlot returns the address of the slot at which the probing for word starts.
func (t *hashTable) findFirstSlot(word uint64) *uint64 {
	shard, slot := t.locate(word)
	return &shard.slots[slot]
}

func (t *hashTable) insert(word uint64) {
	shardIndex := int(word >> (64 - shardBits))
	shard := &t.shards[shardIndex]
	// The highest load runs from 1/2 in the first shard to almost 5/8 in the last.
	if previous := shard.slots; shard.count >= len(previous)*(4*shardCount+shardIndex)/(8*shardCount) {
		*shard, t.slotCount = hashShard{slots: make([]uint64, 2*len(previous))}, t.slotCount+len(previous)
		// A fresh page that is first read faults again when it is written, and then interrupts all threads.
		clear(shard.slots)
		for _, moved := range previous {
			if moved != 0 {
				shard.insert(moved)
			}
		}
	}
	shard.insert(word)
	t.count++
}

// sortWords returns the words in ascending order. Insertion sort moves each word about as far as its probe went.
func (t *hashTable) sortWords() []uint64 {
	words := make([]uint64, 0, t.count)
	for _, shard := range t.shards {
		for _, word := range shard.slots {
			if word == 0 {
				continue
			}
			target := len(words)
			words = append(words, word)
			for ; target > 0 && words[target-1] > word; target-- {
				words[target] = words[target-1]
			}
			words[target] = word
		}
	}
	return words
}

func (s *hashShard) selectSlot(word uint64) int {
	slot, _ := bits.Mul64(word<<shardBits, uint64(len(s.slots)))
	return int(slot)
}

func (s *hashShard) nextSlot(slot int) int { return (slot + 1) & (len(s.slots) - 1) }

func (s *hashShard) insert(word uint64) {
	slot := s.selectSlot(word)
	for s.slots[slot] != 0 {
		slot = s.nextSlot(slot)
	}
	s.slots[slot] = word
	s.count++
}
