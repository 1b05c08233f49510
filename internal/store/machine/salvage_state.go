package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// salvageStateFile has a Manifest that only the salvage of a node without Raft state reads. The directory of a mirror
// shows neither its name and fences, nor that its end is on other nodes. The watermarks of current histories are lower bounds.
const salvageStateFile = "salvage-state"

// SalvageStateWriter keeps salvageStateFile current. It is for one caller at a time.
type SalvageStateWriter struct {
	Machine *Machine
	saved   []*History
}

// SaveChanges rewrites the file unless only watermarks have changed. The node must be confirmed.
func (w *SalvageStateWriter) SaveChanges() error {
	view, config := w.Machine.View(), &w.Machine.config
	if slices.EqualFunc(w.saved, view.state.histories, func(a, b *History) bool {
		return a == b || a.Name == b.Name && a.Generation == b.Generation && a.Placement.Epoch == b.Placement.Epoch && a.Placement.Target().After == b.Placement.Target().After
	}) {
		w.saved = view.state.histories
		return nil
	}
	manifest, err := view.Manifest()
	if err == nil {
		err = vfs.WriteFileAtomic(config.FS, filepath.Join(config.Directory, salvageStateFile), manifest.Encode())
	}
	if err == nil {
		w.saved = view.state.histories
	}
	return err
}

// loadSalvageState returns the state of the view, or without one that of salvageStateFile, which may be missing.
func (v *View) loadSalvageState() (state, error) {
	if v.Position() > 0 {
		return v.state, nil
	}
	path := filepath.Join(v.machine.config.Directory, salvageStateFile)
	data, err := vfs.ReadFile(v.machine.config.FS, path)
	if errors.Is(err, fs.ErrNotExist) {
		return v.state, nil
	}
	var manifest Manifest
	if err == nil {
		manifest, err = DecodeManifest(data)
	}
	if err != nil {
		// The cause is only text, because no peer can repair it.
		return state{}, fmt.Errorf("read %s: %s; without that file, a salvage cannot tell whether a mirror is complete", path, err.Error())
	}
	return manifest.state, nil
}
