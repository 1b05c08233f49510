package eventlog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	defaultSegmentBytes = 16 << 20
	defaultCacheBytes   = 8 << 20
)

// Options configure a Log. The zero value selects the defaults.
type Options struct {
	// Cache is shared by the logs of a node. Default: a private cache of 8 MiB.
	Cache *Cache
	// SegmentBytes is the size after which a new segment starts. Default: 16 MiB.
	SegmentBytes int64
	// SegmentLimit, unless it is nil or 0, lowers SegmentBytes. It may change while the log is open.
	SegmentLimit *atomic.Int64
	// EncodeInBackground lets Append leave full blocks to a goroutine, which more
	// than halves its duration. A node sets it; a simulation must not, because it
	// has no goroutines. See journal/append-throughput.md.
	EncodeInBackground bool
	// Remote, unless nil, reads the positions that the log does not store.
	Remote Remote
	// Journal, unless nil, enables AddToJournal. A log that has used one lacks events without it.
	Journal Journal
}

// LimitSegmentBytes returns segmentBytes, or a lower Options.SegmentLimit.
func LimitSegmentBytes(segmentBytes int64, limit *atomic.Int64) int64 {
	if limit == nil {
		return segmentBytes
	}
	return min(segmentBytes, cmp.Or(limit.Load(), segmentBytes))
}

// Open opens or creates the log in directory. It reads only the last synced
// segment and later ones, and keeps the longest valid prefix of unsynced events.
// Damage to synced blocks is reported by Damaged. Damage to the tail file
// shortens the log, which the caller detects by comparing End with its own record.
func Open(filesystem vfs.FS, directory string, options Options) (*Log, error) {
	l := &Log{fs: filesystem, directory: directory, cache: options.Cache, segmentBytes: max(1, cmp.Or(options.SegmentBytes, defaultSegmentBytes))}
	l.encodesInBackground, l.remote = options.EncodeInBackground, options.Remote
	l.journal, l.segmentLimit = options.Journal, options.SegmentLimit
	if l.cache == nil {
		l.cache = NewCache(defaultCacheBytes)
	}
	if err := l.recoverState(); err != nil {
		return nil, errors.Join(fmt.Errorf("open event log %s: %w", directory, err), l.Close())
	}
	return l, nil
}

func (l *Log) recoverState() error {
	if err := l.fs.MkdirAll(l.directory); err != nil {
		return err
	}
	names, err := l.fs.List(l.directory)
	if err != nil {
		return err
	}
	data, err := salvageAndReplace(l.fs, l.formatTailPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	tail, tailBytes, err := decodeTailFile(data)
	if err != nil {
		return err
	}
	l.synced = syncState{sealedEnd: tail.previous.Position, end: tail.Last(), tailBytes: int64(tailBytes), isUncertain: len(names) > 0}
	l.isDirectoryDirty.Store(true)
	recovered := &state{generation: l.cache.lastGeneration.Add(1), segmentStarts: listSegmentStarts(names), tail: tail}
	recovered.setAbsent(listCommittedMarkers(names, l.synced.sealedEnd, recovered.activeStart()))
	if err := l.recoverBlocks(recovered); err != nil {
		return err
	}
	recovered.removeAbsentAfterEnd()
	recovered.end = recovered.tail.computeMark()
	l.state.Store(recovered)
	for _, start := range recovered.segmentStarts {
		if _, exists := slices.BinarySearch(names, filepath.Base(l.formatSegmentPath(start))); !exists && start <= recovered.sealedEnd() && !recovered.isAbsent(start) {
			l.damage.add(recovered.findSegment(start))
		}
	}
	if err := l.shortenIfExists(l.formatTailPath(), int64(tailBytes)); err != nil {
		return err
	}
	if err := l.rewriteTailFile(int64(tailBytes)); err != nil {
		return err
	}
	if err := l.removeExcess(recovered); err != nil {
		return err
	}
	return l.replayJournal()
}

// rewriteRange writes the bytes of file from start to end again, so that the next
// fsync covers them. If the previous process ended at a failed fsync, Linux has
// marked their pages clean although they never reached the disk.
func rewriteRange(file vfs.File, start, end int64) error {
	data := make([]byte, end-start)
	_, err := file.ReadAt(data, start)
	if err == nil {
		_, err = file.WriteAt(data, start)
	}
	return err
}

// rewriteTailFile is rewriteRange for the tail file, which stays open until the next Sync.
func (l *Log) rewriteTailFile(byteCount int64) error {
	if byteCount == 0 {
		return nil
	}
	file, err := l.fs.Open(l.formatTailPath())
	if err != nil {
		return err
	}
	l.rewrittenTail = retainedFile{file}
	return rewriteRange(file, 0, byteCount)
}

// rewriteBlock is rewriteRange for an unsynced block. Its segment stays open until the next Sync.
func (l *Log) rewriteBlock(segmentStart api.Position, block extent) error {
	file, err := l.fs.Open(l.formatSegmentPath(segmentStart))
	if err != nil {
		return err
	}
	if err := l.retainSegment(Range{segmentStart, block.Last}, file); err != nil {
		return err
	}
	return rewriteRange(file, block.offset, block.endOffset())
}

func listSegmentStarts(names []string) []api.Position {
	starts := []api.Position{1}
	for _, name := range names {
		starts = append(starts, parseSegmentStarts(name)...)
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// recoverBlocks scans from the segment with the last synced block. It extends
// recovered by the blocks that continue the chain, and selects the active segment.
func (l *Log) recoverBlocks(recovered *state) error {
	starts := append(slices.Clone(recovered.segmentStarts), math.MaxInt64)
	firstNumber := max(1, recovered.countSegments(l.synced.sealedEnd)) - 1
	for number := firstNumber; starts[number] <= recovered.sealedEnd()+1 && number+1 < len(starts); number++ {
		if recovered.isAbsent(starts[number]) {
			if end, _ := recovered.findMarkerMark(starts[number+1] - 1); end.Position > recovered.sealedEnd() {
				recovered.tail = Block{previous: end, columns: AllColumns}
			}
			recovered.segmentStarts, recovered.activeIndex, recovered.activeBytes = slices.Clip(starts[:number+2]), nil, 0
			continue
		}
		blocks, err := l.scanSegment(Range{starts[number], starts[number+1] - 1}, salvageAndReplace)
		if err != nil {
			return err
		}
		var index segmentIndex
		for _, block := range blocks {
			if block.header.Previous == recovered.tail.previous {
				recovered.tail = Block{previous: block.header.End, columns: AllColumns}
				if err := l.rewriteBlock(starts[number], block.toExtent()); err != nil {
					return err
				}
			} else if block.header.End.Position > l.synced.sealedEnd {
				break
			}
			index = append(index, block.toExtent())
		}
		if len(index) == 0 && number > firstNumber {
			break
		}
		recovered.segmentStarts, recovered.activeIndex, recovered.activeBytes = slices.Clip(starts[:number+1]), index, index.findEndOffset()
		l.damage.add(index.findGaps(Range{starts[number], recovered.sealedEnd()})...)
	}
	return nil
}
