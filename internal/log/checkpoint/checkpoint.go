// Package checkpoint keeps what must outlive the deletion of a log's prefix: the head of
// each stream, enough to recognize every deleted event ID, and selected events.
//
// A checkpoint is an immutable sorted table whose pages are events of the realm's own log,
// after the deleted prefix. So it is replicated, repaired, backed up and archived
// like any event, and every node reads the same bytes whichever files it has deleted so far.
// Each deletion merges the previous table with the newly deleted events into a new one.
package checkpoint

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// The key of a stream's record is its name, one of these infixes, and for the last two a big-endian number. No name has a control character.
const (
	summaryInfix     = "\x00\x01"
	eventInfix       = "\x00\x02"
	fingerprintInfix = "\x00\x03"
)

func formatKey(name, infix string, number uint64) string {
	return name + infix + string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), number))
}

// Root identifies a checkpoint. The zero Root is that of a log without deleted events.
type Root struct {
	// Floor is the block boundary that ends the deleted prefix, and FloorTime is the commit time there.
	Floor     event.Mark
	FloorTime time.Time
	// StoredBytes estimates the size of all pages in the log.
	StoredBytes uint64
	// latestIDTime is the latest time of all deleted UUIDv7s. A later one needs no lookup.
	latestIDTime idTime
	// omittedPrefix is the common prefix of the omitted streams. It is empty if there are none.
	omittedPrefix string
	table         tableRoot
	isEncrypted   bool
}

// LastPage returns the position of the last page.
func (r Root) LastPage() api.Position { return r.table.position }

// Encode returns nothing for the zero Root.
func (r Root) Encode() []byte {
	if r.Floor.Position == 0 {
		return nil
	}
	buffer := binary.AppendVarint(event.AppendMark(nil, r.Floor), r.FloorTime.UnixMicro())
	buffer = appendNumbers(buffer, r.StoredBytes, uint64(r.latestIDTime), uint64(r.table.position), uint64(r.table.height))
	return bincodec.AppendBytes(bincodec.AppendBool(buffer, r.isEncrypted), r.omittedPrefix)
}

// ReadRoot reads a non-empty result of Root.Encode.
func ReadRoot(reader *bincodec.Reader) Root {
	return Root{
		Floor: event.ReadMark(reader), FloorTime: time.UnixMicro(reader.Varint()).UTC(), StoredBytes: reader.Uvarint(), latestIDTime: idTime(reader.Uvarint()),
		table: tableRoot{position: api.Position(reader.Uvarint()), height: int(reader.Byte())}, isEncrypted: reader.Bool(), omittedPrefix: reader.Text(),
	}
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return buffer
}

// Summary describes the deleted events of one stream.
type Summary struct {
	// Head has api.NoStream if there are none.
	index.Head
	lastPosition api.Position
	// ids covers the UUIDv7s that have no fingerprint.
	ids             idInterval
	hasFingerprints bool
}

// LastPosition returns the position of the event that Head describes.
func (s Summary) LastPosition() api.Position { return s.lastPosition }

func (s Summary) encode() []byte {
	buffer := bincodec.AppendBool(appendNumbers(nil, uint64(s.Version), uint64(s.lastPosition)), s.Sealed)
	if s.Sealed {
		return buffer
	}
	return appendNumbers(bincodec.AppendBool(buffer, s.hasFingerprints), uint64(s.ids.oldest), uint64(s.ids.newest-s.ids.oldest))
}

func decodeSummary(value []byte) (s Summary, _ error) {
	reader := bincodec.NewReader(value)
	s.Version, s.lastPosition, s.Sealed = api.Version(reader.Uvarint()), api.Position(reader.Uvarint()), reader.Bool()
	if !s.Sealed {
		s.hasFingerprints, s.ids.oldest = reader.Bool(), idTime(reader.Uvarint())
		s.ids.newest = s.ids.oldest + idTime(reader.Uvarint())
	}
	return s, reader.Finish()
}

var emptySummary = Summary{Head: index.Head{Version: api.NoStream}}

// merge adds the summary of other events of the stream.
func (s *Summary) merge(other Summary) {
	if other.Version > s.Version {
		s.Head, s.lastPosition = other.Head, other.lastPosition
	}
	s.ids.extend(other.ids)
	s.hasFingerprints = s.hasFingerprints || other.hasFingerprints
}

// Checkpoint reads a checkpoint. It is safe for concurrent use, and its memory is bounded.
type Checkpoint struct {
	Root
	pages *table
}

// Open returns the checkpoint root, whose pages are in log. It does no I/O.
func Open(log *eventlog.Log, root Root, cache *PageCache) *Checkpoint {
	return &Checkpoint{Root: root, pages: openTable(log, root, cache)}
}

