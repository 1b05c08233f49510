package index

import (
	"encoding/binary"
	"math/bits"

	"github.com/kolvana/realmlog/api"
)

// Head describes the last event of a stream.
type Head struct {
	// Version is api.NoStream if the stream has no event.
	Version api.Version
	Sealed  bool
}

var absentHead = Head{Version: api.NoStream}

// packedHead is a Head in one word.
type packedHead uint64

func (h Head) pack() packedHead {
	if h.Sealed {
		return packedHead(h.Version)<<1 | 1
	}
	return packedHead(h.Version) << 1
}

func (p packedHead) unpack() Head { return Head{Version: api.Version(p) >> 1, Sealed: p&1 != 0} }

const (
	headBucketBytes = 512
	// A bucket starts with headSlotCount slots of 16 bits: a tag from the hash of a name,
	// then the offset at which its record ends. A free slot is 0.
	headSlotCount     = 14
	headSlotsBytes    = 2 * headSlotCount
	headOffsetMask    = headBucketBytes - 1
	minHeadCacheBytes = 16 << 10
	growthStepBytes   = 512
)

// cachedHead follows the name in a record: a packedHead, then a streamReference.
type cachedHead [12]byte

func (c *cachedHead) loadHead() Head { return packedHead(binary.LittleEndian.Uint64(c[:])).unpack() }

func (c *cachedHead) storeHead(head Head) { binary.LittleEndian.PutUint64(c[:], uint64(head.pack())) }

func (c *cachedHead) loadReference() streamReference {
	return streamReference(binary.LittleEndian.Uint32(c[8:]))
}

func (c *cachedHead) storeReference(reference streamReference) {
	binary.LittleEndian.PutUint32(c[8:], uint32(reference))
}

// streamReference numbers the streams of successive active memtables, from 1. It spares the
// writer the search for a stream in the memtable's dictionary, which takes three dependent cache misses.
type streamReference uint32

// headCache maps stream names to their heads at the end of the log, so that an
// append to a stream that is in no memtable reads no page. It is
// set-associative: a bucket packs whole records, oldest first. A hit
// touches the bucket's slots and one record, whose full name it compares.
//
// It starts empty and grows to maxBytes. Growing drops the content, because
// rehashing millions of names would stall the writer.
type headCache struct {
	buckets             region[byte]
	usedBytes, maxBytes int
	// larger replaces buckets once touchedBytes reaches its size.
	larger       region[byte]
	touchedBytes int
}

func (c *headCache) selectBucket(hash uint64) *headBucket {
	bucketIndex, _ := bits.Mul64(hash, uint64(len(c.buckets.items)/headBucketBytes))
	return (*headBucket)(c.buckets.items[bucketIndex*headBucketBytes:])
}

type headBucket [headBucketBytes]byte

func (b *headBucket) loadSlot(slotIndex int) uint16 {
	return binary.LittleEndian.Uint16(b[2*slotIndex:])
}

func (b *headBucket) storeSlot(slotIndex int, slot uint16) {
	binary.LittleEndian.PutUint16(b[2*slotIndex:], slot)
}

// findRecordStart returns the offset of the record of a slot, all of whose predecessors are in use.
func (b *headBucket) findRecordStart(slotIndex int) int {
	if slotIndex == 0 {
		return headSlotsBytes
	}
	return int(b.loadSlot(slotIndex-1) & headOffsetMask)
}

// findCandidate returns the first record from slotIndex on that has the tag of hash, or nil, and the next slot's index.
func (b *headBucket) findCandidate(hash uint64, slotIndex int) (record []byte, nextIndex int) {
	for ; slotIndex < headSlotCount; slotIndex++ {
		if slot := b.loadSlot(slotIndex); slot^uint16(hash) <= headOffsetMask && slot != 0 {
			return b[b.findRecordStart(slotIndex) : slot&headOffsetMask], slotIndex + 1
		}
	}
	return nil, headSlotCount
}

