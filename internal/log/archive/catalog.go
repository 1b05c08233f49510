// Package archive keeps the logs of a realm in an object store.
//
// Each history of the realm writes below REALM/HISTORY/ and deletes nothing elsewhere:
//
//	manifests/  Numbered. The conditional creation of the next one commits objects, and fences other writers.
//	segments/   Indexed segments, catalog pages and damage markers. Once committed, they are never deleted.
//	temporary/  Pieces, which have the events after the last segment, bundles of them, and stream tables. Later ones replace them.
//	tail/       The events of the own log that follow the last restore point. Later points replace them.
//
// Nodes read, and delete locally, only what is in segments. So no deletion in the store can lose an event or fail a read.
package archive

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
)

const (
	formatVersion = 1
	// bundleFormatVersion is that of a manifest with a bundled piece.
	bundleFormatVersion = 2
	catalogFanout       = 64
	// pageSuffix turns the key of a segment into that of the catalog page that ends with it.
	pageSuffix = ".catalog"
)

// Catalog finds the segments of one log, which cover the positions from 1 to End.
//
// Each segment has a page: the previous segment's page with one more entry. A run of catalogFanout entries of one
// level is first replaced by an entry of the next level, which refers to that previous page. So a page has
// O(log n) entries, a search reads O(log n) pages, and every earlier Catalog stays valid.
type Catalog struct {
	End event.Mark
	// lastKey is the key of the last segment.
	lastKey string
	// tables cover consecutive ranges from position 1, and may end before End.
	tables []table
}

// Entry describes a segment or a piece.
type Entry struct {
	indexedlog.SegmentInfo
	Key string
	// Age is the Snapshot.Age at the upload.
	Age time.Duration
	// level is above 0 if the entry stands for all segments in its range, and Key is that of the last.
	level byte
	// offset is the start of a piece of bundledPieceLevel in its object.
	offset int64
}

// extendPage returns the page of segment, which follows those of previous.
func extendPage(previous []Entry, segment Entry) []Entry {
	page := slices.Clone(previous)
	for start := len(page) - catalogFanout; start >= 0 && page[start].level == page[len(page)-1].level; start = len(page) - catalogFanout {
		combined := page[len(page)-1]
		if combined.level >= keptCatalogLevel {
			break
		}
		combined.After = page[start].After
		combined.level++
		page = append(page[:start], combined)
	}
	return append(page, segment)
}

// searchEntries returns the index of the first entry that ends at or after position.
func searchEntries(entries []Entry, position api.Position) int {
	return slices.IndexFunc(entries, func(entry Entry) bool { return entry.End.Position >= position })
}

func encodePage(page []Entry) []byte {
	return bincodec.EncodeEnvelope(formatVersion, bincodec.AppendList(nil, page, appendEntry))
}

func decodePage(data []byte) ([]Entry, error) {
	return decodeEnvelope(data, func(reader *bincodec.Reader) []Entry { return bincodec.ReadList(reader, readEntry) })
}

func decodeEnvelope[Value any](data []byte, read func(*bincodec.Reader) Value) (value Value, _ error) {
	payload, err := bincodec.DecodeEnvelope(data, bundleFormatVersion)
	if err != nil {
		return value, err
	}
	reader := bincodec.NewReader(payload)
	value = read(reader)
	return value, reader.Finish()
}

func appendNumbers(buffer []byte, numbers ...int64) []byte {
	for _, number := range numbers {
		buffer = binary.AppendVarint(buffer, number)
	}
	return buffer
}

func appendEntry(buffer []byte, entry Entry) []byte {
	buffer = event.AppendMark(event.AppendMark(bincodec.AppendBytes(append(buffer, entry.level), entry.Key), entry.After), entry.End)
	buffer = appendNumbers(buffer, entry.Bytes, entry.TailBytes, int64(entry.Age))
	if entry.level == bundledPieceLevel {
		buffer = appendNumbers(buffer, entry.offset)
	}
	return buffer
}

func readEntry(reader *bincodec.Reader) (entry Entry) {
	entry.level, entry.Key = reader.Byte(), reader.Text()
	entry.After, entry.End = event.ReadMark(reader), event.ReadMark(reader)
	entry.Bytes, entry.TailBytes, entry.Age = reader.Varint(), reader.Varint(), time.Duration(reader.Varint())
	if entry.level == bundledPieceLevel {
		entry.offset = reader.Varint()
	}
	return entry
}

// Append appends the encoding of c to buffer.
func (c Catalog) Append(buffer []byte) []byte {
	return bincodec.AppendList(bincodec.AppendBytes(event.AppendMark(buffer, c.End), c.lastKey), c.tables, appendTable)
}

// ReadCatalog reads what Catalog.Append wrote.
func ReadCatalog(reader *bincodec.Reader) Catalog {
	return Catalog{End: event.ReadMark(reader), lastKey: reader.Text(), tables: bincodec.ReadList(reader, readTable)}
}

// Equal reports whether both catalogs have the same objects.
func (c Catalog) Equal(other Catalog) bool {
	return c.lastKey == other.lastKey && slices.Equal(c.tables, other.tables)
}

func (c Catalog) findTablesEnd() api.Position {
	if len(c.tables) == 0 {
		return 0
	}
	return c.tables[len(c.tables)-1].last
}
