package shipping

import (
	"bufio"
	"errors"
	"io"

	"github.com/kolvana/realmlog/internal/codec"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/store"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	maxLineageBytes = 1 << 20
	// lineageBufferBytes is small, so that the reads of the transfer bypass the buffer.
	lineageBufferBytes = 64
)

var errFenced = errors.New("the source belongs to an incarnation that a restore has ended")

func (s *Shipper) isFenced(carried *link.Link) bool { return describeLink(carried).IsFenced(s.store) }

// writeLineage precedes the sender's side of a transfer between realms.
func writeLineage(writer io.Writer, lineage store.Lineage) error {
	_, err := writer.Write(codec.AppendBytes(nil, lineage.Append(nil)))
	return err
}

// lineageConn consumes what writeLineage wrote during its first Read, so the check
// of fences costs no round trip. A fenced source fails that Read with errFenced.
type lineageConn struct {
	io.ReadWriteCloser
	origin  store.Origin
	reader  *bufio.Reader
	lineage store.Lineage
	err     error
}

func (c *lineageConn) Read(buffer []byte) (int, error) {
	if c.reader == nil {
		c.reader = bufio.NewReaderSize(c.ReadWriteCloser, lineageBufferBytes)
		c.err = c.readLineage()
	}
	if c.err != nil {
		return 0, c.err
	}
	return c.reader.Read(buffer)
}

func (c *lineageConn) readLineage() error {
	frame, err := codec.ReadFrame(c.reader, nil, maxLineageBytes)
	if err != nil {
		return err
	}
	reader := codec.NewReader(frame)
	if c.lineage = machine.ReadLineage(reader); c.origin.IsFenced(c.lineage) {
		return errFenced
	}
	return reader.Finish()
}
