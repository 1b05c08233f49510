// Package disk stores the consensus state of one node on a vfs.FS. It starts no goroutine.
//
// The directory holds:
//
//	identity      the realm and node names; its file stamp reveals a copied directory
//	wal/          every wire.Record: entries, Raft state, recovery state and checkpoints
//	wal.damaged/  an unreadable WAL, kept until the node has caught up
package disk

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/wal"
)

const (
	walName        = "wal"
	damagedWALName = "wal.damaged"
	// maxRetainedBuffer is the size of the largest encoding buffer that is reused.
	maxRetainedBuffer = 4 << 20
)

// Options configures a Disk.
type Options struct {
	FS          vfs.FS
	Directory   string
	Realm, Node string
	Logger      *slog.Logger
	WAL         wal.Options
	// KeepDropped, if set, is called by Write before a record whose Dropped is not empty.
	KeepDropped func(wire.Dropped)
}

// Disk is the open consensus directory of a node.
type Disk struct {
	options        Options
	log            *wal.Log
	buffer         []byte
	summarizer     summarizer
	repeater       stateRepeater
	isFormatRaised bool
	// appliedFile is nil if it could not be opened.
	appliedFile vfs.File
	// keptRecord is the record being written, once KeepDropped has been called for it.
	keptRecord *wire.Record
	// spans describes the records from the first one with an entry after the checkpoint.
	spans []span
	// releaseBefore is the sequence for the next Maintain to release, or 0.
	releaseBefore atomic.Uint64
	// damaged is the state of the last record; recovered asks Maintain to remove the damaged WAL.
	damaged   bool
	recovered atomic.Bool
}

type span struct {
	sequence  wal.Sequence
	lastIndex uint64
}

// Open opens or creates the directory and returns the fold of its records, in
// which State is never nil. Damage is reported in State.Damage. A directory of
// another node or of a later release is an error, and is left unchanged.
func Open(options Options) (*Disk, *wire.Record, error) {
	d := &Disk{options: options}
	identity, err := d.checkIdentity()
	if err != nil {
		return nil, nil, err
	}
	stored, err := d.replayWAL()
	lost := errors.Is(err, bincodec.ErrCorrupt)
	var salvaged *wire.Record
	if lost {
		salvaged = d.salvageState()
		options.Logger.Error("the WAL is damaged; this node catches up from its peers", "has_vote_floor", salvaged != nil, "error", err)
		stored, err = d.replaceWAL()
	}
	if err != nil {
		return nil, nil, err
	}
	if salvaged != nil {
		stored, err = salvaged, d.Write(salvaged)
	} else if stored.State == nil {
		// The identity file is created after the first record, so with that file an empty WAL has lost records.
		err = d.writeFirstRecord(stored, lost || identity != identityMissing)
	}
	if err == nil {
		err = d.checkStamp(stored, identity)
	}
	if err == nil {
		err = d.recordLoss(stored)
	}
	if err != nil {
		return nil, nil, errors.Join(err, d.Close())
	}
	d.openApplied(stored)
	return d, stored, nil
}

func (d *Disk) joinPath(name string) string { return filepath.Join(d.options.Directory, name) }

// WALDirectory returns the directory of the files that Write writes.
func (d *Disk) WALDirectory() string { return d.joinPath(walName) }

func (d *Disk) writeFirstRecord(stored *wire.Record, lost bool) error {
	stored.State = &wire.State{Realm: d.options.Realm, Node: d.options.Node}
	if lost {
		stored.State.Damage = wire.DamageCorrupt
	}
	return d.Write(stored)
}

func (d *Disk) replayWAL() (stored *wire.Record, err error) {
	stored, d.spans, d.summarizer = &wire.Record{}, nil, summarizer{}
	d.releaseBefore.Store(0)
	var lastSequence wal.Sequence
	d.log, err = wal.Open(d.options.FS, d.WALDirectory(), d.options.WAL, func(sequence wal.Sequence, data []byte) error {
		// The copy lets the content of a whole WAL file be freed.
		record, err := wire.DecodeRecord(slices.Clone(data))
		if errors.Is(err, bincodec.ErrMalformed) {
			return fmt.Errorf("%w: record %d: %w", bincodec.ErrCorrupt, sequence, err)
		} else if err != nil {
			return err
		}
		lastSequence = sequence
		foldRecord(stored, record)
		d.summarizer.addRecord(record)
		d.trackRecord(sequence, record)
		if record.State == nil {
			return nil
		}
		d.summarizer.summary.LastEntry = cmp.Or(record.State.LastEntry, d.summarizer.summary.LastEntry)
		return d.checkOwner(record.State.Realm, record.State.Node)
	})
	if err != nil || lastSequence == 0 {
		return stored, err
	}
	if err := checkFold(stored, d.summarizer.summary.LastEntry.Index); err != nil {
		return nil, errors.Join(err, d.log.Close())
	}
	return stored, nil
}

func (d *Disk) replaceWAL() (*wire.Record, error) {
	fs := d.options.FS
	if err := fs.Remove(d.joinPath(damagedWALName)); err != nil {
		return nil, err
	}
	if err := fs.Rename(d.WALDirectory(), d.joinPath(damagedWALName)); err != nil {
		return nil, err
	}
	if err := fs.SyncDir(d.options.Directory); err != nil {
		return nil, err
	}
	return d.replayWAL()
}

