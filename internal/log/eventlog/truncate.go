package eventlog

import (
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// Truncate durably removes the events above position after, and makes the rest
// durable. A crash during the call leaves a prefix of the old log that reaches
// after. It fails with bincodec.ErrCorrupt if after is inside a damaged block, and
// with ErrNotLocal if it is inside an absent range.
func (l *Log) Truncate(after api.Position) error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	// This leaves no pending block, because the caller is the only writer.
	if err := l.syncCurrentState(); err != nil || after >= l.End() {
		return err
	}
	if err := l.resetJournal(); err != nil {
		return err
	}
	l.writeMutex.Lock()
	defer l.writeMutex.Unlock()
	next, err := l.buildTruncatedState(after)
	if err != nil {
		return err
	}
	// The new tail file comes first: it has the remaining events of the block
	// that is split, and it declares all later blocks unsynced.
	data := encodeTailFile(&next.tail, next.end)
	if err := l.replaceTailFile(data); err != nil {
		return err
	}
	l.synced, l.hasher = syncState{sealedEnd: next.sealedEnd(), end: after, tailBytes: int64(len(data))}, nil
	l.layoutMutex.Lock()
	l.damage.remove(Range{next.sealedEnd() + 1, math.MaxInt64})
	l.publishState(next)
	l.layoutMutex.Unlock()
	return l.recordFailure(l.removeExcess(next))
}

// replaceTailFile replaces the tail file atomically. A failure is permanent
// unless the old file is certain to be still in place.
func (l *Log) replaceTailFile(data []byte) error {
	before, _ := l.fs.Stamp(l.formatTailPath())
	err := vfs.WriteFileAtomic(l.fs, l.formatTailPath(), data)
	if after, _ := l.fs.Stamp(l.formatTailPath()); errors.Is(err, syscall.ENOSPC) && after == before {
		return err
	}
	return l.recordFailure(err)
}

func (l *Log) buildTruncatedState(after api.Position) (*state, error) {
	current := l.state.Load()
	tail, err := l.readTailAt(current, after)
	if err != nil {
		return nil, err
	}
	lastSealed := max(1, tail.previous.Position)
	var index segmentIndex
	if current.isAbsent(lastSealed) {
		lastSealed = tail.First()
	} else {
		index, err = l.loadIndex(current, current.findSegment(lastSealed))
		if err != nil {
			return nil, err
		}
	}
	index = slices.Clip(index[:index.search(tail.First())])
	next := &state{
		markers:       current.markers,
		generation:    l.cache.lastGeneration.Add(1),
		segmentStarts: slices.Clip(current.segmentStarts[:current.countSegments(lastSealed)]),
		activeIndex:   index, activeBytes: index.findEndOffset(),
		tail: *tail, end: tail.computeMark(),
	}
	next.removeAbsentAfterEnd()
	return next, nil
}

// removeExcess durably removes the segments, index files and blocks beyond the sealed end of kept.
func (l *Log) removeExcess(kept *state) error {
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		starts := parseSegmentStarts(name)
		return starts == nil || slices.Max(starts) <= kept.activeStart()
	})
	if err := l.removeFiles(names); err != nil {
		return err
	}
	if err := l.storeMarkers(kept); err != nil {
		return err
	}
	if err := l.eraseEnclosedBlocks(kept); err != nil {
		return err
	}
	return l.shortenIfExists(l.formatSegmentPath(kept.activeStart()), kept.activeBytes)
}

// removeFiles durably removes the named files of the log.
func (l *Log) removeFiles(names []string) error {
	for _, name := range names {
		if err := l.fs.Remove(filepath.Join(l.directory, name)); err != nil {
			return err
		}
	}
	if len(names) == 0 {
		return nil
	}
	return l.fs.SyncDir(l.directory)
}

// eraseEnclosedBlocks invalidates the removed blocks that shortening the active
// segment would leave, because a relocated block follows them in the file.
func (l *Log) eraseEnclosedBlocks(kept *state) error {
	unusedBytes := kept.activeBytes
	for _, block := range kept.activeIndex {
		unusedBytes -= block.length
	}
	// A scan returns one copy of each block, and a repair may have left several.
	for unusedBytes > 0 {
		blocks, err := l.scanSegment(Range{kept.activeStart(), math.MaxInt64}, vfs.SalvageFile)
		blocks = slices.DeleteFunc(blocks, func(block scannedBlock) bool { return block.header.End.Position <= kept.sealedEnd() })
		if err != nil || len(blocks) == 0 {
			return err
		}
		err = l.useExistingFile(l.formatSegmentPath(kept.activeStart()), func(file vfs.File) error {
			for _, block := range blocks {
				if _, err := file.WriteAt(make([]byte, prefixBytes), block.offset); err != nil {
					return err
				}
			}
			return file.Sync()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *Log) shortenIfExists(path string, maxBytes int64) error {
	err := l.useExistingFile(path, func(file vfs.File) error { return shortenFile(file, maxBytes) })
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// shortenFile durably removes the bytes of file beyond maxBytes.
func shortenFile(file vfs.File, maxBytes int64) error {
	if size, err := file.Size(); err != nil || size <= maxBytes {
		return err
	}
	if err := file.Truncate(maxBytes); err != nil {
		return err
	}
	return file.Sync()
}
