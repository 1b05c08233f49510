package eventlog

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/kolvana/realmlog/internal/base/bincodec"
)

// columnSet has the fields of the events of one block, by column.
type columnSet struct {
	flags                               [blockEvents]byte
	micros, versions                    [blockEvents]int64
	streams, types, ids, metadata, data [blockEvents][]byte
	// A run is a stream name with consecutive versions. The name and the first
	// version are stored once, and later events refer to the run by its index.
	runNames    [blockEvents][]byte
	runVersions [blockEvents]int64
	runIndexes  [blockEvents]uint16
}

// releaseReferences keeps a pooled columnSet from retaining blocks.
func (c *columnSet) releaseReferences(count int) {
	for _, column := range []*[blockEvents][]byte{&c.streams, &c.types, &c.ids, &c.metadata, &c.data, &c.runNames} {
		clear(column[:count])
	}
}

type sectionEncoder struct {
	columnSet
	textEncoder
	plain []byte
}

var sectionEncoders pool[sectionEncoder]

// streamHashSeed has no effect on the encoding.
var streamHashSeed = maphash.MakeSeed()

// encodeSections appends the header, ID and payload sections of the events of block from startIndex.
func encodeSections(buffer []byte, block *Block, startIndex int, isPlain bool, dataHint textHint) []byte {
	e, count := sectionEncoders.get(), block.Len()-startIndex
	defer sectionEncoders.put(e)
	defer e.releaseReferences(count)
	e.isPlain = isPlain
	var view row
	for index := range count {
		block.readRow(startIndex+index, &view)
		e.flags[index], e.micros[index], e.versions[index] = view.flags, view.micros, view.version
		e.streams[index], e.types[index], e.ids[index] = view.stream, view.eventType, view.id
		e.metadata[index], e.data[index] = view.metadata, view.data
	}
	e.plain = e.appendHeaders(e.plain[:0], count)
	buffer = e.appendSection(buffer, e.plain)
	e.plain = e.appendColumn(e.plain[:0], e.ids[:count], nil, hintNone)
	buffer = e.appendSection(buffer, e.plain)
	e.plain = e.appendColumn(e.appendColumn(e.plain[:0], e.metadata[:count], e.runIndexes[:], hintNone), e.data[:count], e.runIndexes[:], dataHint)
	return e.appendSection(buffer, e.plain)
}

func (e *sectionEncoder) appendHeaders(buffer []byte, count int) []byte {
	buffer = append(buffer, e.flags[:count]...)
	var previous int64
	for _, micros := range e.micros[:count] {
		buffer, previous = binary.AppendUvarint(buffer, uint64(micros-previous)), micros
	}
	return e.appendColumn(e.appendStreams(buffer, count), e.types[:count], nil, hintNone)
}

func (e *sectionEncoder) appendStreams(buffer []byte, count int) []byte {
	// references is a hash table, with linear probing, of the last run of each stream plus 1.
	var references [4 * blockEvents]uint16
	var firstVersions [blockEvents]int64
	runCount := 0
	for index, stream := range e.streams[:count] {
		slot := int(maphash.Bytes(streamHashSeed, stream) % uint64(len(references)))
		for references[slot] != 0 && !bytes.Equal(e.runNames[references[slot]-1], stream) {
			slot = (slot + 1) % len(references)
		}
		runIndex := int(references[slot]) - 1
		if runIndex >= 0 && e.runVersions[runIndex]+1 == e.versions[index] {
			buffer = binary.AppendUvarint(buffer, uint64(runIndex+1))
		} else {
			buffer, runIndex = append(buffer, 0), runCount
			references[slot], e.runNames[runIndex], firstVersions[runIndex] = uint16(runIndex+1), stream, e.versions[index]
			runCount++
		}
		e.runIndexes[index], e.runVersions[runIndex] = uint16(runIndex), e.versions[index]
	}
	for _, version := range firstVersions[:runCount] {
		buffer = binary.AppendUvarint(buffer, uint64(version))
	}
	return e.appendColumn(buffer, e.runNames[:runCount], nil, hintNone)
}

