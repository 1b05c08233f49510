package disk

import (
	"encoding/binary"
	"path/filepath"

	"github.com/google/uuid"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/consensus/wire"
)

// The WAL learns that an entry is committed only with its next record, after the acknowledgement. The file
// appliedName learns it before, without a sync. So a restarted node can tell an acknowledged entry from an
// uncommitted one. The file is a hint: an old, damaged or missing one is harmless, and errors are ignored.
const (
	appliedName    = "applied"
	appliedVersion = 1
	appliedBytes   = len(uuid.UUID{}) + 16
)

// RecordApplied notes that last is committed in the realm realmID. It may run concurrently with Write, but not with itself.
func (d *Disk) RecordApplied(realmID uuid.UUID, last wire.EntryID) {
	if d.appliedFile == nil {
		return
	}
	payload := append(make([]byte, 0, appliedBytes), realmID[:]...)
	payload = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(payload, last.Term), last.Index)
	_, _ = d.appliedFile.WriteAt(bincodec.EncodeEnvelope(appliedVersion, payload), 0)
}

// openApplied raises the commit index of stored to the last entry that is known to have been applied.
func (d *Disk) openApplied(stored *wire.Record) {
	path, open := filepath.Join(d.WALDirectory(), appliedName), d.options.FS.Create
	content, _ := vfs.ReadFile(d.options.FS, path)
	if payload, _ := bincodec.DecodeEnvelope(content, appliedVersion); len(payload) == appliedBytes && uuid.UUID(payload) == stored.State.RealmID {
		open = d.options.FS.Open
		term, index := binary.LittleEndian.Uint64(payload[appliedBytes-16:]), binary.LittleEndian.Uint64(payload[appliedBytes-8:])
		for _, entry := range stored.Entries {
			// The log may end earlier, because a node applies what a majority has synced. One term has one log.
			if entry.GetTerm() == term && entry.GetIndex() <= index {
				stored.HardState.Commit = max(stored.HardState.Commit, entry.GetIndex())
			}
		}
	}
	d.appliedFile, _ = open(path)
}
