package checker

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"github.com/kolvana/realmlog/api"
)

// EncodeMetadata returns the metadata of the events that an operation appends.
func EncodeMetadata(operationID uint64) []byte { return strconv.AppendUint(nil, operationID, 10) }

func summarizeContent(event *api.NewEvent) Content {
	return Content{ID: event.ID, Hash: uint32(xxh3.HashSeed(event.Data, xxh3.HashString(event.Type))), Seal: event.Seal}
}

// SummarizeAppends returns the recorded form of a request.
func SummarizeAppends(appends []api.StreamAppend) (summaries []StreamAppend) {
	for _, part := range appends {
		summary := StreamAppend{Stream: part.Stream, ExpectedVersion: part.ExpectedVersion}
		for index := range part.Events {
			summary.Events = append(summary.Events, summarizeContent(&part.Events[index]))
		}
		summaries = append(summaries, summary)
	}
	return summaries
}

// summarizeSentSelection returns nil unless event is a selection of exports that its origin stores in an array. Its subscriber gets the element.
func summarizeSentSelection(event api.Event) *SentSelection {
	_, name := api.SplitStream(event.Stream)
	subscriber, isSelection := strings.CutPrefix(name, "$exports/")
	if !isSelection || !bytes.HasPrefix(event.Data, []byte("[{")) || !bytes.HasSuffix(event.Data, []byte("}]")) {
		return nil
	}
	event.Data = event.Data[1 : len(event.Data)-1]
	realm, _ := api.SplitStream(subscriber)
	return &SentSelection{Realm: realm, Fingerprint: computeFingerprint(&event), KurrentFingerprint: computeKurrentFingerprint(event)}
}

func computeFingerprint(event *api.Event) uint64 {
	buffer := make([]byte, 0, 72)
	for _, field := range [...]uint64{
		uint64(event.Version), uint64(event.Position), uint64(event.Time.UnixNano()), xxh3.HashString(event.Stream),
		xxh3.HashString(event.ID), xxh3.HashString(event.Type), xxh3.Hash(event.Data), xxh3.Hash(event.Metadata),
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return xxh3.Hash(strconv.AppendBool(buffer, event.Seal))
}

// computeKurrentFingerprint applies the mapping of docs/kurrentdb.md.
func computeKurrentFingerprint(event api.Event) uint64 {
	if event.Position, event.Seal = 0, false; len(event.ID) != len(uuid.Nil.String()) || uuid.Validate(event.ID) != nil {
		event.ID = uuid.NewSHA1(uuid.Nil, []byte(event.ID)).String()
	}
	event.ID = api.CanonicalEventID(event.ID)
	if _, name := api.SplitStream(event.Stream); strings.HasPrefix(name, "$") || strings.HasPrefix(name, "build/") {
		event.Type = "$" + event.Type
	}
	return computeFingerprint(&event)
}

// computeKafkaFingerprint applies the mapping of docs/kafka.md.
func computeKafkaFingerprint(event api.Event) uint64 {
	event.Time = event.Time.Truncate(time.Millisecond)
	return computeFingerprint(&event)
}

// SummarizeLogEvent returns the recorded form of an event in a final log.
func SummarizeLogEvent(event *api.Event) LogEvent {
	summary := LogEvent{
		Content: summarizeContent(&event.NewEvent), Stream: event.Stream, Version: event.Version, Position: event.Position,
		Type: event.Type, Time: event.Time, EndsAppend: event.EndsAppend, Fingerprint: computeFingerprint(event),
		KurrentFingerprint: computeKurrentFingerprint(*event), SentSelection: summarizeSentSelection(*event),
		KafkaFingerprint: computeKafkaFingerprint(*event),
	}
	// A malformed value stays zero, which the checks report.
	summary.OperationID, _ = strconv.ParseUint(string(event.Metadata), 10, 64)
	var instance api.Instance
	switch {
	case event.Type == typeRunScheduled:
		_ = json.Unmarshal(event.Data, &summary.Run)
	case event.Type == "TaintCreated":
		_ = json.Unmarshal(event.Data, &instance)
		summary.TaintedPartition = instance.Partition
	case strings.HasPrefix(event.Type, "Partition"):
		_ = json.Unmarshal(event.Data, &instance)
		summary.PartitionRunID = instance.RunID
	}
	return summary
}

// AppendSpans adds the recorded form of events to spans.
func AppendSpans(spans []Span, events ...api.Event) []Span {
	for index := range events {
		event := &events[index]
		origin, _ := api.SplitStream(event.Stream)
		spans = appendToSpans(spans, origin, event.Position, event.Cursor, computeFingerprint(event))
	}
	return spans
}

func appendToSpans(spans []Span, origin string, position api.Position, cursor api.Cursor, fingerprint uint64) []Span {
	if len(spans) > 0 {
		last := &spans[len(spans)-1]
		if last.Origin == origin && last.lastPosition()+1 == position && last.lastCursor()+1 == cursor {
			last.Count++
			last.Checksum += fingerprint
			return spans
		}
	}
	return append(spans, Span{Origin: origin, Position: position, Cursor: cursor, Count: 1, Checksum: fingerprint})
}

func (s *Span) lastPosition() api.Position { return s.Position + api.Position(s.Count) - 1 }

func (s *Span) lastCursor() api.Cursor { return s.Cursor + api.Cursor(s.Count) - 1 }
