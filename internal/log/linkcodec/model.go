package linkcodec

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

const (
	// maxRetainedBytes is the estimated size of the dictionaries, columns, shapes and formats at which a model is reset.
	maxRetainedBytes = 4 << 20
	maxStreamSlots   = 1 << 16
)

// streamState describes the last event of a stream, of a type, or of a type within a stream.
type streamState struct {
	record      record
	nextVersion api.Version
}

// model is what an Encoder and its Decoder have learned. The part that both use is equal after each event.
type model struct {
	coder
	batch
	distributions []distribution
	records       recordRing
	// isForeign is 1 if the reference is not from the event's stream, and otherwise 0.
	isForeign int
	// key identifies the last name that differed from its reference.
	key uint32
	// repeats has one bit for each of the last values, which is set if it equaled its reference.
	repeats            uint8
	lastDifferenceBits int
	previousNumbers    [2]value
	clocks             [clockCount]int64
	stores             [storeCount]textStore
	formats            []format
	predictions        table[prediction]
	streams            table[streamState]
	retainedBytes      int

	columns                              []*column
	columnsByPath                        map[uint64]*column
	streamColumn, typeColumn, idColumn   *column
	metadataShapeColumn, dataShapeColumn *column

	lastFlags, lastLag int
	// flags is indexed by whether the stream is known, and by the last flags.
	flags                                [2][8]context
	lags                                 [symbolCount]context
	latestLag                            context
	commitSteps, versions, opaqueLengths integerModel
	descriptors                          textModel
	history                              textHistory
	identifiers                          recentIdentifiers
	dates                                [8]cachedDate

	// Only an encoder uses the other fields.
	choice        choice
	numeral       numeral
	search        referenceSearch
	formatIndexes map[string]uint16
	streamHash    uint32
	// descriptor is that of the last parsed format, and rendered the last compared value.
	descriptor, rendered []byte
}

// batch is the state of one call of Encode or Decode.
type batch struct {
	// opaque has the opaque payloads that have been encoded, or that remain to be decoded.
	opaque []byte
	// tokens has the rest of the record that is being encoded, and payload its current payload.
	tokens  []token
	payload []byte
	// arena receives the decoded fields, up to a length of arenaLimit.
	arena      []byte
	arenaLimit int
	// recordStart is the first entry of the current event.
	recordStart uint32
	isMalformed bool
}

// resetIfFull also initializes the zero value.
func (m *model) resetIfFull() {
	if m.columns != nil && m.retainedBytes+len(m.stores[storeDictionary].bytes) < maxRetainedBytes && len(m.distributions) < maxDistributionCount {
		return
	}
	*m = model{coder: m.coder, batch: m.batch, distributions: newDistributions(), formats: make([]format, plainFormat), columnsByPath: map[uint64]*column{}}
	m.records.entries = make([]entry, minRingEntries)
	if m.isEncoding {
		m.formatIndexes, m.identifiers.endsByHash = map[string]uint16{}, make([]uint16, 4*recentIdentifierCount)
	}
	m.addFormat(string(formatHeader{kind: kindDecimal}.appendTo(nil)) + hole)
	for _, fixed := range []**column{&m.streamColumn, &m.typeColumn, &m.idColumn, &m.metadataShapeColumn, &m.dataShapeColumn} {
		*fixed = m.addColumn(0)
	}
}

// require marks the input as malformed unless condition holds, and reports whether it is still well-formed.
func (b *batch) require(condition bool) bool {
	b.isMalformed = b.isMalformed || !condition
	return !b.isMalformed
}

// requireRoom bounds the time and the memory of decoding one event.
func (m *model) requireRoom() bool {
	return m.require(len(m.arena) <= m.arenaLimit && m.records.end-m.recordStart <= maxRecordEntries)
}

const (
	flagEndsAppend = 1 << iota
	flagSeal
	flagBinary
	// flagIrregularVersion is followed by the difference from the stream's next version.
	flagIrregularVersion
)

