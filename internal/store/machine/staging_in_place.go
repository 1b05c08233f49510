package machine

import (
	"errors"
	"path/filepath"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/priority"
)

// StartStagingInPlace is StartStaging for the manifest of this node's own last state. It removes nothing: mirrors
// keep their placement, and the nodes fetch what they lack of them as they do after the loss of a disk.
func (m *Machine) StartStagingInPlace(manifest Manifest) (*Staging, error) {
	if err := m.CheckBackupRealm(manifest); err != nil {
		return nil, err
	}
	manifest.state.histories = copyHistories(manifest.state.histories)
	s := &Staging{IsFullBackup: true, machine: m, manifest: manifest, ownMark: manifest.OwnMark, hasOwnEvents: true, isInPlace: true, extendedAfter: map[string]api.Position{}}
	return s, s.runStep(func() (err error) {
		m.useCheckpoint(manifest.state.deleted)
		s.logs, err = m.openLogs(&manifest.state)
		mergeErr := checkReaches(MergeLogName, m.merge, manifest.MergeMark)
		if errors.Is(mergeErr, bincodec.ErrCorrupt) {
			// An interrupted recovery has replaced the merged order.
			s.removeMergedOrder()
			mergeErr = nil
		}
		return errors.Join(err, checkReaches(m.realm, m.own, manifest.OwnMark), mergeErr)
	})
}

// ContinueRole makes the new Raft group serve the same role as the one that has written previous.
func (s *Staging) ContinueRole(previous Manifest) {
	role := previous.state.role
	// The index follows that of ResetRoleIndex, and precedes every entry.
	s.manifest.state.role = roleState{
		epoch: role.epoch, clearedEpoch: role.clearedEpoch, droppedLogs: role.droppedLogs, appliedIndex: 1, isDemoted: role.isDemoted, isRecoveredInPlace: s.isInPlace,
	}
}

// KeepPriorityMarks keeps the marks of previous for which hasChain reports that a survivor has the batches beyond the staged mirror.
func (s *Staging) KeepPriorityMarks(previous Manifest, hasChain func(mark priority.Mark, after api.Position) bool) {
	watermarks := map[string]api.Position{}
	for _, mirrored := range s.manifest.state.histories {
		watermarks[mirrored.Name] = mirrored.Watermark.Position
	}
	var kept []priority.Update
	for mark := range previous.state.priorityMarks.All() {
		if hasChain(mark, watermarks[priority.ExtractOrigin(mark.Key)]) {
			kept = append(kept, priority.Update{Mark: mark})
		}
	}
	s.survivingMarks = previous.state.priorityMarks.RemoveMarks().Apply(kept)
}

// ResetRoleIndex prepares directory for a new Raft group, in which the index of the last role change has no meaning.
func ResetRoleIndex(disk vfs.FS, directory string) error {
	for _, name := range []string{nextRoleFile, roleFile} {
		manifest, err := readRoleFile(disk, directory, name)
		if manifest != nil {
			manifest.state.role.appliedIndex = 0
			err = vfs.WriteFileAtomic(disk, filepath.Join(directory, name), manifest.Encode())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// IsSuperseded reports whether the realm was fenced.
func (m Manifest) IsSuperseded() bool { return m.state.supersession != nil }
