package mirroring

import (
	"bufio"
	"errors"
	"io"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	maxLineageBytes = 1 << 20
	// lineageBufferBytes is small, so that the reads of the transfer bypass the buffer.
	lineageBufferBytes = 64
)

// ErrFenced fails a transfer from a fenced source.
var ErrFenced = errors.New("the source belongs to an incarnation that a restore has ended")

// WriteLineage precedes the sender's side of a transfer between realms.
func WriteLineage(writer io.Writer, lineage store.Lineage) error {
	_, err := writer.Write(bincodec.AppendBytes(nil, lineage.Append(nil)))
	return err
}

// LineageConn consumes what WriteLineage wrote during its first Read, so the check
// of fences costs no round trip. A fenced source fails that Read with ErrFenced.
type LineageConn struct {
	io.ReadWriteCloser
	// Lineage is set by the first Read.
	Lineage store.Lineage
	origin  store.Origin
	reader  *bufio.Reader
	err     error
}

func (c *LineageConn) Read(buffer []byte) (int, error) {
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(c.ReadWriteCloser, lineageBufferBytes)
		c.err = c.readLineage()
	}
	if c.err != nil {
		return 0, c.err
	}
	return c.reader.Read(buffer)
}

func (c *LineageConn) readLineage() error {
	frame, err := bincodec.ReadFrame(c.reader, nil, maxLineageBytes)
	if err != nil {
		return err
	}
	reader := bincodec.NewReader(frame)
	c.Lineage = machine.ReadLineage(reader)
	if c.origin.IsFenced(c.Lineage) {
		return ErrFenced
	}
	return reader.Finish()
}