type sectionDecoder struct {
	columnSet
	compressor
	text     textDecoder
	selected *selection
	// copiesPayloads puts every value in the arena of text.
	copiesPayloads bool
}

var sectionDecoders pool[sectionDecoder]

// decodeSections replaces the rows of block by block.columns of the selected ones of the count events in data.
func decodeSections(block *Block, data []byte, count int, selected *selection) error {
	d := sectionDecoders.get()
	defer sectionDecoders.put(d)
	defer d.releaseReferences(count)
	d.text.reset()
	d.selected, d.copiesPayloads = selected, false
	if err := d.decodeColumns(data, block.columns, count); err != nil {
		return err
	}
	return d.assembleRows(block, count)
}

func (d *sectionDecoder) decodeColumns(data []byte, columns Columns, count int) error {
	reader := bincodec.NewReader(data)
	for _, column := range []Columns{Headers, IDs, Payloads} {
		if input := readSection(reader); columns&column != 0 {
			if err := d.decodeSection(input, column, count); err != nil {
				return err
			}
		}
	}
	return reader.Finish()
}

func (d *sectionDecoder) decodeSection(input section, column Columns, count int) error {
	plain, err := d.decompress(input)
	if err != nil {
		return err
	}
	reader := bincodec.NewReader(plain)
	// Each section overwrites the decompressed bytes of the previous one, and Payloads is the last.
	d.text.borrowsInput = column == Payloads && !d.copiesPayloads
	switch column {
	case Headers:
		copy(d.flags[:], reader.Raw(count))
		var micros int64
		for index := range count {
			micros += int64(reader.Uvarint())
			d.micros[index] = micros
		}
		d.readStreams(reader, count)
		d.text.readColumn(reader, textColumn{d.types[:count], nil, d.selected})
	case IDs:
		d.text.readColumn(reader, textColumn{d.ids[:count], nil, d.selected})
	default:
		d.text.readColumn(reader, textColumn{d.metadata[:count], d.runIndexes[:], d.selected})
		d.text.readColumn(reader, textColumn{d.data[:count], d.runIndexes[:], d.selected})
	}
	return reader.Finish()
}

func (d *sectionDecoder) readStreams(reader *bincodec.Reader, count int) {
	var selectedRuns selection
	var runCount uint16
	for index := range count {
		switch reference := reader.Uvarint(); {
		case reference == 0:
			d.runIndexes[index] = runCount
			runCount++
		case reference <= uint64(runCount):
			d.runIndexes[index] = uint16(reference - 1)
		default:
			reader.Fail()
			return
		}
		if d.selected.includes(index) {
			selectedRuns[d.runIndexes[index]] = true
		}
	}
	for runIndex := range runCount {
		d.runVersions[runIndex] = int64(reader.Uvarint())
	}
	d.text.readColumn(reader, textColumn{d.runNames[:runCount], nil, &selectedRuns})
	for index, runIndex := range d.runIndexes[:count] {
		d.streams[index], d.versions[index] = d.runNames[runIndex], d.runVersions[runIndex]
		d.runVersions[runIndex]++
	}
}

func (d *sectionDecoder) assembleRows(block *Block, count int) error {
	var totalBytes, rowCount int
	for index := range count {
		if !d.selected.includes(index) {
			continue
		}
		rowCount++
		totalBytes += rowHeaderBytes + len(d.streams[index]) + len(d.types[index]) + len(d.ids[index]) + len(d.metadata[index]) + len(d.data[index])
	}
	if totalBytes > maxBlockRowBytes {
		return bincodec.ErrMalformed
	}
	block.rows, block.rowEnds = slices.Grow(block.rows[:0], totalBytes), slices.Grow(block.rowEnds[:0], rowCount)
	var view row
	for index := range count {
		if !d.selected.includes(index) {
			continue
		}
		view.flags, view.micros, view.version = d.flags[index], d.micros[index], d.versions[index]
		view.stream, view.eventType, view.id = d.streams[index], d.types[index], d.ids[index]
		view.metadata, view.data = d.metadata[index], d.data[index]
		if !view.isWithinLimits() {
			return bincodec.ErrMalformed
		}
		block.appendRow(&view)
	}
	return nil
}
