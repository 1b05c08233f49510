package importer

import (
	"bytes"
	"errors"
	"io"
	"os"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
)

var errUnfinishedLine = api.Errorf(api.CodeFailedPrecondition, "the last line was left out, because it has no line end and the file may still grow; "+
	"repeat the import once that line has one, or pass a finished file through a pipe with its name as --source")

// leasedFile is the part of an os.File that mayGrow needs.
type leasedFile interface {
	io.Seeker
	Fd() uintptr
	Stat() (os.FileInfo, error)
}

// mayGrow reports whether input, which has been read to its end, may be incomplete. Only a lease shows that
// a file has no writer, and the kernel grants none for a file of another user or on most network filesystems.
func mayGrow(input io.Reader) bool {
	file, isFile := input.(leasedFile)
	if !isFile {
		return false
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		return true
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	// A writer may have finished since the last read.
	offset, seekErr := file.Seek(0, io.SeekCurrent)
	info, err := file.Stat()
	return seekErr != nil || err != nil || info.Size() != offset
}

// finishedLineReader withholds the last line of a growing file if that could be the start of a longer one.
// Such a line would be stored with a wrong value, or be refused together with all others.
type finishedLineReader struct {
	input  io.Reader
	format Format
	// isGrowing is true if the user has said so. Otherwise mayGrow decides at the end of input.
	isGrowing bool
	// buffered starts with finishedCount bytes that may be returned.
	buffered      []byte
	finishedCount int
	// isInLongLine is true if the start of the line in buffered has been returned, because it exceeded maxLineBytes.
	isInLongLine bool
	// err is the first error of input. Later bytes belong to the next import.
	err               error
	hasUnfinishedLine bool
}

func (r *finishedLineReader) Read(buffer []byte) (int, error) {
	for r.finishedCount == 0 {
		if r.err != nil {
			return 0, r.err
		}
		r.fillBuffer(buffer)
	}
	count := copy(buffer, r.buffered[:r.finishedCount])
	r.buffered, r.finishedCount = r.buffered[count:], r.finishedCount-count
	return count, nil
}

func (r *finishedLineReader) fillBuffer(scratch []byte) {
	var count int
	count, r.err = r.input.Read(scratch)
	if index := bytes.LastIndexByte(scratch[:count], '\n'); index >= 0 {
		r.finishedCount, r.isInLongLine = len(r.buffered)+index+1, false
	}
	r.buffered = append(r.buffered, scratch[:count]...)
	lastLine := r.buffered[r.finishedCount:]
	if r.isInLongLine = r.isInLongLine || len(lastLine) > maxLineBytes; r.isInLongLine {
		r.finishedCount = len(r.buffered)
	} else if errors.Is(r.err, io.EOF) {
		if r.hasUnfinishedLine = mayContinue(lastLine, r.format) && (r.isGrowing || mayGrow(r.input)); !r.hasUnfinishedLine {
			r.finishedCount = len(r.buffered)
		}
	}
}

// mayContinue reports whether line could be the start of a longer one. Among complete JSON values, only a number could.
func mayContinue(line []byte, format Format) bool {
	if len(bytes.TrimSpace(line)) == 0 {
		return false
	}
	last := line[len(line)-1]
	if format == FormatCSV {
		return last != '\r'
	}
	_, err := jsontext.NewDecoder(bytes.NewReader(line), jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true)).ReadValue()
	return errors.Is(err, io.ErrUnexpectedEOF) || format == FormatRaw && '0' <= last && last <= '9'
}
