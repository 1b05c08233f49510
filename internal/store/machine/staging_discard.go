package machine

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// Invariant: of a Staging, only what the manifest of the bootstrapped realm names becomes part of a mirror.
// Shipping takes all that a mirror has for events of its origin, and a watermark would commit them.

// closeMirrors forgets what the manifest of an earlier Staging has set in memory, such as checkpoints and placements.
func (m *Machine) closeMirrors() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, local := range m.mirrors {
		err = errors.Join(err, local.close())
		local.mutex.Lock()
		local.log = nil
		local.mutex.Unlock()
	}
	clear(m.mirrors)
	return err
}

// DiscardStagedMirrors durably removes from the mirrors all that does not belong to the manifest encoded, or for nil to the View.
// It must follow EndStaging, and precede the first Install or Apply after a Staging, which may have been canceled, or be that of another source.
func (m *Machine) DiscardStagedMirrors(encoded []byte) error {
	committed := m.View().state
	if encoded != nil {
		manifest, _, err := m.decodeOwnManifest(encoded)
		if err != nil {
			return err
		}
		committed = manifest.state
	}
	// A View with events comes from a restart, which has closed them.
	if m.View().Position() == 0 {
		if err := m.closeMirrors(); err != nil {
			return err
		}
	}
	disk, directory := m.config.FS, filepath.Join(m.config.Directory, MirrorsDirectory)
	names, err := disk.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if index := committed.findLogName(name); index >= 0 {
			err = errors.Join(err, m.truncateStagedMirror(committed.histories[index]))
		} else if _, isMirror := parseLogName(name); isMirror {
			err = errors.Join(err, disk.Remove(filepath.Join(directory, name)))
		}
	}
	return errors.Join(err, disk.SyncDir(directory))
}

// truncateStagedMirror leaves a shorter copy to the comparison with the watermark.
func (m *Machine) truncateStagedMirror(history *History) error {
	return m.withOpenMirror(history, func(local *mirror) error {
		switch watermark := history.Watermark; {
		case local.log.End() <= watermark.Position:
			return nil
		case local.log.HasLocalMark(watermark.Position) && local.log.Contains(watermark):
			return m.truncateLog(local, watermark.Position)
		}
		return m.truncateLog(local, 0)
	})
}
