package columnar

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// maxRetainedBytes is the estimated size of the growing parts of a model at which it is reset.
const maxRetainedBytes = 6 << 20

// streamState describes the last event of a stream, of a type, or of a type within a stream.
type streamState struct {
	nextVersion api.Version
	record      record
}

// model is what an Encoder and its Decoder have learned. The part that both use is equal after each event.
type model struct {
	coder
	batch
	// textBytes is the total length of all new text, and retainedBytes estimates the size of the columns and shapes.
	textBytes, retainedBytes int

	columns                                         []*column
	streamColumn, typeColumn, idColumn, affixColumn *column
	metadataShapeColumn, dataShapeColumn            *column
	columnIDsByPath                                 map[uint64]uint16
	leavesByShape                                   map[string][]leaf
	// streams is indexed by hash. A collision only costs bits.
	streams     map[uint32]streamState
	predictions map[uint32]prediction
	records     recordRing
	identifiers recentIdentifiers
	history     textHistory
	search      referenceSearch

	// key identifies the last name that differed from its reference.
	key uint32
	// repeats has one bit for each of the last values, which is set if it equaled its reference.
	repeats            uint8
	wasLast, wasRecent bool
	// lastInterval is the distance of lastNumber from the number before it.
	lastNumber, lastInterval int64
	lastScale                uint8
	lastDifferenceBits       int

	commitMicros                               int64
	lastFlags, lastLag                         int
	flags                                      [8][8]probability
	isLagRepeated                              probability
	commitSteps, versions, lags, opaqueLengths integerModel
}

// batch is the state of one call of Encode or Decode.
type batch struct {
	// opaque has the opaque payloads that have been encoded, or that remain to be decoded.
	opaque []byte
	// values has the rest of the record that is being encoded.
	values []value
	// arena receives the decoded fields, up to a length of arenaLimit.
	arena       []byte
	arenaLimit  int
	isMalformed bool
}

// resetIfFull also initializes the zero value.
func (m *model) resetIfFull() {
	if m.columns != nil && m.textBytes+m.retainedBytes+mapEntryBytes*len(m.streams) < maxRetainedBytes {
		return
	}
	*m = model{
		coder: m.coder, batch: m.batch, columnIDsByPath: map[uint64]uint16{}, leavesByShape: map[string][]leaf{},
		streams: map[uint32]streamState{}, predictions: map[uint32]prediction{},
	}
	for _, fixed := range []**column{&m.streamColumn, &m.typeColumn, &m.idColumn, &m.affixColumn, &m.metadataShapeColumn, &m.dataShapeColumn} {
		*fixed = m.addColumn()
	}
}

// require marks the input as malformed unless condition holds, and reports whether it is still well-formed.
func (b *batch) require(condition bool) bool {
	b.isMalformed = b.isMalformed || !condition
	return !b.isMalformed
}

// codeCount codes a count from 0 to limit.
func (m *model) codeCount(model *integerModel, context, count, limit int) int {
	decoded := m.codeUnsigned(model, context, uint64(count))
	if !m.require(decoded <= uint64(limit)) {
		return 0
	}
	return int(decoded)
}

// codeEvent codes source, which must be zero when decoding. Its result is complete only when decoding.
func (m *model) codeEvent(source *api.Event) (result api.Event) {
	m.resetIfFull()
	m.codeCommit(source, &result)
	result.Stream = m.codeName(m.streamColumn, source.Stream)
	streamHash := uint32(xxh3.HashString(result.Stream))
	stream, isKnown := m.streams[streamHash]
	result.Version = stream.nextVersion + api.Version(m.codeSigned(&m.versions, convertFlag(isKnown), 0, int64(source.Version-stream.nextVersion)))

	values, start := m.values, m.records.end
	m.selectReference(stream.record)
	result.Type = m.codeRecordValue(m.typeColumn).text
	typeHash := uint32(xxh3.HashStringSeed(result.Type, 1))
	m.codeReference(streamHash, typeHash, result.Type, values)
	result.ID = m.codeName(m.idColumn, source.ID)
	result.Metadata = m.codePayload(m.metadataShapeColumn, source.Metadata)
	result.Data = m.codePayload(m.dataShapeColumn, source.Data)
	stream = streamState{result.Version + 1, m.records.finishRecord(start)}
	m.streams[streamHash], m.streams[typeHash] = stream, stream
	return result
}

