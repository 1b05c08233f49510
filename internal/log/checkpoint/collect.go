package checkpoint

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/index"
)

// Estimates of memory, with the spare capacity of slices and maps.
const (
	collectedStreamBytes      = 200
	collectedEventBytes       = 100
	collectedFingerprintBytes = 12
)

// collector turns newly deleted events into sorted records.
type collector struct {
	policy    Policy
	root      *Root
	streams   map[string]*collectedStream
	byteCount int
	// intervalEnd is the endTime of idTime.isPlausible.
	intervalEnd time.Time
}

type collectedStream struct {
	Summary
	keepsEvents  bool
	events       []record
	fingerprints []uint64
}

func (c *collector) addBlock(block *eventlog.Block) error {
	for row := range block.Len() {
		deleted := block.Event(row)
		stream, err := c.ensureStream(deleted.Stream)
		if err != nil {
			return err
		}
		stream.Head, stream.lastPosition = index.Head{Version: deleted.Version, Sealed: deleted.Seal}, deleted.Position
		if stream.keepsEvents {
			kept := encodeEvent(&deleted)
			stream.events = append(stream.events, kept)
			c.byteCount += collectedEventBytes + len(kept.key) + cap(kept.value)
		}
		c.addID(stream, &deleted)
	}
	return nil
}

func (c *collector) ensureStream(name string) (*collectedStream, error) {
	if stream := c.streams[name]; stream != nil {
		return stream, nil
	}
	name = strings.Clone(name)
	keptCount, err := c.policy.CountKeptEvents(name)
	c.streams[name] = &collectedStream{keepsEvents: keptCount > 0}
	c.byteCount += collectedStreamBytes + len(name)
	return c.streams[name], err
}

func (c *collector) addID(stream *collectedStream, deleted *api.Event) {
	id := api.CanonicalEventID(deleted.ID)
	generatedAt := parseIDTime(id)
	c.root.latestIDTime = max(c.root.latestIDTime, generatedAt)
	if generatedAt.isPlausible(deleted.Time, c.intervalEnd) {
		stream.ids.extend(idInterval{oldest: generatedAt, newest: generatedAt})
		return
	}
	stream.fingerprints, stream.hasFingerprints = append(stream.fingerprints, index.HashID(deleted.Stream, id)), true
	c.byteCount += collectedFingerprintBytes
}

// takeRecords returns the collected records, a few at a time, and empties the collector.
func (c *collector) takeRecords() pageSource {
	const maxFingerprintCount = 1024
	streams, names := c.streams, slices.Sorted(maps.Keys(c.streams))
	c.streams, c.byteCount = map[string]*collectedStream{}, 0
	var name string
	var fingerprints []uint64
	return func() (records page, _ error) {
		if len(fingerprints) == 0 && len(names) > 0 {
			name, names = names[0], names[1:]
			records = append(page{{key: name + summaryInfix, value: streams[name].encode()}}, streams[name].events...)
			fingerprints = streams[name].fingerprints
			slices.Sort(fingerprints)
		}
		for range min(len(fingerprints), maxFingerprintCount) {
			records = append(records, record{key: formatKey(name, fingerprintInfix, fingerprints[0])})
			fingerprints = fingerprints[1:]
		}
		return records, nil
	}
}
