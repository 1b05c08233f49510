package wal

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/vfs"
)

// scannedFile is a file whose records have been visited.
type scannedFile struct {
	*openFile
	end Sequence
	// lastWrite is the content from the sector lastWriteIndex to the end of the last record, and includes that record.
	lastWrite      []byte
	lastWriteIndex int64
	// hasTrailer means that the trailer, with summary, follows the last record.
	hasTrailer bool
	summary    []byte

	// The remaining fields describe what follows the last record if the trailer does not.
	hasDamagedTail, hasRecordRemains bool
	// laterSequence and laterSummary are those of a trailer there; 0 if there is none.
	laterSequence Sequence
	laterSummary  []byte
}

func parseFileName(name string) (number uint64, isLogFile bool) {
	stem, hasSuffix := strings.CutSuffix(name, fileSuffix)
	number, err := strconv.ParseUint(stem, 16, 64)
	return number, hasSuffix && err == nil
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
		number, isLogFile := parseFileName(name)
		if !isLogFile {
			continue
		}
		if len(numbers) > 0 && number != numbers[len(numbers)-1]+1 {
			return nil, fmt.Errorf("%w: the file before %s is missing", bincodec.ErrCorrupt, name)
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
		if err := l.createProgress(0); err != nil {
			return err
		}
		l.current, err = l.createFile(1, l.options.MinFileBytes, nil)
		return err
	}
	// Writing resumes in the last file with a record, which is the first of tailFiles.
	var tailFiles []scannedFile
	for _, number := range numbers {
		file, err := l.scanFile(number, visit)
		if err != nil {
			return fmt.Errorf("file %d: %w", number, err)
		}
		if file.hasRecord() {
			for _, earlier := range tailFiles {
				l.completed = append(l.completed, earlier.complete(earlier.end))
			}
			tailFiles = nil
		}
		tailFiles = append(tailFiles, file)
	}
	if first := tailFiles[0]; !first.hasRecord() && first.number > 1 {
		return fmt.Errorf("%w: the log starts at file %d but has no record", bincodec.ErrCorrupt, first.number)
	}
	l.loss, err = l.detectLoss(tailFiles)
	if err != nil {
		return err
	}
	return l.repairTail(tailFiles)
}

func (l *Log) scanFile(number uint64, visit func(Sequence, []byte) error) (file scannedFile, err error) {
	file.openFile = &openFile{number: number, path: l.formatPath(number, fileSuffix)}
	content, err := vfs.SalvageFile(l.fs, file.path)
	if errors.Is(err, vfs.ErrUnreadable) {
		// An unreadable sector may also refuse writes, so the file cannot be resumed.
		return file, fmt.Errorf("%w: %w", bincodec.ErrCorrupt, err)
	} else if err != nil {
		return file, err
	}
	file.salt, file.version, err = decodeFileHeader(content, number)
	if err != nil {
		return file, err
	}
	file.size, file.offset = int64(len(content)), file.version.unitBytes()
	unitBytes, damageEnd := int(file.version.unitBytes()), 0
	if file.version != legacyVersion {
		content, damageEnd = decodeSectors(content)
		file.hasInvalidSector = damageEnd > 0
	}
	lastOffset, offset := unitBytes, unitBytes
	for {
		sequence, payload, valid := decodeRecord(content[offset:], file.salt.recordFraming())
		if !valid {
			break
		}
		if l.lastSequence != 0 && sequence != l.lastSequence+1 {
			return file, fmt.Errorf("%w: record %d follows record %d", bincodec.ErrCorrupt, sequence, l.lastSequence)
		}
		if err := visit(sequence, payload); err != nil {
			return file, err
		}
		lastOffset, offset = offset, offset+recordHeaderBytes+len(payload)
		l.lastSequence, file.offset = sequence, int64(offset)
	}
	if _, _, _, found := findRecord(content[offset:], file.salt.recordFraming()); found {
		return file, fmt.Errorf("%w: a valid record follows the invalid record at offset %d", bincodec.ErrCorrupt, offset)
	}
	// One more sector is included, for openFile.precedingChecksum.
	firstIndex := lastOffset/unitBytes - 1
	file.end, file.lastWriteIndex, file.lastWrite = l.lastSequence+1, int64(firstIndex), bytes.Clone(content[firstIndex*unitBytes:offset])
	file.inspectTail(content[offset:], damageEnd > offset)
	file.stamp, err = l.fs.Stamp(file.path)
	return file, err
}

// inspectTail examines tail, the content after the last valid record.
func (f *scannedFile) inspectTail(tail []byte, hasInvalidSector bool) {
	_, f.summary, f.hasTrailer = decodeRecord(tail, f.salt.trailerFraming())
	if f.hasTrailer {
		return
	}
	f.laterSequence, f.laterSummary, _, _ = findRecord(tail, f.salt.trailerFraming())
	f.hasDamagedTail, f.hasRecordRemains = hasInvalidSector, f.laterSequence != 0 || bytes.HasPrefix(tail, f.salt[:])
}

// repairTail removes everything after the last record, so that no remains can mislead a later Open.
// That destroys the evidence of a Loss, for which the missing progress file then stands.
func (l *Log) repairTail(tailFiles []scannedFile) error {
	if l.loss.IsPossible() {
		if err := l.removeProgress(); err != nil {
			return err
		}
	}
	for _, file := range slices.Backward(tailFiles[1:]) {
		if err := errors.Join(l.fs.Remove(file.path), l.fs.SyncDir(l.directory)); err != nil {
			return err
		}
	}
	if err := l.resumeFile(tailFiles[0]); err != nil || l.loss.IsPossible() {
		return err
	}
	return l.recordProgress(l.lastSequence)
}

// resumeFile writes the last record again before syncing it. If its first sync
// failed, Linux has marked its pages clean although they never reached the disk.
func (l *Log) resumeFile(last scannedFile) (err error) {
	last.File, err = l.fs.Open(last.path)
	if err != nil {
		return err
	}
	l.current = last.openFile
	l.isLegacy.Store(last.version == legacyVersion)
	sectors := last.version.encodeSectors(appendRecord(last.lastWrite, last.salt.trailerFraming(), l.lastSequence, last.summary), last.lastWriteIndex)
	last.advance(last.offset, sectors, last.lastWriteIndex)
	fileOffset := last.lastWriteIndex * sectorBytes
	if _, err := last.WriteAt(sectors, fileOffset); err != nil {
		return err
	}
	if err := last.fillAndSync(fileOffset+int64(len(sectors)), func() bool { return true }); err != nil {
		return err
	}
	return l.resetTimes(last.openFile)
}