// codeCommit codes the flags and the time.
func (m *model) codeCommit(source, result *api.Event) {
	startsAppend := m.lastFlags & 1
	m.lastFlags = m.codeSymbol(m.flags[m.lastFlags][:], convertFlag(source.EndsAppend)|convertFlag(source.Seal)<<1|convertFlag(source.Binary)<<2)
	result.EndsAppend, result.Seal, result.Binary = m.lastFlags&1 != 0, m.lastFlags&2 != 0, m.lastFlags&4 != 0
	m.commitMicros += int64(m.codeUnsigned(&m.commitSteps, startsAppend, uint64(source.Time.UnixMicro()-m.commitMicros)))
	result.Time = time.UnixMicro(m.commitMicros).UTC()
}

func (m *model) codeName(c *column, name string) string {
	var parsed value
	if m.isEncoding {
		parsed = parseValue(name)
	}
	coded := m.codeValue(c, &c.last, &parsed)
	if m.isEncoding {
		return name
	}
	start := len(m.arena)
	m.arena = coded.appendTo(m.arena)
	return viewString(m.arena[start:])
}

// selectReference makes candidate the reference if it is still available, and otherwise leaves none.
func (m *model) selectReference(candidate record) (isAvailable bool) {
	m.records.reference = record{}
	if m.records.hasRecord(candidate) {
		m.records.reference = candidate
	}
	return m.records.reference.length > 0
}

// codeReference selects the last event that has the stream and the type, or else the type, unless the encoder names a better one.
func (m *model) codeReference(streamHash, typeHash uint32, eventType string, values []value) {
	previous := m.streams[streamHash]
	if m.records.hasRecord(previous.record) {
		if previousType := m.records.locateEntry(previous.record.start).text; previousType != eventType {
			m.streams[streamHash+uint32(xxh3.HashStringSeed(previousType, 1))] = previous
			previous = m.streams[streamHash+typeHash]
		}
	}
	if !m.selectReference(previous.record) {
		m.selectReference(m.streams[typeHash].record)
	}
	var lag int
	if m.isEncoding {
		lag = m.search.chooseLag(&m.records, values)
	}
	if !m.codeFlag(&m.isLagRepeated, lag == m.lastLag) {
		m.lastLag = m.codeCount(&m.lags, 0, lag, recentRecordCount)
	}
	if m.lastLag > 0 {
		m.records.reference = m.records.findRecent(m.lastLag)
	}
}

// codeRecordValue codes the next of m.values and adds it to the current record.
func (m *model) codeRecordValue(c *column) *entry {
	next := &value{}
	if m.isEncoding {
		next, m.values = &m.values[0], m.values[1:]
	}
	coded := m.codeValue(c, m.records.takeReference(c), next)
	m.records.addEntry(coded)
	if coded.kind.isIdentifier() {
		m.history.addIdentifier(coded.text)
	}
	return coded
}

// codePayload returns nil for an empty payload, and when encoding.
func (m *model) codePayload(shapeColumn *column, payload []byte) []byte {
	start := len(m.arena)
	if shape := m.codeRecordValue(shapeColumn).text; shape == opaqueShape {
		m.codeOpaque(payload)
	} else if shape != "" {
		m.codeLeaves(shape)
	}
	if len(m.arena) == start {
		return nil
	}
	return m.arena[start:len(m.arena):len(m.arena)]
}

func (m *model) codeOpaque(payload []byte) {
	m.opaque = append(m.opaque, payload...)
	length := m.codeCount(&m.opaqueLengths, 0, len(payload), len(m.opaque))
	if !m.isEncoding {
		m.arena = append(m.arena, m.opaque[:length]...)
		m.opaque = m.opaque[length:]
	}
}

func (m *model) codeLeaves(shape string) {
	copiedEnd := 0
	for _, next := range m.findLeaves(shape) {
		coded := m.codeRecordValue(m.columns[next.columnID])
		if m.isEncoding {
			continue
		}
		m.arena = coded.appendTo(append(m.arena, shape[copiedEnd:next.offset]...))
		copiedEnd = int(next.offset) + len(hole)
		if !m.require(len(m.arena) <= m.arenaLimit) {
			return
		}
	}
	if !m.isEncoding {
		m.arena = append(m.arena, shape[copiedEnd:]...)
	}
}
