package machine

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	// roleFile has the Manifest with which the node has entered its role. It is named nextRoleFile until the directories are moved.
	roleFile     = "role"
	nextRoleFile = "role-next"
	// replacedPrefix and the epoch name the directory with the logs that a role change has left unused.
	replacedPrefix = "replaced-"
)

// readRoleFile returns nil for a missing file. It does so for a damaged one too, which the next snapshot replaces.
func readRoleFile(disk vfs.FS, directory, name string) (*Manifest, error) {
	data, err := vfs.ReadFile(disk, filepath.Join(directory, name))
	var manifest Manifest
	if err == nil {
		manifest, err = DecodeManifest(data)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case errors.Is(err, bincodec.ErrCorrupt), errors.Is(err, vfs.ErrUnreadable):
		slog.Error("ignoring a damaged file; this node learns its role from its peers", "path", filepath.Join(directory, name), "error", err)
		return nil, nil
	case err != nil:
		return nil, err
	}
	return &manifest, nil
}

// ReadServedRealm returns the Config.Realm for directory: that of its latest role change, or else initialRealm.
func ReadServedRealm(disk vfs.FS, directory, initialRealm string) (string, error) {
	for _, name := range []string{nextRoleFile, roleFile} {
		if manifest, err := readRoleFile(disk, directory, name); err != nil {
			return "", err
		} else if manifest != nil {
			return manifest.Realm, nil
		}
	}
	return initialRealm, nil
}

// enterRole completes a stored role change, and returns the content of roleFile or nil.
func enterRole(config *Config) (*Manifest, error) {
	disk, directory := config.FS, config.Directory
	entered, err := readRoleFile(disk, directory, roleFile)
	next, nextErr := readRoleFile(disk, directory, nextRoleFile)
	if err := errors.Join(err, nextErr); err != nil {
		return nil, err
	}
	if next != nil {
		move := roleMove{disk: disk, directory: directory, replaced: fmt.Sprint(replacedPrefix, next.state.role.epoch)}
		var previousEpoch uint64
		if entered != nil {
			previousEpoch = entered.state.role.epoch
		}
		if err := move.moveLogs(next, previousEpoch); err != nil {
			return nil, fmt.Errorf("move the logs for realm %s: %w", next.Realm, err)
		}
		entered = next
	}
	if entered != nil && entered.Realm != config.Realm {
		return nil, fmt.Errorf("%s belongs to realm %q, not to realm %q", directory, entered.Realm, config.Realm)
	}
	return entered, nil
}

// roleMove renames paths below directory. After an error its methods do nothing.
type roleMove struct {
	disk                vfs.FS
	directory, replaced string
	err                 error
}

func (r *roleMove) exists(path string) bool {
	_, err := r.disk.Stamp(filepath.Join(r.directory, path))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.err = errors.Join(r.err, err)
	}
	return r.err == nil && err == nil
}

// rename durably moves source, if it exists.
func (r *roleMove) rename(source, target string) {
	if !r.exists(source) {
		return
	}
	source, target = filepath.Join(r.directory, source), filepath.Join(r.directory, target)
	if r.err = r.disk.MkdirAll(filepath.Dir(target)); r.err == nil {
		r.err = r.disk.Rename(source, target)
	}
	if r.err == nil {
		r.err = errors.Join(r.disk.SyncDir(filepath.Dir(target)), r.disk.SyncDir(filepath.Dir(source)))
	}
}

// setAside adds a numbered suffix if the target exists, as after a role change that a node without its roleFile has repeated.
func (r *roleMove) setAside(path string) {
	target := filepath.Join(r.replaced, path)
	for number := 1; r.exists(target); number++ {
		target = fmt.Sprint(filepath.Join(r.replaced, path), "-", number)
	}
	r.rename(path, target)
}

// moveLogs can be repeated after a crash. It deletes nothing, and whatever it puts in place is verified by its chain hash before it is used.
func (r *roleMove) moveLogs(next *Manifest, previousEpoch uint64) error {
	role := next.state.role
	// The merge log goes last, and so tells whether OwnDirectory is still that of the earlier role.
	if !r.exists(filepath.Join(r.replaced, MergeDirectory)) {
		if previousEpoch < role.clearedEpoch {
			r.setAside(MirrorsDirectory)
		}
		r.setAside(salvageStateFile)
		r.setAside(OwnDirectory)
		r.setAside(MergeDirectory)
	}
	if role.sourceLog != "" && !r.exists(OwnDirectory) {
		r.rename(filepath.Join(MirrorsDirectory, role.sourceLog), OwnDirectory)
	}
	for _, name := range r.listMirrors() {
		if origin, _ := parseLogName(name); origin.Realm == next.Realm {
			r.setAside(filepath.Join(MirrorsDirectory, name))
		}
	}
	// After a missed role change, the own log may be of another realm.
	if kept := filepath.Join(MirrorsDirectory, role.keptLog); role.keptLog != "" && previousEpoch+1 == role.epoch && !r.exists(kept) {
		r.rename(filepath.Join(r.replaced, OwnDirectory), kept)
	}
	r.rename(nextRoleFile, roleFile)
	return r.err
}

func (r *roleMove) listMirrors() (names []string) {
	if r.exists(MirrorsDirectory) {
		names, r.err = r.disk.List(filepath.Join(r.directory, MirrorsDirectory))
	}
	return names
}