func foldRecord(stored, record *wire.Record) {
	stored.Version, stored.HardState = record.Version, record.HardState
	if record.State != nil {
		stored.State = record.State
	}
	if record.ResetsLog {
		stored.Entries = nil
	}
	stored.Entries = wire.SpliceEntries(stored.Entries, record.Entries)
	if record.Checkpoint != nil {
		stored.Checkpoint = record.Checkpoint
		stored.Entries = slices.DeleteFunc(stored.Entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= record.Checkpoint.Index })
	}
}

// checkFold detects missing files at the start of the WAL, which the WAL itself takes for released ones.
// The parameter writtenIndex is the last index of the log when the last record was written.
func checkFold(stored *wire.Record, writtenIndex uint64) error {
	var checkpointIndex uint64
	if stored.Checkpoint != nil {
		checkpointIndex = stored.Checkpoint.Index
	}
	lastIndex := checkpointIndex
	for _, entry := range stored.Entries {
		lastIndex++
		if entry.GetIndex() != lastIndex {
			return fmt.Errorf("%w: the WAL lacks Raft entry %d", bincodec.ErrCorrupt, lastIndex)
		}
	}
	// If no entry followed those of a missing file, there is no gap.
	if writtenIndex > lastIndex {
		return fmt.Errorf("%w: the WAL lacks Raft entries %d to %d", bincodec.ErrCorrupt, lastIndex+1, writtenIndex)
	}
	if commit := stored.HardState.Commit; commit < checkpointIndex || commit > lastIndex {
		return fmt.Errorf("%w: commit index %d is outside the WAL's range [%d, %d]", bincodec.ErrCorrupt, commit, checkpointIndex, lastIndex)
	}
	if stored.State == nil {
		return fmt.Errorf("%w: the WAL has no state record", bincodec.ErrCorrupt)
	}
	return nil
}

// Write makes record durable with one write and one sync. After syscall.ENOSPC
// it may be repeated. Any other error is permanent, and the process must end.
func (d *Disk) Write(record *wire.Record) error {
	if !record.Dropped.IsEmpty() && record != d.keptRecord && d.options.KeepDropped != nil {
		d.keptRecord = record
		d.options.KeepDropped(record.Dropped)
	}
	sequence, err := d.log.Write(d.encodeRecord(record))
	if err != nil {
		return fmt.Errorf("write the Raft WAL: %w", err)
	}
	d.keptRecord = nil
	d.repeater.addRecord(record)
	d.trackRecord(sequence, record)
	return nil
}

func (d *Disk) encodeRecord(record *wire.Record) wal.Record {
	d.summarizer.addRecord(record)
	encoded := *record
	if state := d.repeater.selectState(record); state != nil {
		encoded.State = new(*state)
		encoded.State.LastEntry = d.summarizer.summary.LastEntry
	}
	data := wire.AppendRecord(d.buffer[:0], &encoded)
	if cap(data) <= maxRetainedBuffer {
		d.buffer = data
	}
	if d.isFormatRaised {
		d.log.UpgradeFormat()
	}
	return wal.Record{Data: data, Summary: d.summarizer.encodeSummary()}
}

func (d *Disk) trackRecord(sequence wal.Sequence, record *wire.Record) {
	if count := len(record.Entries); count > 0 {
		d.spans = append(d.spans, span{sequence: sequence, lastIndex: record.Entries[count-1].GetIndex()})
	}
	if record.State != nil {
		if record.State.Damage != 0 {
			// An earlier recovery, also one replayed from a corrupt WAL, does not cover this damage.
			d.recovered.Store(false)
		} else if d.damaged {
			d.recovered.Store(true)
		}
		d.damaged = record.State.Damage != 0
		if record.State.Membership.Format >= format.V2 {
			// From now on, no node of the realm can return to a release without that format.
			d.isFormatRaised = true
		}
	}
	if record.Checkpoint == nil {
		return
	}
	for len(d.spans) > 0 && d.spans[0].lastIndex <= record.Checkpoint.Index {
		d.spans = d.spans[1:]
	}
	if len(d.spans) > 0 {
		sequence = d.spans[0].sequence
	}
	d.releaseBefore.Store(uint64(sequence))
}

// NeedsMaintenance reports whether Maintain has work.
func (d *Disk) NeedsMaintenance() bool {
	return d.releaseBefore.Load() != 0 || d.recovered.Load() || d.log.NeedsPrepare()
}

// Maintain drops the WAL behind the last checkpoint and allocates its next file.
// It may run concurrently with Write, and be repeated after syscall.ENOSPC.
func (d *Disk) Maintain() error {
	if before := d.releaseBefore.Load(); before != 0 {
		if err := d.log.Release(wal.Sequence(before)); err != nil {
			return err
		}
		d.releaseBefore.CompareAndSwap(before, 0)
	}
	if d.recovered.Swap(false) {
		if err := d.options.FS.Remove(d.joinPath(damagedWALName)); err != nil {
			d.recovered.Store(true)
			return err
		}
	}
	if d.log.NeedsPrepare() {
		return d.log.Prepare()
	}
	return nil
}

// CheckFiles is wal.Log.CheckFiles.
func (d *Disk) CheckFiles() (isTouched bool, err error) { return d.log.CheckFiles() }

// ScrubWAL is wal.Log.Scrub.
func (d *Disk) ScrubWAL() (isDamaged bool, _ error) { return d.log.Scrub() }

// Close closes the files. It must not run concurrently with any other method.
func (d *Disk) Close() error {
	if d.appliedFile != nil {
		_ = d.appliedFile.Close()
	}
	return d.log.Close()
}
