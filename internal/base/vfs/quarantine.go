package vfs

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"syscall"
)

// QuarantineName is the directory into which QuarantineCorruptEntries moves what it cannot delete.
const QuarantineName = "unreadable"

// QuarantineCorruptEntries makes every file and directory with corrupt filesystem metadata in the
// subdirectories of root a missing one, which is ordinary damage. Nothing below root may be open.
//
// An entry with a corrupt inode can be neither removed nor replaced until fsck has run. So its
// directory is moved to root/QuarantineName, and the intact entries are moved back.
func QuarantineCorruptEntries(filesystem FS, root string) error {
	names, err := filesystem.List(root)
	for _, name := range names {
		if name != QuarantineName {
			err = errors.Join(err, quarantineBelow(filesystem, filepath.Join(root, name), filepath.Join(root, QuarantineName)))
		}
	}
	return err
}

func quarantineBelow(filesystem FS, directory, quarantine string) error {
	names, corruption := filesystem.List(directory)
	switch {
	case errors.Is(corruption, syscall.ENOTDIR), errors.Is(corruption, fs.ErrPermission), errors.Is(corruption, fs.ErrNotExist):
		// The last two are entries of others, such as lost+found or a dangling symbolic link.
		return nil
	case corruption != nil && !isCorruptMetadata(corruption):
		return corruption
	}
	var intactNames []string
	for _, name := range names {
		path := filepath.Join(directory, name)
		if _, err := filesystem.Stamp(path); isCorruptMetadata(err) {
			corruption = err
			continue
		}
		if err := quarantineBelow(filesystem, path, quarantine); err != nil {
			return err
		}
		intactNames = append(intactNames, name)
	}
	if corruption == nil {
		return nil
	}
	target := filepath.Join(quarantine, filepath.Base(directory)+"-"+rand.Text())
	slog.Error("the filesystem is corrupt; the affected files count as lost; run fsck and then delete the quarantine", "error", corruption, "quarantine", target)
	return replaceDirectory(filesystem, directory, target, intactNames)
}

// replaceDirectory renames directory to target, and creates it again with the entries keptNames.
func replaceDirectory(filesystem FS, directory, target string, keptNames []string) error {
	if err := filesystem.MkdirAll(filepath.Dir(target)); err != nil {
		return err
	}
	if err := filesystem.Rename(directory, target); err != nil {
		return err
	}
	err := filesystem.MkdirAll(directory)
	for _, name := range keptNames {
		err = errors.Join(err, filesystem.Rename(filepath.Join(target, name), filepath.Join(directory, name)))
	}
	return errors.Join(err, filesystem.SyncDir(directory))
}
