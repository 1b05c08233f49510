package simulation

import (
	"errors"
	"path/filepath"
	"syscall"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
)

// Damage changes the disk of a node that is down.
type Damage func(*Node) error

var walDirectory = filepath.Join(RaftDirectory, "wal")

// ListFiles returns the paths of the files at or below path.
func ListFiles(fs vfs.FS, path string) (paths []string) {
	names, err := fs.List(path)
	if errors.Is(err, syscall.ENOTDIR) {
		return []string{path}
	}
	for _, name := range names {
		paths = append(paths, ListFiles(fs, filepath.Join(path, name))...)
	}
	return paths
}

// changeFile durably applies change to a random file below directory, if there is one.
func (f *Faults) changeFile(directory string, change func(fs vfs.FS, path string, file vfs.File, offset int64) error) Damage {
	return func(node *Node) error {
		paths := ListFiles(node.FS, directory)
		if len(paths) == 0 {
			return nil
		}
		path := DrawItem(f.Realm.Scheduler, paths...)
		node.Config.Logger.Info("fault: damaging a file", "path", path)
		file, err := node.FS.Open(path)
		if err != nil {
			return err
		}
		size, err := file.Size()
		if size > 0 {
			err = change(node.FS, path, file, f.Realm.Scheduler.Random.Int64N(size))
		}
		return errors.Join(err, file.Sync(), file.Close(), node.FS.SyncDir(filepath.Dir(path)))
	}
}

// TruncateFile shortens a random file below directory.
func (f *Faults) TruncateFile(directory string) Damage {
	return f.changeFile(directory, func(_ vfs.FS, _ string, file vfs.File, offset int64) error { return file.Truncate(offset) })
}

// RemoveFile deletes a random file below directory.
func (f *Faults) RemoveFile(directory string) Damage {
	return f.changeFile(directory, func(fs vfs.FS, path string, _ vfs.File, _ int64) error { return fs.Remove(path) })
}

// FlipBit changes one bit of a random file below directory.
func (f *Faults) FlipBit(directory string) Damage {
	return f.changeFile(directory, func(_ vfs.FS, _ string, file vfs.File, offset int64) error {
		value := make([]byte, 1)
		if _, err := file.ReadAt(value, offset); err != nil {
			return err
		}
		_, err := file.WriteAt([]byte{value[0] ^ 1}, offset)
		return err
	})
}

// listDetectableDamages returns every kind of loss that a node recognizes without a peer. The parameter old is an earlier state of its disk.
func (f *Faults) listDetectableDamages(old *vfs.Memory) []Damage {
	replaceDirectory := func(node *Node) error {
		node.FS = old.Copy()
		return nil
	}
	return []Damage{
		f.wipeDisk, replaceDirectory, f.copyWithAnyTool(old), f.copyWithAnyTool(old), f.damageLastRecord, f.damageLastRecord,
		removeLastWALFile, f.TruncateFile(RaftDirectory), f.RemoveFile(RaftDirectory), f.FlipBit(RaftDirectory),
	}
}

func (f *Faults) damageLastRecord(node *Node) error {
	node.Config.Logger.Info("fault: damaging the last WAL record")
	node.FS.SetCapacity(0)
	return waltest.DamageLastRecord(f.Realm.Scheduler.Random, node.FS, walDirectory)
}

func removeLastWALFile(node *Node) error {
	record, err := waltest.FindLastRecord(node.FS, walDirectory)
	if err != nil || record.Path == "" {
		return err
	}
	node.Config.Logger.Info("fault: deleting a file", "path", record.Path)
	return errors.Join(node.FS.Remove(record.Path), node.FS.SyncDir(walDirectory))
}