// find returns the value of stream, which is valid until the next insertion, or nil.
func (c *headCache) find(stream string, hash uint64) *cachedHead {
	if c.usedBytes == 0 {
		return nil
	}
	bucket := c.selectBucket(hash)
	for record, next := bucket.findCandidate(hash, 0); record != nil; record, next = bucket.findCandidate(hash, next) {
		if nameBytes := len(record) - len(cachedHead{}); string(record[:nameBytes]) == stream {
			return (*cachedHead)(record[nameBytes:])
		}
	}
	return nil
}

func (c *headCache) get(stream string) (Head, bool) { return c.getHashed(stream, hashName(stream)) }

func (c *headCache) put(stream string, head Head) { c.putHashed(stream, hashName(stream), head) }

func (c *headCache) getHashed(stream string, hash uint64) (Head, bool) {
	if cached := c.find(stream, hash); cached != nil {
		return cached.loadHead(), true
	}
	return absentHead, false
}

// putHashed returns the reference of stream, or 0.
func (c *headCache) putHashed(stream string, hash uint64, head Head) streamReference {
	if c.maxBytes < headBucketBytes || len(stream) > api.MaxStreamBytes {
		return 0
	}
	if size := len(c.buckets.items); 2*c.usedBytes >= size && size < c.maxBytes {
		c.advanceGrowth()
	}
	cached := c.find(stream, hash)
	if cached == nil {
		cached = c.insertRecord(stream, hash)
	}
	cached.storeHead(head)
	return cached.loadReference()
}

// advanceGrowth touches the next growthStepBytes of the larger table. Used at
// once, it would take all its page faults within a few appends.
func (c *headCache) advanceGrowth() {
	if c.larger.items == nil {
		c.larger, c.touchedBytes = allocateRegion[byte](c.selectLargerSize(len(c.buckets.items))), 0
	}
	c.larger.items[c.touchedBytes] = 0
	c.touchedBytes += growthStepBytes
	if c.touchedBytes >= len(c.larger.items) || c.buckets.items == nil {
		c.buckets.free()
		*c = headCache{buckets: c.larger, maxBytes: c.maxBytes}
	}
}

// selectLargerSize returns the next size after size in the series maxBytes/4^n.
func (c *headCache) selectLargerSize(size int) int {
	larger := c.maxBytes
	for larger/4 > max(size, minHeadCacheBytes) {
		larger /= 4
	}
	return larger
}

// chargeRecord returns what a record adds to usedBytes. Short ones use up the slots of a bucket before its bytes.
func chargeRecord(recordBytes int) int { return max(recordBytes, headBucketBytes/headSlotCount) }

// insertRecord evicts the oldest records as needed and returns the zeroed value of the new one.
func (c *headCache) insertRecord(stream string, hash uint64) *cachedHead {
	bucket, count, recordBytes := c.selectBucket(hash), 0, len(stream)+len(cachedHead{})
	for count < headSlotCount && bucket.loadSlot(count) != 0 {
		count++
	}
	for ; count == headSlotCount || bucket.findRecordStart(count)+recordBytes > headOffsetMask; count-- {
		c.usedBytes -= chargeRecord(bucket.evictOldest(count))
	}
	c.usedBytes += chargeRecord(recordBytes)
	start := bucket.findRecordStart(count)
	bucket.storeSlot(count, uint16(hash)&^headOffsetMask|uint16(start+recordBytes))
	cached := (*cachedHead)(bucket[start+copy(bucket[start:], stream):])
	*cached = cachedHead{}
	return cached
}

// evictOldest removes the first of count records and returns its size.
func (b *headBucket) evictOldest(count int) int {
	recordBytes := b.findRecordStart(1) - headSlotsBytes
	copy(b[headSlotsBytes:], b[headSlotsBytes+recordBytes:b.findRecordStart(count)])
	for slotIndex := range count - 1 {
		b.storeSlot(slotIndex, b.loadSlot(slotIndex+1)-uint16(recordBytes))
	}
	b.storeSlot(count-1, 0)
	return recordBytes
}

func (c *headCache) clear() {
	c.buckets.free()
	c.larger.free()
	c.usedBytes = 0
}
