// Package wal is a write-ahead log of opaque records in preallocated, recycled files.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// Sequence numbers the records of a Log, from 1.
type Sequence uint64

// Record is the unit of writing.
type Record struct {
	Data []byte
	// Summary is small and is stored apart from Data, until the next record. See Loss.Summary.
	Summary []byte
}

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
// to synced data. For the last record, the checksums of its sectors tell
// damage from a torn write: see Loss.
//
// Files are allocated and filled ahead of time, so that fdatasync has no
// metadata to write. No record ends beyond the size in its file's header, so a
// truncated file never looks like a torn write.
type Log struct {
	fs        vfs.FS
	directory string
	options   Options
	loss      Loss

	// isLegacy means that new files have legacyVersion.
	isLegacy atomic.Bool
	// damagedNumber is the number of the newest file in which Scrub has found damage, or 0.
	damagedNumber atomic.Uint64

	// Only Write and Close use these fields.
	buffer         []byte
	checksumBuffer [4]byte
	failure        error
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
	number           uint64
	size             int64
	stamp            vfs.Stamp
	version          fileVersion
	hasInvalidSector bool
	// end is the sequence after the file's last record.
	end Sequence
}

type openFile struct {
	vfs.File
	number  uint64
	size    int64
	salt    salt
	path    string
	stamp   vfs.Stamp
	version fileVersion
	// hasInvalidSector excludes the file from recycling, because a torn write before that sector would look like damage.
	hasInvalidSector bool

	// Only Write uses the remaining fields. The last record ends at offset.
	offset int64
	// partialSector is the content from the last sector boundary to offset.
	partialSector []byte
	// precedingChecksum ends at that boundary.
	precedingChecksum [4]byte
}

func (f *openFile) hasRecord() bool { return f.offset > f.version.unitBytes() }

func (f *openFile) sectorIndex() int64 { return f.offset / f.version.unitBytes() }

func (f *openFile) complete(end Sequence) completedFile {
	return completedFile{number: f.number, size: f.size, stamp: f.stamp, version: f.version, hasInvalidSector: f.hasInvalidSector, end: end}
}

// advance moves offset to end, after sectors were written from the sector firstIndex on.
func (f *openFile) advance(end int64, sectors []byte, firstIndex int64) {
	unitBytes := f.version.unitBytes()
	boundary := (end/unitBytes - firstIndex) * sectorBytes
	if boundary > 0 {
		f.precedingChecksum = [4]byte(sectors[boundary-4:])
	}
	f.offset, f.partialSector = end, append(f.partialSector[:0], sectors[boundary:][:end%unitBytes]...)
}

// Open opens or creates the log in directory and passes each record to visit,
// which may keep the slice. Every visited record is durable when Open returns.
// Damage before the last valid record is bincodec.ErrCorrupt; for anything after it, see Loss.
func Open(fs vfs.FS, directory string, options Options, visit func(Sequence, []byte) error) (*Log, error) {
	options.MaxFileBytes = max(cmp.Or(options.MaxFileBytes, defaultMaxFileBytes), 2*sectorBytes)
	options.MinFileBytes = min(max(cmp.Or(options.MinFileBytes, defaultMinFileBytes), 2*sectorBytes), options.MaxFileBytes)
	log := &Log{fs: fs, directory: directory, options: options}
	if err := log.recoverFiles(visit); err != nil {
		return nil, errors.Join(fmt.Errorf("open WAL %s: %w", directory, err), log.Close())
	}
	return log, nil
}

// UpgradeFormat makes the next record start a file of the latest version. Until then, a log that was opened in
// the legacy version stays readable by the release that wrote it, and damage to its last record can look torn.
func (l *Log) UpgradeFormat() { l.isLegacy.Store(false) }

func (l *Log) selectVersion() fileVersion {
	if l.isLegacy.Load() {
		return legacyVersion
	}
	return latestVersion
}

// hasRoom reports whether the current file can take record.
func (l *Log) hasRoom(record Record) bool {
	file := l.current
	return file.version == l.selectVersion() && file.version.countSectors(file.offset+record.countBytes()) <= file.size/sectorBytes
}

// Write appends record and syncs it. After syscall.ENOSPC the call may be repeated with the same
// record. That does not trust a failed sync, because it writes all sectors again. Any other failure is permanent.
// Write must not run concurrently with itself or Close.
func (l *Log) Write(record Record) (Sequence, error) {
	if l.failure != nil {
		return 0, l.failure
	}
	if len(record.Data) > maxRecordBytes {
		return 0, fmt.Errorf("WAL record has %d bytes; the limit is %d", len(record.Data), maxRecordBytes)
	}
	if err := l.commitRecord(record); err != nil {
		if !errors.Is(err, syscall.ENOSPC) {
			l.failure = err
		}
		return 0, err
	}
	return l.finishWrite(record), nil
}

func (l *Log) commitRecord(record Record) error {
	if err := l.writeRecord(record); err != nil {
		return err
	}
	if err := l.current.Sync(); err != nil {
		return err
	}
	return l.confirmRecord()
}

// encodeRecord sets l.buffer to the sectors that append record to file.
func (l *Log) encodeRecord(file *openFile, record Record) {
	content := record.appendTo(append(l.buffer[:0], file.partialSector...), file.salt, l.lastSequence+1)
	l.buffer = file.version.encodeSectors(content, file.sectorIndex())
}

// computeFileOffset returns where l.buffer belongs.
func (l *Log) computeFileOffset() int64 { return l.current.sectorIndex() * sectorBytes }

// finishWrite advances the log past record, which is durable.
func (l *Log) finishWrite(record Record) Sequence {
	file := l.current
	file.advance(file.offset+recordHeaderBytes+int64(len(record.Data)), l.buffer, file.sectorIndex())
	if cap(l.buffer) > maxRetainedBuffer {
		l.buffer = nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usedBytes = file.offset
	l.lastSequence++
	return l.lastSequence
}

// confirmRecord follows the sync of a record. It ensures that Open would return the record or report a Loss.
func (l *Log) confirmRecord() error {
	// The progress comes first, so that a restart also detects what the check does.
	progressErr := l.recordProgress(l.lastSequence + 1)
	if err := cmp.Or(l.checkCurrentFile(), progressErr); err != nil || l.current.hasRecord() {
		return err
	}
	// This reveals the deletion of the new file also after a power loss.
	return l.fs.SyncTimes(l.progressPath())
}

func (l *Log) writeRecord(record Record) error {
	if l.current.hasRecord() && (!l.hasRoom(record) || l.current.number == l.damagedNumber.Load()) {
		if err := l.switchFile(); err != nil {
			return err
		}
	}
	if !l.hasRoom(record) || l.mayBeUnlinked {
		return l.replaceEmptyFile(record)
	}
	l.encodeRecord(l.current, record)
	_, err := l.current.WriteAt(l.buffer, l.computeFileOffset())
	return err
}

func (l *Log) switchFile() error {
	l.markCurrentFull()
	if err := l.Prepare(); err != nil {
		return err
	}
	previous := l.current
	l.mutex.Lock()
	l.completed = append(l.completed, previous.complete(l.lastSequence+1))
	l.current, l.next, l.usedBytes = l.next, nil, 0
	l.mutex.Unlock()
	// The new modification time makes a tool that restores only changed files restore this one too.
	// Otherwise it could empty the next file and leave no trace in a file with records.
	return errors.Join(previous.touch(), previous.Close())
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
