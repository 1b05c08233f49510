// Package vfs is the disk interface of a node, with an implementation on the
// operating system and one in memory that loses unsynced data.
package vfs

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// FS is a filesystem. A created, renamed or removed directory entry is durable
// only after SyncDir of its directory. A missing path is fs.ErrNotExist, and a full
// disk or an exceeded quota is syscall.ENOSPC. All methods are safe for concurrent use.
type FS interface {
	// Create opens path for reading and writing, and creates or empties it.
	Create(path string) (File, error)
	// Open opens an existing file for reading and writing.
	Open(path string) (File, error)
	// Remove deletes a file or a directory tree. A missing path is not an error.
	Remove(path string) error
	Rename(oldPath, newPath string) error
	// MkdirAll creates a directory and its parents durably.
	MkdirAll(path string) error
	// List returns the sorted names of the entries of directory.
	List(directory string) ([]string, error)
	SyncDir(directory string) error
	// Lock takes an exclusive lock on the file path, or fails at once.
	Lock(path string) (io.Closer, error)
	// Stamp returns the identity of the file path, which a copy does not share.
	Stamp(path string) (Stamp, error)
	Times(path string) (Times, error)
	// SetModified sets the modification time of path to seconds since 1970.
	SetModified(path string, seconds int64) error
	// SyncTimes makes the timestamps of path durable, which File.Sync does not.
	SyncTimes(path string) error
	// DropCache makes the next reads of the synced content of path come from the disk. It is only advice, and so cannot fail.
	DropCache(path string)
	// FreeBytes returns the space available in the filesystem of directory.
	FreeBytes(directory string) (uint64, error)
}

// File is an open file. Its content and size are durable only after Sync.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync is fdatasync. After a failure the unsynced content is undefined, so
	// the caller must not retry without writing all of it again.
	Sync() error
	Truncate(size int64) error
	Size() (int64, error)
}

// Stamp identifies a file. BirthNanos is 0 if the filesystem does not record it.
type Stamp struct {
	Inode      uint64
	BirthNanos int64
}

// ErrReplaced means that another program has changed a file that is in use.
var ErrReplaced = errors.New("it was deleted, replaced or overwritten while this node was running")

// CheckStamp returns ErrReplaced unless path exists and has the stamp expected.
func CheckStamp(filesystem FS, path string, expected Stamp) error {
	stamp, err := filesystem.Stamp(path)
	if errors.Is(err, os.ErrNotExist) || err == nil && stamp != expected {
		return fmt.Errorf("check %s: %w", path, ErrReplaced)
	}
	return err
}

// MarkPermanent returns err, the error of a sync, in a form that does not wrap
// syscall.ENOSPC. Callers retry after that error, but a failed sync must not be retried.
func MarkPermanent(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		return errors.New(err.Error())
	}
	return err
}

// ReadFile returns the content of path.
func ReadFile(fs FS, path string) ([]byte, error) {
	return readFileWith(fs, path, func(file File, data []byte) error {
		_, err := io.ReadFull(io.NewSectionReader(file, 0, int64(len(data))), data)
		return err
	})
}

// readFileWith calls fill with a buffer of the size of path, and returns it.
func readFileWith(fs FS, path string, fill func(File, []byte) error) (data []byte, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	data = make([]byte, size)
	return data, fill(file, data)
}

// WriteFileAtomic durably replaces path, so that a crash leaves the old or the new content.
func WriteFileAtomic(fs FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	if err := writeSyncedFile(fs, temporaryPath, data); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return fs.SyncDir(filepath.Dir(path))
}

func writeSyncedFile(fs FS, path string, data []byte) error {
	file, err := fs.Create(path)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
