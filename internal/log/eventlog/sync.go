package eventlog

import (
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
)

const tailFileName = "tail"

// syncState describes the content of the tail file.
type syncState struct {
	sealedEnd, end api.Position
	// journaledEnd is the end of the records that were added to the Journal since, or 0.
	journaledEnd api.Position
	// tailBytes is the length of the valid records.
	tailBytes int64
	// isUncertain forces the next Sync. It is set by Open, because the previous process
	// may have been killed between a write and its fsync, and when Scrub finds damage.
	isUncertain bool
}

// appendTailRecord appends a record with rows and the mark that follows them.
func appendTailRecord(buffer []byte, mark event.Mark, rows []byte) []byte {
	return bincodec.AppendBytes(buffer, bincodec.EncodeEnvelope(formatVersion, append(event.AppendMark(nil, mark), rows...)))
}

// encodeTailFile returns a whole tail file. Its first record has no rows and
// fits in one sector, so overwriting it is atomic.
func encodeTailFile(tail *Block, end event.Mark) []byte {
	return appendTailRecord(appendTailRecord(nil, tail.previous, nil), end, tail.rows)
}

// decodeTailFile returns the events and the length of the valid prefix of a tail
// file. Records left from an earlier tail are invalid because they do not
// continue the chain. The only error is bincodec.ErrNewerFormat, for the first record:
// the bytes after any record can be the payload of an event in an earlier tail.
func decodeTailFile(data []byte) (tail Block, validBytes int, err error) {
	tail.columns = AllColumns
	hasher := tail.newHasher()
	for records := bincodec.NewReader(data); records.Len() > 0; validBytes = len(data) - records.Len() {
		payload, err := bincodec.DecodeEnvelope(records.Bytes(), formatVersion)
		if validBytes == 0 && errors.Is(err, bincodec.ErrNewerFormat) {
			return Block{}, 0, err
		}
		reader, extended := bincodec.NewReader(payload), tail
		mark, rows := event.ReadMark(reader), reader.Raw(reader.Len())
		if validBytes == 0 {
			extended.previous = mark
			hasher = extended.newHasher()
		}
		hasher.Write(rows)
		for view := new(row); view.parse(rows); rows = rows[view.countBytes():] {
			extended.appendRow(view)
		}
		if reader.Err() != nil || len(rows) > 0 || extended.isFullAt(extended.Len()) || extended.sumMark(hasher) != mark {
			break
		}
		tail = extended
	}
	return tail, validBytes, nil
}

func (l *Log) formatTailPath() string { return filepath.Join(l.directory, tailFileName) }

// Sync makes all events appended before the call durable and returns the durable
// end. It costs one fdatasync, one more if a block was sealed or a repair is incomplete, and none
// if nothing changed. It can be repeated after a full disk; a failed fsync is permanent.
func (l *Log) Sync() (api.Position, error) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if err := l.syncCurrentState(); err != nil {
		return 0, err
	}
	return l.synced.end, nil
}

func (l *Log) syncCurrentState() error {
	if err := l.CheckWritable(); err != nil {
		return err
	}
	if err := l.syncRepairedSegment(); err != nil {
		return err
	}
	current, err := l.storeCurrentState()
	if err != nil || current.end.Position == l.synced.end && !l.synced.isUncertain {
		return err
	}
	if err := l.syncChangedSegments(current); err != nil {
		return err
	}
	l.unsynced.releaseUpTo(current.sealedEnd())
	// A concurrent retainSegment or undoWrite may have consumed the error of a writeback.
	if err := l.CheckWritable(); err != nil {
		return err
	}
	return l.useFile(l.formatTailPath(), func(file vfs.File) error {
		if err := l.syncDirectory(); err != nil {
			return err
		}
		return l.syncTail(file, current)
	})
}

func (l *Log) syncChangedSegments(current *state) error {
	if l.synced.isUncertain && l.synced.sealedEnd == current.sealedEnd() {
		// The previous process may have shortened the active segment without an fsync.
		// After a power loss, the removed blocks would return and replace the tail.
		return l.syncSegment(current.findSegment(current.activeStart()))
	}
	for position := l.synced.sealedEnd + 1; position <= current.sealedEnd(); {
		segment := current.findSegment(position)
		if err := l.syncSegment(segment); err != nil {
			return err
		}
		position = segment.Last + 1
	}
	return nil
}

// syncSegment treats a missing file like a deletion just after the fsync. An empty segment needs no file.
func (l *Log) syncSegment(segment Range) error {
	err := l.useExistingFile(l.formatSegmentPath(segment.First), func(file vfs.File) error { return l.recordFailure(file.Sync()) })
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if segment.First <= segment.Last && !l.state.Load().isAbsent(segment.First) {
		l.damage.add(segment)
	}
	return nil
}

func (l *Log) syncDirectory() error {
	if !l.isDirectoryDirty.Swap(false) {
		return nil
	}
	return l.recordFailure(l.fs.SyncDir(l.directory))
}

// syncTail appends the new rows to the tail file, or overwrites it if its events are now in a durable block.
func (l *Log) syncTail(file vfs.File, current *state) error {
	size, err := file.Size()
	if err != nil {
		return err
	}
	var data []byte
	tail, offset := &current.tail, l.synced.tailBytes
	if offset == 0 || size < offset || l.synced.sealedEnd != current.sealedEnd() {
		data, offset = encodeTailFile(tail, current.end), 0
	} else if l.synced.end != current.end.Position {
		data = appendTailRecord(nil, current.end, tail.rows[tail.findRowOffset(int(l.synced.end-current.sealedEnd())):])
	}
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	if err := l.recordFailure(file.Sync()); err != nil {
		return err
	}
	l.rewrittenTail.releaseFile()
	l.synced = syncState{sealedEnd: current.sealedEnd(), end: current.end.Position, tailBytes: offset + int64(len(data))}
	return nil
}
