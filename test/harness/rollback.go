package harness

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// WALDirectory is relative to a data directory.
const WALDirectory = "raft/wal"

// CopyDirectory copies source to the new directory target, with the modification times of its files.
func CopyDirectory(target, source string) error {
	return errors.Join(os.CopyFS(target, os.DirFS(source)), copyTimes(target, source))
}

func copyTimes(target, source string) error {
	paths, err := ListFiles(source)
	for _, path := range paths {
		err = errors.Join(err, copyTime(target, source, path))
	}
	return err
}

func copyTime(target, source, path string) error {
	info, err := os.Stat(filepath.Join(source, path))
	if err != nil {
		return err
	}
	return os.Chtimes(filepath.Join(target, path), time.Time{}, info.ModTime())
}

// OverwriteDirectory gives dataDirectory the files of copyDirectory. Existing files keep their inodes.
func OverwriteDirectory(dataDirectory, copyDirectory string) error {
	currentPaths, currentError := ListFiles(dataDirectory)
	oldPaths, err := ListFiles(copyDirectory)
	for _, path := range currentPaths {
		if _, statError := os.Stat(filepath.Join(copyDirectory, path)); errors.Is(statError, fs.ErrNotExist) {
			err = errors.Join(err, os.Remove(filepath.Join(dataDirectory, path)))
		}
	}
	for _, path := range oldPaths {
		content, readError := os.ReadFile(filepath.Join(copyDirectory, path))
		restoredPath := filepath.Join(dataDirectory, path)
		err = errors.Join(err, readError, os.MkdirAll(filepath.Dir(restoredPath), 0o700), os.WriteFile(restoredPath, content, 0o600))
	}
	return errors.Join(currentError, err)
}

// OverwriteDirectoryWithTimes is OverwriteDirectory that also restores modification times, as cp -a and rsync -a do.
func OverwriteDirectoryWithTimes(dataDirectory, copyDirectory string) error {
	return errors.Join(OverwriteDirectory(dataDirectory, copyDirectory), copyTimes(dataDirectory, copyDirectory))
}

// RollBackWithoutTrace restores the result of CopyDirectory so that a node finds what it would after a rollback of its block device.
func RollBackWithoutTrace(dataDirectory, copyDirectory string) error {
	if err := OverwriteDirectory(dataDirectory, copyDirectory); err != nil {
		return err
	}
	// A WAL of version 1 has no progress file.
	if err := copyTime(dataDirectory, copyDirectory, WALDirectory+"/progress"); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
