// Package load generates append traffic, measures its latency and verifies
// reads against what was acknowledged.
package load

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/workload"
)

// digest identifies a set of events by their count and the sum of their hashes.
type digest struct {
	count, sum uint64
}

func (d *digest) add(other digest) {
	d.count += other.count
	d.sum += other.sum
}

func computeEventDigest(streamIndex int, version api.Version, position api.Position, event *api.NewEvent) digest {
	var fields [56]byte
	for index, value := range [...]uint64{
		uint64(streamIndex), uint64(version), uint64(position),
		xxh3.HashString(event.ID), xxh3.HashString(event.Type), xxh3.Hash(event.Data), xxh3.Hash(event.Metadata),
	} {
		binary.LittleEndian.PutUint64(fields[8*index:], value)
	}
	return digest{count: 1, sum: xxh3.Hash(fields[:])}
}

// Ledger records the acknowledged events of a set of streams in constant memory per stream.
//
// Each event's hash covers its position, stream, version, ID, type and payloads, and
// a stream keeps only the count and the sum of its hashes. A sum does not depend
// on the order in which acknowledgements arrive, yet a lost, repeated, moved or
// changed event alters it. Methods are safe for concurrent use.
type Ledger struct {
	realm string
	// namePrefix precedes the stream index in every stream name.
	namePrefix string
	// names is all names concatenated, which spares the garbage collector one pointer per stream.
	names       string
	nameOffsets []uint32
	streams     []streamRecord
}

type streamRecord struct {
	// writer is held for the duration of a conditional append.
	writer     sync.Mutex
	count, sum atomic.Uint64
}

// NewLedger returns an empty ledger for the streams REALM/SCOPEsensor-NNNNNN.
func NewLedger(realm, scope string, streamCount int) *Ledger {
	prefix := realm + "/" + scope
	ledger := &Ledger{
		realm:       realm,
		namePrefix:  prefix + strings.TrimRight(workload.FormatSensorName(0), "0"),
		nameOffsets: make([]uint32, streamCount+1),
		streams:     make([]streamRecord, streamCount),
	}
	var names strings.Builder
	for index := range streamCount {
		names.WriteString(prefix)
		names.WriteString(workload.FormatSensorName(index))
		ledger.nameOffsets[index+1] = uint32(names.Len())
	}
	ledger.names = names.String()
	return ledger
}

// StreamCount returns the count of streams, with or without events.
func (l *Ledger) StreamCount() int { return len(l.streams) }

// StreamName returns the name of the stream with the given index.
func (l *Ledger) StreamName(streamIndex int) string {
	return l.names[l.nameOffsets[streamIndex]:l.nameOffsets[streamIndex+1]]
}

// StreamPrefix returns the prefix that all stream names share.
func (l *Ledger) StreamPrefix() string { return l.namePrefix }

func (l *Ledger) findStreamIndex(stream string) (streamIndex int, found bool) {
	digits, found := strings.CutPrefix(stream, l.namePrefix)
	if !found {
		return 0, false
	}
	streamIndex, err := strconv.Atoi(digits)
	return streamIndex, err == nil && streamIndex >= 0 && streamIndex < len(l.streams) && l.StreamName(streamIndex) == stream
}

// CountEvents returns the count of acknowledged events in the streams whose names start with streamPrefix.
func (l *Ledger) CountEvents(streamPrefix string) uint64 { return l.sumDigests(streamPrefix).count }

// CountStreamEvents returns the count of acknowledged events in one stream.
func (l *Ledger) CountStreamEvents(streamIndex int) uint64 { return l.readDigest(streamIndex).count }

func (l *Ledger) readDigest(streamIndex int) digest {
	record := &l.streams[streamIndex]
	return digest{count: record.count.Load(), sum: record.sum.Load()}
}

func (l *Ledger) sumDigests(streamPrefix string) (total digest) {
	for index := range l.streams {
		if strings.HasPrefix(l.StreamName(index), streamPrefix) {
			total.add(l.readDigest(index))
		}
	}
	return total
}

// recordAppend checks result against request and records the events.
func (l *Ledger) recordAppend(streamIndex int, request *api.StreamAppend, result api.AppendResult) error {
	lastOffset := len(request.Events) - 1
	isConditional := request.ExpectedVersion != api.AnyVersion
	if result.LastVersion != result.FirstVersion+api.Version(lastOffset) || isConditional && result.FirstVersion != request.ExpectedVersion+1 {
		return fmt.Errorf("%w: %d events with expected version %d were acknowledged as %+v", ErrWrongAnswer, len(request.Events), request.ExpectedVersion, result)
	}
	var total digest
	for offset := range request.Events {
		position := result.Position - api.Position(lastOffset-offset)
		total.add(computeEventDigest(streamIndex, result.FirstVersion+api.Version(offset), position, &request.Events[offset]))
	}
	l.streams[streamIndex].sum.Add(total.sum)
	l.streams[streamIndex].count.Add(total.count)
	return nil
}
