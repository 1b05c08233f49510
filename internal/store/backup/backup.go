// Package backup reads and writes backup files.
//
// A file is the magic line, a length-prefixed header, a frame for each uncommitted event, and then the blocks of
// each log of the header's manifest in turn, as the event log exports them. The
// manifest has the final chain hash of each log, so no trailer is needed to
// detect a truncated or altered file.
package backup

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/store/machine"
)

const (
	magic          = "realmlog backup\n"
	formatVersion  = 2
	maxHeaderBytes = 16 << 20
)

// ErrInvalid reports input that is not a complete, intact backup.
var ErrInvalid = errors.New("invalid backup")

// Header describes a backup.
type Header struct {
	Manifest machine.Manifest
	// After is the count of events omitted from the start of the first log. It is below that log's end.
	After api.Position
	// IsFull is false without the realm's merged order, as in the backup of one log, and in format version 1, which ends before this field.
	IsFull bool
	// Uncommitted is machine.View.ListUncommittedEvents after Manifest.OwnMark. Only a salvage has any.
	Uncommitted []api.Event
	// Term is that of the last Raft entry in a salvage, and otherwise 0. Raft logs are ordered by it first, and only then by length.
	Term uint64
	// Lineage is that of the first log, by which a restore finds its history in the archive. It needs format.V3, and may be empty.
	Lineage machine.Lineage
}

// listStarts returns what precedes the blocks of each log. The first hash is unknown if After exceeds that floor.
func (h Header) listStarts() []event.Mark {
	starts := h.Manifest.Floors()
	if h.After > starts[0].Position {
		starts[0] = event.Mark{Position: h.After}
	}
	return starts
}

// ExportFunc is eventlog.Log.Export for the log with the given index in Manifest.Marks.
type ExportFunc func(logIndex int, buffer []byte, positions eventlog.Range) ([]byte, api.Position, error)

// WriteHeader writes what NewReader reads: a backup without its blocks.
func WriteHeader(output io.Writer, header Header) error {
	payload := bincodec.AppendBytes(binary.AppendUvarint(nil, uint64(header.After)), header.Manifest.Encode())
	payload = bincodec.AppendBool(payload, header.IsFull)
	// A node of format.V1 refuses these fields.
	if header.Term > 0 || len(header.Uncommitted) > 0 || len(header.Lineage) > 0 {
		payload = binary.AppendUvarint(binary.AppendUvarint(payload, uint64(len(header.Uncommitted))), header.Term)
	}
	if len(header.Lineage) > 0 {
		payload = header.Lineage.Append(payload)
	}
	if _, err := output.Write(appendFrame([]byte(magic), payload)); err != nil {
		return err
	}
	return writeUncommitted(output, header.Uncommitted)
}

// Write writes the backup that header describes.
func Write(output io.Writer, header Header, export ExportFunc) error {
	var buffer []byte
	err := WriteHeader(output, header)
	starts := header.listStarts()
	for logIndex, mark := range header.Manifest.Marks() {
		written := starts[logIndex].Position
		for err == nil && written < mark.Position {
			buffer, written, err = export(logIndex, buffer[:0], eventlog.Range{First: written + 1, Last: mark.Position})
			if err == nil {
				_, err = output.Write(buffer)
			}
		}
	}
	return err
}

func appendFrame(buffer, payload []byte) []byte {
	return bincodec.AppendBytes(buffer, bincodec.EncodeEnvelope(formatVersion, payload))
}

// Reader reads one backup.
type Reader struct {
	Header
	input *bufio.Reader
}

// NewReader reads the header of the backup in input.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{input: bufio.NewReader(input)}
	return r, classifyError(r.readHeader())
}

// classifyError wraps ErrInvalid around the errors that the content causes, as opposed to the transport.
func classifyError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: it is truncated: %w", ErrInvalid, err)
	}
	if errors.Is(err, bincodec.ErrCorrupt) || errors.Is(err, bincodec.ErrMalformed) || errors.Is(err, bincodec.ErrNewerFormat) {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return err
}

func (r *Reader) readHeader() error {
	prefix, err := r.input.Peek(len(magic))
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if string(prefix) != magic {
		return fmt.Errorf("%w: it starts with %q, so `realmlog backup` did not write it", ErrInvalid, prefix)
	}
	_, _ = r.input.Discard(len(magic))
	reader, err := r.readFrame()
	if err != nil {
		return err
	}
	r.After = api.Position(reader.Uvarint())
	r.Manifest, err = machine.DecodeManifest(reader.Bytes())
	if err != nil {
		return err
	}
	r.IsFull = reader.Len() > 0 && reader.Bool()
	var uncommittedCount uint64
	if reader.Len() > 0 {
		uncommittedCount, r.Term = reader.Uvarint(), reader.Uvarint()
	}
	if reader.Len() > 0 {
		r.Lineage = machine.ReadLineage(reader)
	}
	if r.After >= r.Manifest.OwnMark.Position {
		reader.Fail()
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	return r.readUncommitted(uncommittedCount)
}

func (r *Reader) readFrame() (*bincodec.Reader, error) {
	frame, err := bincodec.ReadFrame(r.input, nil, maxHeaderBytes)
	if err != nil {
		return nil, err
	}
	payload, err := bincodec.DecodeEnvelope(frame, formatVersion)
	return bincodec.NewReader(payload), err
}

// VisitFunc receives one encoded block of the log with the given index in
// Manifest.Marks. The parameter raw is valid during the call only.
type VisitFunc = machine.AddBlockFunc

// ReadBlocks passes every block to visit, which may be nil. It returns nil only
// if the checksums match, the blocks of each log link up to its mark, and nothing follows.
func (r *Reader) ReadBlocks(visit VisitFunc) error {
	var raw []byte
	starts, floors := r.listStarts(), r.Manifest.Floors()
	for logIndex, mark := range r.Manifest.Marks() {
		end := starts[logIndex]
		for isHashKnown := end == floors[logIndex]; end != mark; isHashKnown = true {
			header, err := r.readBlock(&raw)
			if err != nil {
				return classifyError(fmt.Errorf("log %d after position %d: %w", logIndex, end.Position, err))
			}
			if header.Previous.Position != end.Position || isHashKnown && header.Previous != end || header.End.Position > mark.Position {
				return fmt.Errorf("%w: block %v of log %d does not lead from %v to %v", ErrInvalid, header.Range(), logIndex, end, mark)
			}
			end = header.End
			if visit == nil {
				continue
			}
			if err := visit(logIndex, raw, header); err != nil {
				return err
			}
		}
	}
	_, err := r.input.ReadByte()
	if err == nil {
		return fmt.Errorf("%w: data follows the last block", ErrInvalid)
	} else if !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

// readBlock reads the next block into raw, whose memory it reuses.
func (r *Reader) readBlock(raw *[]byte) (eventlog.Header, error) {
	prefix, err := r.input.Peek(eventlog.PeekLength(nil))
	if err != nil {
		return eventlog.Header{}, err
	}
	length := eventlog.PeekLength(prefix)
	*raw = slices.Grow((*raw)[:0], length)[:length]
	if _, err := io.ReadFull(r.input, *raw); err != nil {
		return eventlog.Header{}, err
	}
	return eventlog.ParseHeader(*raw)
}

// Check reads all of input and returns its header if it is an intact backup.
func Check(input io.Reader) (Header, error) {
	reader, err := NewReader(input)
	if err == nil {
		err = reader.ReadBlocks(nil)
	}
	return reader.Header, err
}
