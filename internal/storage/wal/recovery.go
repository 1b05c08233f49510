package wal

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/vfs"
)

// scannedFile is a file whose records have been visited.
type scannedFile struct {
	completedFile
	salt      salt
	endOffset int64
	// lastRecord is the encoding of the last record, or nil if the file has none.
	lastRecord []byte
}

// listFileNumbers returns the numbers of the log's files in order, and deletes free files.
func (l *Log) listFileNumbers() (numbers []uint64, err error) {
	if err := l.fs.MkdirAll(l.directory); err != nil {
		return nil, err
	}
	names, err := l.fs.List(l.directory)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if strings.HasSuffix(name, freeSuffix) {
			if err := l.fs.Remove(filepath.Join(l.directory, name)); err != nil {
				return nil, err
			}
		}
		stem, hasSuffix := strings.CutSuffix(name, fileSuffix)
		number, err := strconv.ParseUint(stem, 16, 64)
		if !hasSuffix || err != nil {
			continue
		}
		if len(numbers) > 0 && number != numbers[len(numbers)-1]+1 {
			return nil, fmt.Errorf("%w: the file before %s is missing", codec.ErrCorrupt, name)
		}
		numbers = append(numbers, number)
	}
	// A killed process may have left directory changes unsynced.
	return numbers, l.fs.SyncDir(l.directory)
}

func (l *Log) recoverFiles(visit func(Sequence, []byte) error) error {
	numbers, err := l.listFileNumbers()
	if err != nil {
		return err
	}
	if len(numbers) == 0 {
		l.current, err = l.createFile(1, l.options.MinFileBytes, 0)
		return err
	}
	// Writing resumes in the last file with a record. Prepare replaces an empty file after it.
	var last scannedFile
	for index, number := range numbers {
		file, err := l.scanFile(number, visit)
		switch {
		case err != nil:
			return fmt.Errorf("file %d: %w", number, err)
		case index == 0:
			last = file
		case file.lastRecord != nil:
			l.completed, last = append(l.completed, last.completedFile), file
		}
	}
	if last.lastRecord == nil && last.number > 1 {
		return fmt.Errorf("%w: the log starts at file %d but has no record", codec.ErrCorrupt, last.number)
	}
	return l.resumeFile(last)
}

func (l *Log) scanFile(number uint64, visit func(Sequence, []byte) error) (file scannedFile, err error) {
	content, err := vfs.SalvageFile(l.fs, l.formatPath(number, fileSuffix))
	if errors.Is(err, vfs.ErrUnreadable) {
		// The zeroes in content could pass for a torn write and hide the loss of synced records.
		return file, fmt.Errorf("%w: %w", codec.ErrCorrupt, err)
	} else if err != nil {
		return file, err
	}
	if file.salt, err = decodeFileHeader(content, number); err != nil {
		return file, err
	}
	offset := firstRecordOffset
	for {
		sequence, payload, valid := decodeRecord(content[offset:], file.salt)
		if !valid {
			break
		}
		if l.lastSequence != 0 && sequence != l.lastSequence+1 {
			return file, fmt.Errorf("%w: record %d follows record %d", codec.ErrCorrupt, sequence, l.lastSequence)
		}
		if err := visit(sequence, payload); err != nil {
			return file, err
		}
		l.lastSequence, file.lastRecord = sequence, content[offset:offset+recordHeaderBytes+len(payload)]
		offset += len(file.lastRecord)
	}
	if containsRecord(content[offset:], file.salt) {
		return file, fmt.Errorf("%w: a valid record follows the invalid record at offset %d", codec.ErrCorrupt, offset)
	}
	file.completedFile, file.endOffset = completedFile{number: number, size: int64(len(content)), end: l.lastSequence + 1}, int64(offset)
	return file, nil
}

// resumeFile writes the last record again before syncing it. If its first sync
// failed, Linux has marked its pages clean although they never reached the disk.
func (l *Log) resumeFile(last scannedFile) error {
	file, err := l.fs.Open(l.formatPath(last.number, fileSuffix))
	if err != nil {
		return err
	}
	l.current, l.offset = &openFile{File: file, number: last.number, size: last.size, salt: last.salt}, last.endOffset
	if _, err := file.WriteAt(last.lastRecord, last.endOffset-int64(len(last.lastRecord))); err != nil {
		return err
	}
	return file.Sync()
}
