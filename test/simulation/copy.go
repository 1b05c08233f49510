package simulation

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
)

// CopyOptions describes a tool that copies files over existing ones. The zero value is cp -r.
type CopyOptions struct {
	PreservesTimes bool
	// SkipsUnchanged skips a file with equal content and, with PreservesTimes, an equal modification time.
	SkipsUnchanged bool
	// DeletesOthers deletes the files that the source lacks.
	DeletesOthers bool
}

// CopyOver copies the files of source over those of a node, which keep their inodes.
func (f *Faults) CopyOver(source *vfs.Memory, options CopyOptions) Damage {
	return func(node *Node) (err error) {
		node.Config.Logger.Info("fault: copying old files", "options", options)
		node.FS.SetCapacity(0)
		sourcePaths := ListFiles(source, "/")
		for _, path := range ListFiles(node.FS, "/") {
			if options.DeletesOthers && !slices.Contains(sourcePaths, path) {
				err = errors.Join(err, node.FS.Remove(path), node.FS.SyncDir(filepath.Dir(path)))
			}
		}
		for _, path := range sourcePaths {
			err = errors.Join(err, copyFile(source, node.FS, path, options))
		}
		return err
	}
}

func copyFile(source, target vfs.FS, path string, options CopyOptions) error {
	content, readErr := vfs.ReadFile(source, path)
	times, err := source.Times(path)
	if err := errors.Join(readErr, err, target.MkdirAll(filepath.Dir(path))); err != nil {
		return err
	}
	if existing, err := vfs.ReadFile(target, path); err == nil && options.SkipsUnchanged && bytes.Equal(content, existing) {
		if existingTimes, err := target.Times(path); !options.PreservesTimes || existingTimes.ModifiedSeconds == times.ModifiedSeconds {
			return err
		}
	}
	if err := waltest.OverwriteFile(target, path, content); err != nil || !options.PreservesTimes {
		return err
	}
	return errors.Join(target.SetModified(path, times.ModifiedSeconds), target.SyncTimes(path))
}

// copyWithAnyTool is CopyOver with random options that a node detects also after a power loss.
func (f *Faults) copyWithAnyTool(source *vfs.Memory) Damage {
	s := f.Realm.Scheduler
	options := CopyOptions{PreservesTimes: s.DrawBool(0.6), DeletesOthers: s.DrawBool(0.5)}
	options.SkipsUnchanged = options.PreservesTimes && s.DrawBool(0.5)
	return f.CopyOver(source, options)
}
