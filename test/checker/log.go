package checker

import (
	"path"
	"strings"
	"time"
	"unique"

	"github.com/kolvana/realmlog/api"
)

// realmLog is what the checks of merged orders need of a final log. Slices are indexed by position - 1.
type realmLog struct {
	fingerprints []uint64
	endsAppend   []bool
	attributes   []eventAttributes
	// observedEnd is the highest position that an answer has shown.
	observedEnd api.Position
}

// eventAttributes has what filters select by.
type eventAttributes struct {
	stream, eventType  unique.Handle[string]
	commitMicroseconds int64
	kurrentFingerprint uint64
	kafkaFingerprint   uint64
	sentSelection      *SentSelection
}

// appendExpected adds the event at position to spans, as the client of operation returns it.
func (l *realmLog) appendExpected(spans []Span, operation *Operation, position api.Position, cursor api.Cursor) []Span {
	event := &l.attributes[position-1]
	origin, _ := api.SplitStream(event.stream.Value())
	fingerprint, kurrentFingerprint := l.fingerprints[position-1], event.kurrentFingerprint
	if sent := event.sentSelection; sent != nil && sent.Realm == operation.Realm {
		fingerprint = sent.Fingerprint
		kurrentFingerprint = sent.KurrentFingerprint
	}
	if operation.IsKafka {
		fingerprint = event.kafkaFingerprint
	}
	if operation.IsKurrentDB {
		return appendToSpans(spans, origin, 0, cursor, kurrentFingerprint)
	}
	return appendToSpans(spans, origin, position, cursor, fingerprint)
}

func (l *realmLog) end() api.Position { return api.Position(len(l.fingerprints)) }

// findAppendEnd returns the last position of the append that has position.
func (l *realmLog) findAppendEnd(position api.Position) api.Position {
	for position < l.end() && !l.endsAppend[position-1] {
		position++
	}
	return position
}

// indexedLog is a final log while its own realm is checked.
type indexedLog struct {
	*realmLog
	events []storedEvent
	// streams has the positions of each stream, by version.
	streams map[string][]api.Position
	// groups has the names of each group's streams.
	groups map[string][]string
	// partitionRunIDs has each LogEvent.PartitionRunID that is set.
	partitionRunIDs map[api.Position]string
	invalidations   invalidations
}

type storedEvent struct {
	Content
	operationID uint64
}

func newIndexedLog(log *realmLog) indexedLog {
	return indexedLog{
		realmLog: log, streams: map[string][]api.Position{}, groups: map[string][]string{},
		partitionRunIDs: map[api.Position]string{}, invalidations: newInvalidations(),
	}
}

func (l *indexedLog) eventAt(position api.Position) *storedEvent { return &l.events[position-1] }

// hasEventsAt reports whether the events of part are stored from firstVersion on.
func (l *indexedLog) hasEventsAt(part StreamAppend, firstVersion api.Version) bool {
	positions := l.streams[part.Stream]
	if firstVersion < 0 || int(firstVersion)+len(part.Events) > len(positions) {
		return false
	}
	for index, content := range part.Events {
		if l.eventAt(positions[int(firstVersion)+index]).Content != content {
			return false
		}
	}
	return true
}

// isSealedAt reports whether the event with version seals stream. The parameter version may be api.NoStream.
func (l *indexedLog) isSealedAt(stream string, version api.Version) bool {
	return version >= 0 && l.eventAt(l.streams[stream][version]).Seal
}

// addLogEvent checks that event may follow the log so far, and adds it.
func (c *originCheck) addLogEvent(event *LogEvent) {
	log := &c.log
	position, version := log.end()+1, api.Version(len(log.streams[event.Stream]))
	if event.Position != position || event.Version != version {
		c.addViolation(PromiseGapless, "expected position %d and version %d: %+v", position, version, *event)
	}
	if owner, _ := api.SplitStream(event.Stream); owner != c.origin {
		c.addViolation(PromiseOwnership, "the log of %s has an event of another realm: %+v", c.origin, *event)
	}
	if log.isSealedAt(event.Stream, version-1) {
		c.addViolation(PromiseSeal, "an event follows the seal of its stream: %+v", *event)
	}
	if position > 1 {
		if previous := time.UnixMicro(log.attributes[position-2].commitMicroseconds); event.Time.Before(previous) {
			c.addViolation(PromiseCommitTime, "the commit time decreases from %v: %+v", previous.UTC(), *event)
		}
	}
	if version == 0 && strings.HasPrefix(event.Stream, c.scopePrefix()) {
		group := path.Dir(event.Stream)
		log.groups[group], c.openGroups[group] = append(log.groups[group], event.Stream), nil
	}
	if event.PartitionRunID != "" {
		log.partitionRunIDs[position] = event.PartitionRunID
	}
	log.invalidations.addEvent(event)
	log.streams[event.Stream] = append(log.streams[event.Stream], position)
	log.fingerprints, log.endsAppend = append(log.fingerprints, event.Fingerprint), append(log.endsAppend, event.EndsAppend)
	log.events = append(log.events, storedEvent{Content: event.Content, operationID: event.OperationID})
	log.attributes = append(log.attributes, eventAttributes{unique.Make(event.Stream), unique.Make(event.Type), event.Time.UnixMicro(), event.KurrentFingerprint, event.KafkaFingerprint, event.SentSelection})
}

func (c *originCheck) checkWholeLog() {
	c.addCount("logged_events", len(c.log.events))
	if end := c.log.end(); end > 0 && !c.log.endsAppend[end-1] {
		c.addViolation(PromiseAtomicity, "the log of %s ends within an append, at position %d", c.origin, end)
	}
	for stream, positions := range c.log.streams {
		positionsByID := make(map[string]api.Position, len(positions))
		for _, position := range positions {
			id := api.CanonicalEventID(c.log.eventAt(position).ID)
			if earlier, found := positionsByID[id]; found {
				c.addViolation(PromiseNoDuplicate, "stream %s has the event ID %q at positions %d and %d", stream, id, earlier, position)
			}
			positionsByID[id] = position
		}
	}
}
