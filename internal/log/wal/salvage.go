package wal

import (
	"errors"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// Salvage passes the valid records of a log that Open has refused to visit, in order and with gaps. It returns
// the summary of the last record, or nil unless that record is certainly the last one synced. It changes nothing.
func Salvage(fs vfs.FS, directory string, visit func([]byte)) (summary []byte, err error) {
	l := &Log{fs: fs, directory: directory}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	var tailFiles []scannedFile
	for _, name := range names {
		number, isLogFile := parseFileName(name)
		if !isLogFile {
			continue
		}
		file, err := l.salvageFile(number, visit)
		if err != nil {
			return nil, err
		}
		if file.hasRecord() {
			tailFiles = nil
		}
		tailFiles = append(tailFiles, file)
	}
	if len(tailFiles) == 0 || !tailFiles[0].hasRecord() {
		return nil, nil
	}
	if loss, err := l.detectLoss(tailFiles); err != nil || loss.IsPossible() {
		return nil, err
	}
	return tailFiles[0].summary, nil
}

// salvageFile is scanFile that skips damage. A file with an invalid header, or without sector checksums, has only a damaged tail.
func (l *Log) salvageFile(number uint64, visit func([]byte)) (scannedFile, error) {
	file := scannedFile{openFile: &openFile{number: number}}
	content, err := vfs.SalvageFile(l.fs, l.formatPath(number, fileSuffix))
	if err != nil && !errors.Is(err, vfs.ErrUnreadable) {
		return file, err
	}
	file.salt, file.version, _ = decodeFileHeader(content, number) // The version is 0 after an error.
	if file.version != latestVersion {
		file.hasDamagedTail = true
		return file, nil
	}
	content, damageEnd := decodeSectors(content)
	tail := content[file.version.unitBytes():]
	for {
		sequence, payload, rest, found := findRecord(tail, file.salt.recordFraming())
		if !found {
			break
		}
		visit(payload)
		l.lastSequence, tail = sequence, rest
	}
	file.offset = int64(len(content) - len(tail))
	file.inspectTail(tail, int64(damageEnd) > file.offset)
	return file, nil
}
