package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// A node whose roleFile is damaged opens under its first realm name, on logs that may be of the other one.
//
// Invariant: it then changes no log. It applies no entry and installs no manifest of an earlier role, until
// its own checkpoint or a peer's names the role. Each node takes a checkpoint right after a role change.

// errRoleUnknown blocks the tasks of a Machine with a minRoleEpoch.
var errRoleUnknown = fmt.Errorf("%w: the file %s is damaged, so this node awaits a snapshot that names its role", ErrMirrorBehind, roleFile)

// findMinRoleEpoch returns a lower bound of the epoch in a damaged roleFile, or 0 if that file is intact or absent.
func findMinRoleEpoch(config *Config, entered *Manifest) (epoch uint64, _ error) {
	if entered != nil {
		return 0, nil
	}
	names, err := config.FS.List(config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	isDamaged := false
	for _, name := range names {
		isDamaged = isDamaged || name == roleFile
		if digits, isReplaced := strings.CutPrefix(name, replacedPrefix); isReplaced {
			replacedEpoch, _ := strconv.ParseUint(digits, 10, 64) // It is 0 for a name that an operator has chosen.
			epoch = max(epoch, replacedEpoch)
		}
	}
	if !isDamaged {
		return 0, err
	}
	return max(epoch, 1), err
}

// repairRoleFile stores manifest as the role of the logs, if those are of it. It then returns ErrRoleChanged, and otherwise nil.
func (m *Machine) repairRoleFile(manifest Manifest) error {
	if m.minRoleEpoch == 0 || manifest.state.role.start.id != "" || !m.own.Contains(manifest.OwnMark) || !m.merge.Contains(manifest.MergeMark) {
		return nil
	}
	if err := vfs.WriteFileAtomic(m.config.FS, filepath.Join(m.config.Directory, roleFile), manifest.Encode()); err != nil {
		return err
	}
	return fmt.Errorf("%w: realm %q", ErrRoleChanged, manifest.Realm)
}

// acceptLaterRole is the part of AcceptSnapshot for a manifest of a later role, whose peers have set the logs of this one aside.
func (m *Machine) acceptLaterRole(manifest Manifest) bool {
	if epoch := manifest.state.role.epoch; epoch < m.minRoleEpoch || epoch <= m.readEnteredRole().epoch {
		return false
	}
	m.hasAcceptedRole.Store(true)
	if cancel := m.cancelRoleFetch.Load(); cancel != nil {
		(*cancel)()
	}
	return true
}