// SetPendingEvents supplies pages that the log does not have yet. It must precede the first read, and events must be consecutive and stay unchanged.
func (c *Checkpoint) SetPendingEvents(events []api.Event) { c.pages.pendingEvents = events }

// FindSummary returns the summary of stream.
func (c *Checkpoint) FindSummary(stream string) (Summary, error) {
	if c.Floor.Position == 0 {
		return emptySummary, nil
	}
	value, found, err := c.pages.findValue(stream + summaryInfix)
	if !found {
		return emptySummary, err
	}
	return decodeSummary(value)
}

// ListStreams returns, in byte order, the first count streams with a summary that have prefix and are greater than after.
func (c *Checkpoint) ListStreams(prefix, after string, count int) (names []string, _ error) {
	for len(names) < count {
		records, err := c.pages.readFrom(max(prefix, after+"\x01"), 1, readWithBlock)
		if len(records) == 0 || !strings.HasPrefix(records[0].key, prefix) || records[0].key >= seriesPrefix {
			return names, err
		}
		after, _, _ = strings.Cut(records[0].key, "\x00")
		names = append(names, after)
	}
	return names, nil
}

// maxExaminedStreams bounds the work of MayHavePrefix.
const maxExaminedStreams = 2048

// MayHavePrefix reports whether a stream with prefix may have a deleted event from position first on. After an error that is true.
func (c *Checkpoint) MayHavePrefix(prefix string, first api.Position) bool {
	if prefix == "" || c.omittedPrefix != "" && (strings.HasPrefix(prefix, c.omittedPrefix) || strings.HasPrefix(c.omittedPrefix, prefix)) {
		return true
	}
	streams, err := c.ListStreams(prefix, "", maxExaminedStreams+1)
	return err != nil || len(streams) > maxExaminedStreams || slices.ContainsFunc(streams, func(stream string) bool {
		summary, err := c.FindSummary(stream)
		return err != nil || summary.lastPosition >= first
	})
}

// CoversSerial reports whether the checkpoint omits a stream of series that has at least the given number. See Policy.
func (c *Checkpoint) CoversSerial(series string, number uint64) (bool, error) {
	value, found, err := c.pages.findValue(seriesPrefix + series)
	highest, _ := binary.Uvarint(value)
	return found && number <= highest, err
}

// MayHaveID reports whether a deleted event of stream may have id. The stream must not be sealed.
func (c *Checkpoint) MayHaveID(stream, id string) (bool, error) {
	id = api.CanonicalEventID(id)
	generatedAt := parseIDTime(id)
	if generatedAt > c.latestIDTime {
		return false, nil
	}
	summary, err := c.FindSummary(stream)
	if isInInterval := summary.ids.contains(generatedAt); isInInterval || !summary.hasFingerprints {
		return isInInterval, err
	}
	return c.pages.hasFingerprint(formatKey(stream, fingerprintInfix, index.HashID(stream, id)))
}

// FindEvent returns the given version of stream if the checkpoint has kept it.
func (c *Checkpoint) FindEvent(stream string, version api.Version) (_ api.Event, found bool, _ error) {
	value, found, err := c.pages.findValue(formatKey(stream, eventInfix, uint64(version)))
	if !found {
		return api.Event{}, false, err
	}
	reader := bincodec.NewReader(value)
	kept := api.Event{Stream: stream, Version: version, Position: api.Position(reader.Uvarint()), Time: time.UnixMicro(reader.Varint()).UTC()}
	kept.ID, kept.EndsAppend, kept.Binary, kept.Seal = reader.Text(), reader.Bool(), reader.Bool(), reader.Bool()
	kept.Type, kept.Metadata, kept.Data = reader.Text(), readPayload(reader), readPayload(reader)
	return kept, true, reader.Finish()
}

// readPayload returns nil for an empty payload, as a block does.
func readPayload(reader *bincodec.Reader) []byte {
	if payload := reader.Bytes(); len(payload) > 0 {
		return payload
	}
	return nil
}

func encodeEvent(kept *api.Event) record {
	value := bincodec.AppendBytes(binary.AppendVarint(appendNumbers(nil, uint64(kept.Position)), kept.Time.UnixMicro()), kept.ID)
	value = bincodec.AppendBool(bincodec.AppendBool(bincodec.AppendBool(value, kept.EndsAppend), kept.Binary), kept.Seal)
	value = bincodec.AppendBytes(bincodec.AppendBytes(bincodec.AppendBytes(value, kept.Type), kept.Metadata), kept.Data)
	return record{key: formatKey(kept.Stream, eventInfix, uint64(kept.Version)), value: value}
}

// ReadState returns the result of Policy.EncodeState.
func (c *Checkpoint) ReadState() (state []byte, _ error) {
	for {
		chunk, found, err := c.pages.findValue(formatKey(statePrefix, "", uint64(len(state))))
		if !found {
			return state, err
		}
		state = append(state, chunk...)
	}
}
