package vfs

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// sectorBytes is the unit that a disk writes atomically.
const sectorBytes = 512

// writeTimePeriod keeps the modification time of a written file in the year 1970.
const writeTimePeriod = 1 << 24

// entryChange is one atomic change of a directory; a nil inode removes the name.
type entryChange map[string]*inode

func (c entryChange) applyTo(entries map[string]*inode) {
	for name, node := range c {
		if node == nil {
			delete(entries, name)
		} else {
			entries[name] = node
		}
	}
}

// inode is a directory if entries is not nil, and otherwise a file.
type inode struct {
	number              uint64
	times, durableTimes Times

	entries, durableEntries map[string]*inode
	unsyncedChanges         []entryChange

	// data equals durableData outside [dirtyStart, dirtyEnd), up to the shorter length.
	data, durableData    []byte
	dirtyStart, dirtyEnd int
	// badOffsets are those given to Memory.MarkUnreadable.
	badOffsets []int64
}

func (n *inode) hasBadOffset(start int64, byteCount int) bool {
	end := min(start+int64(byteCount), int64(len(n.data)))
	return slices.ContainsFunc(n.badOffsets, func(offset int64) bool { return start <= offset && offset < end })
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, durableEntries: map[string]*inode{}}
}

func (n *inode) changeEntries(change entryChange) {
	change.applyTo(n.entries)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

func (n *inode) syncEntries() {
	n.durableEntries, n.unsyncedChanges = maps.Clone(n.entries), nil
}

// resizeBytes doubles the capacity. With append, a file that grows in chunks would allocate five times its size.
func resizeBytes(data []byte, size int) []byte {
	if size > cap(data) {
		grown := make([]byte, size, max(size, 2*len(data)))
		copy(grown, data)
		return grown
	}
	clear(data[min(len(data), size):size])
	return data[:size]
}

func (n *inode) markDirty(start, end int) {
	if n.dirtyStart == n.dirtyEnd {
		n.dirtyStart, n.dirtyEnd = start, end
	}
	n.dirtyStart, n.dirtyEnd = min(n.dirtyStart, start), max(n.dirtyEnd, end)
}

// resize precedes every change of the data.
func (n *inode) resize(size int) {
	n.times = Times{ModifiedSeconds: (n.times.ModifiedSeconds + 1) % writeTimePeriod}
	if size > len(n.data) {
		n.markDirty(len(n.data), size)
	}
	n.data = resizeBytes(n.data, size)
}

func (n *inode) syncData() {
	n.durableData = resizeBytes(n.durableData, len(n.data))
	if end := min(n.dirtyEnd, len(n.data)); n.dirtyStart < end {
		copy(n.durableData[n.dirtyStart:], n.data[n.dirtyStart:end])
	}
	n.dirtyStart, n.dirtyEnd = 0, 0
}

func (n *inode) countBytes() int64 {
	total := int64(len(n.data))
	for _, child := range n.entries {
		total += child.countBytes()
	}
	return total
}

// crash returns a fully durable tree with a random subset of the unsynced changes.
func (n *inode) crash(random *rand.Rand) *inode {
	drawSurvival := func() bool { return random != nil && random.IntN(2) == 0 }
	result := &inode{number: n.number, entries: maps.Clone(n.durableEntries), badOffsets: n.badOffsets}
	if n.entries != nil {
		for _, change := range n.unsyncedChanges {
			if drawSurvival() {
				change.applyTo(result.entries)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(result.entries)) {
			result.entries[name] = result.entries[name].crash(random)
		}
		result.syncEntries()
		return result
	}
	result.times = n.durableTimes
	if n.times != n.durableTimes && drawSurvival() {
		result.times = n.times
	}
	result.durableTimes = result.times
	result.data = slices.Clone(n.durableData)
	if drawSurvival() {
		result.data = resizeBytes(result.data, len(n.data))
	}
	end := min(n.dirtyEnd, len(n.data), len(result.data))
	for offset := n.dirtyStart / sectorBytes * sectorBytes; offset < end; offset += sectorBytes {
		if drawSurvival() {
			copy(result.data[offset:], n.data[offset:min(offset+sectorBytes, end)])
		}
	}
	result.durableData = slices.Clone(result.data)
	return result
}

// clone deep-copies the tree. The map clones preserves the sharing of inodes.
func (n *inode) clone(clones map[*inode]*inode, numberOffset uint64) *inode {
	if n == nil || clones[n] != nil {
		return clones[n]
	}
	cloneEntries := func(entries map[string]*inode) map[string]*inode {
		entries = maps.Clone(entries)
		for name, child := range entries {
			entries[name] = child.clone(clones, numberOffset)
		}
		return entries
	}
	result := &inode{
		number: n.number + numberOffset, times: n.times, durableTimes: n.durableTimes,
		entries: cloneEntries(n.entries), durableEntries: cloneEntries(n.durableEntries),
		data: slices.Clone(n.data), durableData: slices.Clone(n.durableData),
		dirtyStart: n.dirtyStart, dirtyEnd: n.dirtyEnd, badOffsets: n.badOffsets,
	}
	for _, change := range n.unsyncedChanges {
		result.unsyncedChanges = append(result.unsyncedChanges, cloneEntries(change))
	}
	clones[n] = result
	return result
}
