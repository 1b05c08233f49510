package mirroring

import (
	"bufio"
	"errors"
	"io"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/shipping/replica"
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

// errArchived fails a transfer from a relay that may not have learned of a fork.
var errArchived = errors.New("the source has no route to the origin, and its history is archived here")

// WriteLineage precedes the sender's side of a transfer between realms.
func WriteLineage(writer io.Writer, lineage store.Lineage) error {
	_, err := writer.Write(bincodec.AppendBytes(nil, lineage.Append(nil)))
	return err
}

// LineageConn consumes what WriteLineage wrote during its first Read, so its check costs no round trip.
type LineageConn struct {
	io.ReadWriteCloser
	// Lineage is set by the first Read.
	Lineage store.Lineage
	// check, unless nil, may fail the first Read.
	check  func(store.Lineage) error
	reader *bufio.Reader
	err    error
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
	if err := reader.Finish(); err != nil || c.check == nil {
		return err
	}
	return c.check(c.Lineage)
}

func newFenceCheck(origin store.Origin) func(store.Lineage) error {
	return func(lineage store.Lineage) error {
		if origin.IsFenced(lineage) {
			return ErrFenced
		}
		return nil
	}
}

// checkSource refuses a link whose log of the origin has lineage, if a fence has ended that history. Until
// the mirror has left its archive, no chain hash rejects the archived history, so checkRelay applies too.
func (w *writer) checkSource(attempt replica.Attempt, lineage store.Lineage) error {
	if err := newFenceCheck(attempt.Origin)(lineage); err != nil || w.set.store.View().HasReplacedArchive(w.Origin) {
		return err
	}
	return w.checkRelay(attempt, lineage)
}

// checkRelay returns errArchived if only a relay's copy, and no running origin, vouches for a history that an operator has archived.
func (w *writer) checkRelay(attempt replica.Attempt, lineage store.Lineage) error {
	if link := attempt.Source.Link; link.Realm == w.Origin || w.set.config.LoadView().IsWorkingRoute(link, w.Origin) {
		return nil
	}
	isArchived, err := w.set.store.View().IsArchivedHistory(w.Origin, lineage)
	if isArchived {
		return errArchived
	}
	return err
}
