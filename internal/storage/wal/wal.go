// Package wal is a write-ahead log of opaque records in pre-zeroed, recycled files.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"

	"github.com/kolvana/realmlog/internal/vfs"
)

// Sequence numbers the records of a Log, from 1.
type Sequence uint64

// Options configures a Log. A zero field selects its default.
type Options struct {
	// MinFileBytes is the size of the first file. Files grow with the bytes
	// between two releases, up to MaxFileBytes, so a quiet node allocates little.
	MinFileBytes, MaxFileBytes int64
}

const (
	defaultMinFileBytes = 256 << 10
	defaultMaxFileBytes = 8 << 20
	maxRecordBytes      = 1 << 30
	maxRetainedBuffer   = 4 << 20
)

// Log is a write-ahead log.
//
// Each record is synced before the next is written, so only the last record can
// be torn. An invalid record that is followed by a valid one is therefore damage
// to synced data. Damage to the last record alone looks like a torn write, and
// only the node's peers can detect it.
//
// Files are allocated and zeroed ahead of time, so that fdatasync has no
// metadata to write. No record ends beyond the size in its file's header, so a
// truncated file never looks like a torn write.
type Log struct {
	fs        vfs.FS
	directory string
	options   Options

	// Only Write, StartWrite and Close use these fields.
	offset  int64
	buffer  []byte
	failure error
	// mayBeUnlinked means that replaceEmptyFile failed, possibly after its rename, so current must take no record.
	mayBeUnlinked bool

	// directoryMutex serializes changes to the directory. It is taken before mutex.
	directoryMutex sync.Mutex
	freePaths      []string

	// mutex is never held during I/O.
	mutex sync.Mutex
	// completed holds the files before current, oldest first.
	completed []completedFile
	// next is nil until Prepare has run.
	current, next *openFile
	// usedBytes is the part of current that can take no further record.
	usedBytes    int64
	lastSequence Sequence
}

type completedFile struct {
	number uint64
	size   int64
	// end is the sequence after the file's last record.
	end Sequence
}

type openFile struct {
	vfs.File
	number uint64
	size   int64
	salt   salt
}

// Open opens or creates the log in directory and passes each record to visit,
// which may keep the slice. Every visited record is durable when Open returns.
// Damage to synced records is codec.ErrCorrupt.
func Open(fs vfs.FS, directory string, options Options, visit func(Sequence, []byte) error) (*Log, error) {
	options.MaxFileBytes = max(cmp.Or(options.MaxFileBytes, defaultMaxFileBytes), 2*firstRecordOffset)
	options.MinFileBytes = min(max(cmp.Or(options.MinFileBytes, defaultMinFileBytes), 2*firstRecordOffset), options.MaxFileBytes)
	log := &Log{fs: fs, directory: directory, options: options, offset: firstRecordOffset}
	if err := log.recoverFiles(visit); err != nil {
		return nil, errors.Join(fmt.Errorf("open WAL %s: %w", directory, err), log.Close())
	}
	return log, nil
}

// Write appends record and syncs it. After syscall.ENOSPC from a write the call
// may be repeated; any other failure, and a failed sync of record, is permanent.
// Write must not run concurrently with itself or Close.
func (l *Log) Write(record []byte) (Sequence, error) {
	if l.failure != nil {
		return 0, l.failure
	}
	if len(record) > maxRecordBytes {
		return 0, fmt.Errorf("WAL record has %d bytes; the limit is %d", len(record), maxRecordBytes)
	}
	if err := l.writeRecord(record); err != nil {
		if !errors.Is(err, syscall.ENOSPC) {
			l.failure = err
		}
		return 0, err
	}
	return l.finishWrite(l.current.Sync())
}

// AsyncWriter is implemented by vfs.AsyncWriter.
type AsyncWriter interface {
	StartWrite(file vfs.File, data []byte, offset int64, done func(error))
}

// StartWrite is Write without blocking. It passes the outcome to done, perhaps
// before it returns, and counts as running until then. After vfs.ErrIncompleteWrite,
// as for a record that needs a new file, the caller passes the record to Write.
func (l *Log) StartWrite(writer AsyncWriter, record []byte, done func(Sequence, error)) {
	if l.failure != nil || l.mayBeUnlinked || l.offset+recordHeaderBytes+int64(len(record)) > l.current.size {
		done(0, vfs.ErrIncompleteWrite)
		return
	}
	l.buffer = encodeRecord(l.buffer, l.current.salt, l.lastSequence+1, record)
	writer.StartWrite(l.current.File, l.buffer, l.offset, func(err error) {
		if errors.Is(err, vfs.ErrIncompleteWrite) {
			done(0, err)
		} else {
			done(l.finishWrite(err))
		}
	})
}

// finishWrite records err, the outcome of the sync of l.buffer.
func (l *Log) finishWrite(err error) (Sequence, error) {
	if err != nil {
		l.failure = vfs.MarkPermanent(err)
		return 0, l.failure
	}
	l.offset += int64(len(l.buffer))
	if cap(l.buffer) > maxRetainedBuffer {
		l.buffer = nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedBytes = l.offset
	l.lastSequence++
	return l.lastSequence, nil
}

func (l *Log) writeRecord(record []byte) error {
	recordBytes := recordHeaderBytes + int64(len(record))
	if l.offset > firstRecordOffset && l.offset+recordBytes > l.current.size {
		if err := l.switchFile(); err != nil {
			return err
		}
	}
	if l.offset+recordBytes > l.current.size || l.mayBeUnlinked {
		if err := l.replaceEmptyFile(l.offset + recordBytes); err != nil {
			return err
		}
	}
	l.buffer = encodeRecord(l.buffer, l.current.salt, l.lastSequence+1, record)
	_, err := l.current.WriteAt(l.buffer, l.offset)
	return err
}

func (l *Log) switchFile() error {
	l.markCurrentFull()
	if err := l.Prepare(); err != nil {
		return err
	}
	previous := l.current
	l.mutex.Lock()
	l.completed = append(l.completed, completedFile{number: previous.number, size: previous.size, end: l.lastSequence + 1})
	l.current, l.next, l.usedBytes = l.next, nil, 0
	l.mutex.Unlock()
	l.offset = firstRecordOffset
	return previous.Close()
}

// Close closes the files. It must not run concurrently with any other method.
func (l *Log) Close() (err error) {
	for _, file := range []*openFile{l.current, l.next} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	l.failure = fs.ErrClosed
	return err
}
