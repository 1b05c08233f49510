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
	// headRecordOverhead is the length byte before a name and the packedHead after it.
	headRecordOverhead = 1 + 8
	minHeadCacheBytes  = 16 << 10
	growthStepBytes    = 512
)

// headCache maps stream names to their heads at the end of the log, so that an
// append to a stream that is in no memtable reads no page. It is
// set-associative: a bucket packs whole records, oldest first, and ends with a
// zero length. A hit compares the full name and touches one bucket.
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

func (c *headCache) selectBucket(hash uint64) []byte {
	bucketIndex, _ := bits.Mul64(hash, uint64(len(c.buckets.items)/headBucketBytes))
	return c.buckets.items[bucketIndex*headBucketBytes:][:headBucketBytes]
}

// findHeadRecord returns the offset of the head of stream, or else the end of the records.
func findHeadRecord(bucket []byte, stream string) (offset int, found bool) {
	for length := int(bucket[0]); length != 0; length = int(bucket[offset]) {
		if string(bucket[offset+1:][:length]) == stream {
			return offset + 1 + length, true
		}
		offset += length + headRecordOverhead
	}
	return offset, false
}

func (c *headCache) get(stream string) (Head, bool) {
	hash := hashName(stream)
	c.prefetch(hash)
	return c.getHashed(stream, hash)
}

func (c *headCache) put(stream string, head Head) { c.putHashed(stream, hashName(stream), head) }

func (c *headCache) getHashed(stream string, hash uint64) (Head, bool) {
	if c.usedBytes == 0 {
		return absentHead, false
	}
	bucket := c.selectBucket(hash)
	offset, found := findHeadRecord(bucket, stream)
	if !found {
		return absentHead, false
	}
	return packedHead(binary.LittleEndian.Uint64(bucket[offset:])).unpack(), true
}

func (c *headCache) putHashed(stream string, hash uint64, head Head) {
	if c.maxBytes < headBucketBytes || stream == "" || len(stream) > api.MaxStreamBytes {
		return
	}
	if size := len(c.buckets.items); 2*c.usedBytes >= size && size < c.maxBytes {
		c.advanceGrowth()
	}
	bucket := c.selectBucket(hash)
	offset, found := findHeadRecord(bucket, stream)
	if !found {
		offset = c.insertRecord(bucket, offset, stream)
	}
	binary.LittleEndian.PutUint64(bucket[offset:], uint64(head.pack()))
}

// advanceGrowth touches the next growthStepBytes of the larger table. Used at
// once, it would take all its page faults within a few appends.
func (c *headCache) advanceGrowth() {
	if c.larger.items == nil {
		c.larger, c.touchedBytes = allocateRegion[byte](c.selectLargerSize(len(c.buckets.items))), 0
	}
	c.larger.items[c.touchedBytes] = 0
	if c.touchedBytes += growthStepBytes; c.touchedBytes >= len(c.larger.items) || c.buckets.items == nil {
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

// insertRecord evicts the oldest records as needed and returns the offset of the new record's head.
func (c *headCache) insertRecord(bucket []byte, end int, stream string) int {
	recordBytes, evictedBytes := len(stream)+headRecordOverhead, 0
	for end-evictedBytes+recordBytes >= headBucketBytes {
		evictedBytes += int(bucket[evictedBytes]) + headRecordOverhead
	}
	if evictedBytes > 0 {
		end = copy(bucket, bucket[evictedBytes:end])
	}
	c.usedBytes += recordBytes - evictedBytes
	bucket[end], bucket[end+recordBytes] = byte(len(stream)), 0
	return end + 1 + copy(bucket[end+1:], stream)
}

func (c *headCache) clear() {
	c.buckets.free()
	c.larger.free()
	c.usedBytes = 0
}
