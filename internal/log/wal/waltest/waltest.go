// Package waltest damages write-ahead logs for tests.
package waltest

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

const (
	sectorBytes       = 512
	saltOffset        = 5
	saltBytes         = 8
	recordHeaderBytes = 24
)

// LastRecord is the range [Start, End) of File, the content of Path.
type LastRecord struct {
	Path       string
	File       []byte
	Start, End int
}

// FindLastRecord returns the zero value if the log in directory has no record. If a
// sector boundary splits the salt of the last record, the range includes the record before.
func FindLastRecord(filesystem vfs.FS, directory string) (LastRecord, error) {
	names, err := filesystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return LastRecord{}, nil
	}
	for _, name := range slices.Backward(names) {
		record := LastRecord{Path: filepath.Join(directory, name)}
		record.File, err = vfs.ReadFile(filesystem, record.Path)
		if err != nil {
			break
		}
		if filepath.Ext(name) != ".wal" || len(record.File) < sectorBytes {
			continue
		}
		salt := bytes.Clone(record.File[saltOffset:][:saltBytes])
		record.Start = bytes.LastIndex(record.File, salt)
		if record.Start == saltOffset {
			continue
		}
		for index := range salt {
			salt[index] = ^salt[index]
		}
		record.End = min(record.Start+max(bytes.Index(record.File[record.Start:], salt), recordHeaderBytes), len(record.File))
		return record, nil
	}
	return LastRecord{}, err
}

// DamageLastRecord durably changes a bit of the last record, or puts zeroes or random bytes into a part of it or
// into whole sectors. Like a failing disk, it leaves vfs.Times.ChangedAfterWrite as it is.
func DamageLastRecord(random *rand.Rand, filesystem vfs.FS, directory string) error {
	record, err := FindLastRecord(filesystem, directory)
	if err != nil || record.Path == "" {
		return err
	}
	content, offset := record.File, record.Start+random.IntN(record.End-record.Start)
	sectorStart := offset / sectorBytes * sectorBytes
	ranges := [][]byte{content[offset:record.End], content[offset:], content[sectorStart:min(sectorStart+sectorBytes, len(content))], content[sectorStart:]}
	switch damaged := ranges[random.IntN(len(ranges))]; random.IntN(3) {
	case 0:
		content[offset] ^= 1 << random.IntN(8)
	case 1:
		clear(damaged)
	default:
		for index := range damaged {
			damaged[index] = byte(random.Uint32())
		}
	}
	times, err := filesystem.Times(record.Path)
	err = errors.Join(err, OverwriteFile(filesystem, record.Path, content))
	if err == nil && times.ChangedAfterWrite {
		err = filesystem.SetModified(record.Path, times.ModifiedSeconds)
	}
	return errors.Join(err, filesystem.SyncTimes(record.Path))
}

// OverwriteFile durably gives path the content, and keeps its inode if it exists.
func OverwriteFile(filesystem vfs.FS, path string, content []byte) error {
	file, err := filesystem.Create(path)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content, 0)
	return errors.Join(err, file.Sync(), file.Close(), filesystem.SyncTimes(path), filesystem.SyncDir(filepath.Dir(path)))
}
