// Package tailjournal makes the newest events of many logs durable with one sync.
// docs/internals/formats.md describes its files.
package tailjournal

import (
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// maxPendingBytes bounds the records that wait for a Commit.
const maxPendingBytes = 16 << 20

// Options configure a Journal. The zero value selects the defaults.
type Options struct {
	// IsEnabled, unless nil, must return true for a record to be added.
	IsEnabled func() bool
	// BytesPerLog is the mean size of a log's records, before compression, at which a checkpoint is due. Default: 1 MiB.
	BytesPerLog int
}

// Journal is a write-ahead log whose records each belong to one named log.
//
// Invariant: what a log had at a call of Log.Add that a successful Commit has followed
// is in the log's own synced files, or in those and the journal's files together.
//
// Commit appends to the active file. A checkpoint retires that file, syncs each log that has a
// record in it, and only then deletes it. Open retires all files, so none is written by two processes.
//
// A file ends at its first invalid frame. After a power loss that frame was not committed. After damage
// the logs are shorter, exactly as after damage to their own tail files.
//
// AdvanceCheckpoint is for one caller at a time. The other methods are safe for concurrent use.
type Journal struct {
	fs        vfs.FS
	directory string
	options   Options

	// fileMutex guards active and nextNumber, and is held during their I/O. It precedes mutex.
	fileMutex  sync.Mutex
	active     *activeFile
	nextNumber uint64

	mutex   sync.Mutex
	failure error
	// pending has the records that no Commit has completed, in order.
	pending      []record
	pendingBytes int
	// activeLogs and activeBytes describe the records of pending and of the active file.
	activeLogs  map[string]bool
	activeBytes int
	// retiredLogs has each log that may have a record in a retired file, and recovered those records that Open found valid.
	retiredLogs map[string]bool
	recovered   map[string][][]byte

	// The remaining fields belong to AdvanceCheckpoint.

	// retiredPaths is oldest first, and unsyncedLogs the part of retiredLogs that is not yet synced.
	retiredPaths, unsyncedLogs []string
	// activeSince is when the active file was first seen with a record, or zero.
	activeSince time.Time
}

// Open reads the journal in directory, which it creates at the first Commit.
func Open(filesystem vfs.FS, directory string, options Options) (*Journal, error) {
	j := &Journal{
		fs: filesystem, directory: directory, options: options,
		activeLogs: map[string]bool{}, retiredLogs: map[string]bool{}, recovered: map[string][][]byte{},
	}
	if err := j.recoverFiles(); err != nil {
		return nil, fmt.Errorf("open the tail journal %s: %w", directory, err)
	}
	j.unsyncedLogs = slices.Sorted(maps.Keys(j.retiredLogs))
	return j, nil
}

// Commit makes all added records durable. It can be repeated after a failed write; a failed fsync is permanent.
func (j *Journal) Commit() error {
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	j.mutex.Lock()
	records := j.pending
	byteCount := j.pendingBytes
	err := j.failure
	j.mutex.Unlock()
	if err != nil || len(records) == 0 {
		return err
	}
	if err := j.writeFrame(records); err != nil {
		return err
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.pending = slices.Clone(j.pending[len(records):])
	j.pendingBytes -= byteCount
	return nil
}

// recordFailure makes a non-nil err the result of all later commits.
func (j *Journal) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.failure == nil {
		j.failure = fmt.Errorf("tail journal %s is not writable: %w", j.directory, vfs.MarkPermanent(err))
	}
	return j.failure
}

// CheckWritable returns the error that has made the journal permanently unwritable, or nil.
func (j *Journal) CheckWritable() error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.failure
}

// Close waits for a running Commit and refuses later ones. It does not sync.
func (j *Journal) Close() error {
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	_ = j.recordFailure(fs.ErrClosed)
	return j.closeActiveFile()
}

// Log is the part of a Journal that belongs to one log. It implements eventlog.Journal.
type Log struct {
	journal *Journal
	name    string
}

// SelectLog returns the part of the log called name.
func (j *Journal) SelectLog(name string) Log { return Log{journal: j, name: name} }

// ListRecovered implements eventlog.Journal.
func (l Log) ListRecovered() [][]byte {
	l.journal.mutex.Lock()
	defer l.journal.mutex.Unlock()
	return l.journal.recovered[l.name]
}

// Add implements eventlog.Journal. It refuses while checkpoints or commits fall behind, which bounds disk space and memory.
func (l Log) Add(data []byte, isFirst bool) (isAdded bool) {
	j := l.journal
	if j.options.IsEnabled != nil && !j.options.IsEnabled() {
		return false
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.pendingBytes >= maxPendingBytes || j.activeBytes >= 2*j.computeCheckpointBytes() {
		return false
	}
	j.addRecord(record{logName: l.name, isFirst: isFirst, data: data})
	return true
}

// Reset implements eventlog.Journal.
func (l Log) Reset() error {
	j := l.journal
	j.mutex.Lock()
	hasRecords := j.activeLogs[l.name] || j.retiredLogs[l.name]
	if hasRecords {
		j.addRecord(record{logName: l.name, isFirst: true})
	}
	j.mutex.Unlock()
	if !hasRecords {
		return nil
	}
	return j.Commit()
}

// addRecord requires mutex.
func (j *Journal) addRecord(added record) {
	if added.isFirst {
		delete(j.recovered, added.logName)
	}
	j.pending = append(j.pending, added)
	j.pendingBytes += len(added.data)
	j.activeLogs[added.logName] = true
	j.activeBytes += len(added.data)
}
