package importer

import (
	"bytes"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
)

var errUnfinishedLine = api.Errorf(api.CodeFailedPrecondition, "the last line was left out, because it has no line end and the file may still grow; "+
	"repeat the import once that line has one")

// isOpenForWriting returns false if the kernel does not tell, as for a file of another user.
func isOpenForWriting(input io.Reader) bool {
	file, isFile := input.(*os.File)
	if !isFile {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if err == nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		return false
	}
	// NFS and SMB clients refuse a lease in the same way if the server has not delegated the file.
	var filesystem unix.Statfs_t
	return errors.Is(err, unix.EAGAIN) && unix.Fstatfs(int(file.Fd()), &filesystem) == nil && !isNetworkFilesystem(uint32(filesystem.Type))
}

func isNetworkFilesystem(magic uint32) bool {
	return magic == unix.NFS_SUPER_MAGIC || magic == unix.CIFS_SUPER_MAGIC || magic == unix.SMB2_SUPER_MAGIC
}

// finishedLineReader withholds the last line of a growing file if that could be valid although it is incomplete.
// Such a line would be stored with a wrong value, and every later import of the file would be refused.
type finishedLineReader struct {
	input  io.Reader
	format Format
	// buffered starts with finishedCount bytes that may be returned.
	buffered      []byte
	finishedCount int
}

func (r *finishedLineReader) Read(buffer []byte) (int, error) {
	for r.finishedCount == 0 {
		count, err := r.input.Read(buffer)
		r.buffered = append(r.buffered, buffer[:count]...)
		r.finishedCount = bytes.LastIndexByte(r.buffered, '\n') + 1
		if r.finishedCount == 0 && (len(r.buffered) > maxLineBytes || errors.Is(err, io.EOF) && !r.hasUnfinishedLine()) {
			r.finishedCount = len(r.buffered)
		}
		if r.finishedCount == 0 && err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.buffered[:r.finishedCount])
	r.buffered, r.finishedCount = r.buffered[count:], r.finishedCount-count
	return count, nil
}

// hasUnfinishedLine is valid after io.EOF. Among JSON values, only a number has a valid prefix.
func (r *finishedLineReader) hasUnfinishedLine() bool {
	if len(bytes.TrimSpace(r.buffered)) == 0 {
		return false
	}
	last := r.buffered[len(r.buffered)-1]
	return r.format == FormatCSV && last != '\r' || r.format == FormatRaw && '0' <= last && last <= '9'
}
