// Package mergelog records the order in which a realm interleaves its own
// events with those of its mirrors, and translates between that order and the
// events of each source.
//
// The order is a sequence of runs: so many events of one source, then so many
// of another. A record holds the runs of one watermark command, preceded by one
// run for the own events since the previous record. Own events after the last
// record are implicit, so an append writes nothing here. Records are events of
// an ordinary event log, which provides compression, transfer and repair.
//
// Each recordsPerFrame records form a frame, whose first record also has the
// count of earlier events of every source. Counts only grow, so a binary search
// over those first records finds the frame of a cursor or of one source's
// event. Nothing in memory depends on the length of the log.
package mergelog

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
)

const (
	recordVersion   = 1
	recordsPerFrame = 64
	recordStream    = "merge/runs"
	recordType      = "Runs"
)

// MaxSources bounds the sources of one merged order.
const MaxSources = 16384

// Source numbers the logs that are merged, in order of first appearance.
type Source int

// OwnSource is the realm's own log.
const OwnSource Source = 0

// Run is a sequence of consecutive events of one source.
type Run struct {
	Source Source
	Count  uint64
}

// Counts has the count of merged events of each Source. Missing items are 0.
type Counts []uint64

// Of returns the count of source.
func (c Counts) Of(source Source) uint64 {
	if int(source) >= len(c) {
		return 0
	}
	return c[source]
}

func (c Counts) sum() uint64 {
	var total uint64
	for _, count := range c {
		total += count
	}
	return total
}

// add counts run, in place unless c has to grow.
func (c Counts) add(run Run) Counts {
	for int(run.Source) >= len(c) {
		c = append(c, 0)
	}
	c[run.Source] += run.Count
	return c
}

func (c Counts) clone() Counts { return append(make(Counts, 0, len(c)+1), c...) }

func appendCounts(buffer []byte, counts Counts) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(counts)))
	for _, count := range counts {
		buffer = binary.AppendUvarint(buffer, count)
	}
	return buffer
}

func readCounts(reader *bincodec.Reader) Counts {
	counts := make(Counts, reader.Count())
	for index := range counts {
		counts[index] = reader.Uvarint()
	}
	return counts
}

// Tip describes the end of a merge log. It is immutable, and its zero value is an empty log.
type Tip struct {
	// End is the position of the last record.
	End    api.Position
	counts Counts
}

// AppendTip appends the encoding of tip to buffer.
func AppendTip(buffer []byte, tip Tip) []byte {
	return appendCounts(binary.AppendUvarint(buffer, uint64(tip.End)), tip.counts)
}

// ReadTip reads what AppendTip wrote.
func ReadTip(reader *bincodec.Reader) Tip {
	return Tip{End: api.Position(reader.Uvarint()), counts: readCounts(reader)}
}

// Extend returns the record that merges runs after the first ownCount own
// events, and the tip of the log with that record. No run may be empty.
func (t Tip) Extend(ownCount uint64, runs []Run) (api.Event, Tip) {
	data := []byte{recordVersion}
	if t.End%recordsPerFrame == 0 {
		data = appendCounts(data, t.counts)
	}
	if implicitCount := ownCount - t.counts.Of(OwnSource); implicitCount > 0 {
		runs = append([]Run{{Source: OwnSource, Count: implicitCount}}, runs...)
	}
	next := Tip{End: t.End + 1, counts: t.counts.clone()}
	for _, run := range runs {
		data = binary.AppendUvarint(binary.AppendUvarint(data, uint64(run.Source)), run.Count)
		next.counts = next.counts.add(run)
	}
	return api.Event{
		NewEvent: api.NewEvent{Type: recordType, Data: data, Binary: true},
		Stream:   recordStream, Version: api.Version(t.End), Position: next.End,
		Time: time.Unix(0, 0).UTC(), EndsAppend: true,
	}, next
}

// openRecord returns a reader at the runs of a record, and its counts if it starts a frame.
func openRecord(data []byte, startsFrame bool) (*bincodec.Reader, Counts, error) {
	reader := bincodec.NewReader(data)
	if version := reader.Byte(); version > recordVersion {
		return nil, nil, fmt.Errorf("%w: merge record version %d", bincodec.ErrNewerFormat, version)
	}
	var counts Counts
	if startsFrame {
		counts = readCounts(reader)
	}
	return reader, counts, reader.Err()
}

func readRun(reader *bincodec.Reader) (Run, error) {
	source, count := reader.Uvarint(), reader.Uvarint()
	if source >= MaxSources || count == 0 {
		reader.Fail()
	}
	return Run{Source: Source(source), Count: count}, reader.Err()
}
