package store

import (
	"errors"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// openDirectory is a directory with the stamp that it had when the store was opened.
type openDirectory struct {
	fs    vfs.FS
	path  string
	stamp vfs.Stamp
}

func (s *Store) stampDirectory(name string) (directory openDirectory, err error) {
	directory = openDirectory{fs: s.config.FS, path: s.buildPath(name)}
	directory.stamp, err = directory.fs.Stamp(directory.path)
	return directory, err
}

func (d openDirectory) checkStamp() error { return vfs.CheckStamp(d.fs, d.path, d.stamp) }

// checkFiles returns vfs.ErrReplaced if the WAL, the own log or the directory of a log is no longer the one that a restart would open.
func (s *Store) checkFiles() error {
	return errors.Join(s.consensus.CheckFiles(), s.OwnLog().EventLog().CheckFiles(), s.ownDirectory.checkStamp(), s.mergeDirectory.checkStamp())
}