// codeEvent reads e when encoding, and fills it when decoding.
func (m *model) codeEvent(e *api.Event) {
	m.resetIfFull()
	m.streams.growIfCrowded(maxStreamSlots)
	m.predictions.growIfCrowded(maxPredictionSlots)
	m.recordStart, m.isForeign = m.records.end, 0
	streamName := m.codeName(m.streamColumn, e.Stream)
	m.streamHash = uint32(xxh3.HashString(streamName))
	stream, isKnown := m.streams.findOrAdd(m.streamHash)
	previous := stream.record
	version := m.codeCommit(e, stream.nextVersion, isKnown)

	tokens := m.tokens
	m.isForeign = convertFlag(!m.records.selectReference(previous))
	m.codeRecordValue(m.typeColumn)
	eventType := m.renderName(m.typeColumn)
	typeHash := mixHash(uint64(m.typeColumn.last.number))
	ofType, _ := m.streams.findOrAdd(typeHash)
	m.codeReference(previous, ofType.record, typeHash, tokens)
	isForeign := m.isForeign
	m.isForeign = 0
	id := m.codeName(m.idColumn, e.ID)
	m.isForeign = isForeign
	metadata, data := m.codePayload(m.metadataShapeColumn, e.Metadata), m.codePayload(m.dataShapeColumn, e.Data)
	ofType.record = m.records.finishRecord(m.recordStart)
	*stream = streamState{ofType.record, version + 1}
	if m.isEncoding {
		return
	}
	e.Stream, e.Version, e.Time = streamName, version, time.UnixMicro(m.clocks[clockCommit]).UTC()
	e.ID, e.Type, e.Metadata, e.Data = id, eventType, metadata, data
	e.EndsAppend, e.Seal, e.Binary = m.lastFlags&flagEndsAppend != 0, m.lastFlags&flagSeal != 0, m.lastFlags&flagBinary != 0
}

// codeCommit codes the flags, the time and the version of e, and returns the version.
func (m *model) codeCommit(e *api.Event, version api.Version, isKnown bool) api.Version {
	var flags int
	var micros int64
	if m.isEncoding {
		flags = convertFlag(e.EndsAppend)*flagEndsAppend | convertFlag(e.Seal)*flagSeal | convertFlag(e.Binary)*flagBinary | convertFlag(e.Version != version)*flagIrregularVersion
		micros = e.Time.UnixMicro()
	}
	m.clocks[clockCommit] += m.codeInteger(&m.commitSteps, m.lastFlags&flagEndsAppend, micros-m.clocks[clockCommit])
	m.lastFlags = m.codeSymbol(&m.flags[convertFlag(isKnown)][m.lastFlags%flagIrregularVersion], flags)
	if m.lastFlags&flagIrregularVersion != 0 {
		version += api.Version(m.codeInteger(&m.versions, convertFlag(isKnown), int64(e.Version-version)))
	}
	return version
}

func (m *model) codeName(c *column, name string) string {
	if m.isEncoding {
		next := newToken(name, false)
		m.codeValue(c, &c.last, &next)
		return name
	}
	m.codeValue(c, &c.last, nil)
	return m.renderName(c)
}

// renderName appends the last value of c to the arena and returns it. An encoder gets an empty string.
func (m *model) renderName(c *column) string {
	if m.isEncoding {
		return ""
	}
	start := len(m.arena)
	m.arena = m.appendValue(m.arena, &c.last.value)
	return viewString(m.arena[start:])
}

// codeReference selects the last event that has the stream and the type, or else the type, unless the encoder names a better one.
func (m *model) codeReference(ofStream, ofType record, typeHash uint32, tokens []token) {
	records := &m.records
	if records.selectReference(ofStream) {
		if previousType := mixHash(uint64(records.locateEntry(ofStream.start).number)); previousType != typeHash {
			replaced, _ := m.streams.findOrAdd(m.streamHash + previousType)
			replaced.record = ofStream
			earlier, _ := m.streams.findOrAdd(m.streamHash + typeHash)
			ofStream = earlier.record
		}
	}
	if m.isForeign = convertFlag(!records.selectReference(ofStream)); m.isForeign != 0 {
		records.selectReference(ofType)
	}
	var lag int
	if m.isEncoding {
		lag = m.search.chooseLag(records, tokens)
	}
	if m.lastLag = m.codeRelated(&m.lags[m.lastLag], &m.latestLag, lag); m.lastLag > 0 {
		records.selectReference(records.findRecent(m.lastLag))
	}
	records.takeReference(m.typeColumn.last.columnID)
}

func (m *model) takeToken() (next *token) {
	next, m.tokens = &m.tokens[0], m.tokens[1:]
	return next
}

// codeRecordValue codes the next of m.tokens and adds it to the current record.
func (m *model) codeRecordValue(c *column) {
	var next *token
	if m.isEncoding {
		next = m.takeToken()
	}
	reference := m.records.takeReference(c.last.columnID)
	if reference == nil {
		reference = &c.last
	}
	m.codeValue(c, reference, next)
	m.records.addEntry(&c.last)
}

// codePayload returns nil for an empty payload, and when encoding.
func (m *model) codePayload(shapeColumn *column, payload []byte) []byte {
	start := len(m.arena)
	if m.isEncoding {
		m.payload = payload
	}
	m.codeNode(shapeColumn, 0, 0)
	if len(m.arena) == start {
		return nil
	}
	return m.arena[start:len(m.arena):len(m.arena)]
}
