package protoconv

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
	"github.com/kolvana/realmlog/internal/base/bufferpool"
	"github.com/kolvana/realmlog/internal/event"
)

// ToReadStreamRequest converts request.
func ToReadStreamRequest(request api.ReadStreamRequest) *pb.ReadStreamRequest {
	return &pb.ReadStreamRequest{
		Stream: request.Stream, FromVersion: new(int64(request.ResolveFrom())), Backward: request.Backward,
		Limit: int64(request.Limit), Stale: request.Stale, Wait: request.Wait, MinPosition: uint64(request.MinPosition),
		History: uint64(request.History),
	}
}

// FromReadStreamRequest converts message.
func FromReadStreamRequest(message *pb.ReadStreamRequest) api.ReadStreamRequest {
	return api.ReadStreamRequest{
		Stream: message.Stream, From: (*api.Version)(message.FromVersion), Backward: message.Backward,
		Limit: int(message.Limit), Stale: message.Stale, Wait: message.Wait, MinPosition: api.Position(message.MinPosition),
		History: api.HistoryID(message.History),
	}
}

// ToReadEventsRequest converts request.
func ToReadEventsRequest(request api.ReadEventsRequest) *pb.ReadEventsRequest {
	message := &pb.ReadEventsRequest{
		Realm: request.Realm, After: uint64(request.After), Backward: request.Backward,
		Limit: int64(request.Limit), Stale: request.Stale, Wait: request.Wait, MinPosition: uint64(request.MinPosition),
		History: uint64(request.History), Token: string(request.Token), Priority: request.Priority, TokenFormat: string(request.TokenFormat),
		StreamPrefix: request.Filter.LiteralPrefix(), Origins: request.Filter.Origins, Types: request.Filter.Types,
		SinceUnixMicros: toTimeBound(request.Filter.Since), UntilUnixMicros: toTimeBound(request.Filter.Until),
		RequiredPrefixes: request.Filter.RequiredPrefixes, Strict: request.Filter.Strict,
	}
	if message.StreamPrefix != request.Filter.StreamPrefix {
		message.StreamPattern = request.Filter.StreamPrefix
	}
	return message
}

// FromReadEventsRequest converts message.
func FromReadEventsRequest(message *pb.ReadEventsRequest) api.ReadEventsRequest {
	return api.ReadEventsRequest{
		Realm: message.Realm, After: api.Cursor(message.After), Backward: message.Backward,
		Limit: int(message.Limit), Stale: message.Stale, Wait: message.Wait, MinPosition: api.Position(message.MinPosition),
		History: api.HistoryID(message.History), Token: api.Token(message.Token), Priority: message.Priority, TokenFormat: api.TokenFormat(message.TokenFormat),
		Filter: api.Filter{
			StreamPrefix: cmp.Or(message.StreamPattern, message.StreamPrefix), Origins: message.Origins, Types: message.Types,
			Since: fromTimeBound(message.SinceUnixMicros), Until: fromTimeBound(message.UntilUnixMicros),
			RequiredPrefixes: message.RequiredPrefixes, Strict: message.Strict,
		},
	}
}

// toTimeBound rounds up. Commit times are whole microseconds, so an inclusive
// lower bound and an exclusive upper bound then select the same events.
func toTimeBound(bound time.Time) *int64 {
	if bound.IsZero() {
		return nil
	}
	return new(bound.Add(time.Microsecond - 1).UnixMicro())
}

func fromTimeBound(microseconds *int64) time.Time {
	if microseconds == nil {
		return time.Time{}
	}
	return api.NormalizeTimeBound(time.UnixMicro(*microseconds).UTC())
}

// EncodeStreamPage returns page as a StreamPage in wire format.
func EncodeStreamPage(page api.StreamPage) event.Chunks {
	return encodePage(page.Events, &pb.StreamPage{
		LastVersion: int64(page.LastVersion), Sealed: page.Sealed,
		History: uint64(page.History), Mirror: toMirror(page.Mirror),
	})
}

// FromStreamPage converts message and takes its payloads.
func FromStreamPage(message *pb.StreamPage) api.StreamPage {
	return api.StreamPage{
		Events: takeEvents(message.Events), LastVersion: api.Version(message.LastVersion), Sealed: message.Sealed,
		History: api.HistoryID(message.History), Mirror: fromMirror(message.Mirror),
	}
}

// EncodeEventPage returns page as an EventPage in wire format.
func EncodeEventPage(page api.EventPage) event.Chunks {
	return encodePage(page.Events, &pb.EventPage{
		Cursor: uint64(page.Cursor), End: page.End, Token: string(page.Token), UnverifiedOrigins: page.UnverifiedOrigins,
		History: uint64(page.History), Mirror: toMirror(page.Mirror),
	})
}

// FromEventPage converts message and takes its payloads.
func FromEventPage(message *pb.EventPage) api.EventPage {
	return api.EventPage{
		Events: takeEvents(message.Events), Cursor: api.Cursor(message.Cursor), End: message.End,
		UnverifiedOrigins: slices.Clone(message.UnverifiedOrigins),
		// The copy keeps the next request from retaining the buffer of this page.
		Token:   api.Token(strings.Clone(message.Token)),
		History: api.HistoryID(message.History), Mirror: fromMirror(message.Mirror),
	}
}

// encodePage relies on protobuf merging concatenated messages. The parameter summary has the fields other than events.
func encodePage(events []api.Event, summary fastMarshaler) event.Chunks {
	chunks := event.EncodePage(events, appendEventField)
	if len(chunks) == 0 {
		chunks = append(chunks, bufferpool.Get(0))
	}
	last := chunks[len(chunks)-1]
	*last = appendMessage(*last, summary.SizeVT(), summary.MarshalToSizedBufferVT)
	return chunks
}

// eventsField is the number of the field events in both kinds of page.
const eventsField = 1

func appendEventField(buffer []byte, event *api.Event) []byte {
	message := pb.Event{
		Id: event.ID, Type: event.Type, Data: event.Data, Metadata: event.Metadata,
		Binary: event.Binary, Seal: event.Seal, EndsAppend: event.EndsAppend,
		Stream: event.Stream, Version: int64(event.Version), Position: uint64(event.Position),
		Cursor: uint64(event.Cursor), TimeUnixMicros: event.Time.UnixMicro(), History: uint64(event.History),
	}
	size := message.SizeVT()
	buffer = protowire.AppendVarint(protowire.AppendTag(buffer, eventsField, protowire.BytesType), uint64(size))
	return appendMessage(buffer, size, message.MarshalToSizedBufferVT)
}

func appendMessage(buffer []byte, size int, marshal func([]byte) (int, error)) []byte {
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	if _, err := marshal(buffer[len(buffer)-size:]); err != nil {
		// The generated code has no failure case for these messages.
		panic(err)
	}
	return buffer
}

// takeEvents clears the payloads of messages, so that reused messages do not retain old pages.
func takeEvents(messages []*pb.Event) []api.Event {
	events := make([]api.Event, len(messages))
	for index, message := range messages {
		event := &events[index]
		event.ID, event.Type, event.Data, event.Metadata = message.Id, message.Type, clip(message.Data), clip(message.Metadata)
		event.Binary, event.Seal, event.EndsAppend = message.Binary, message.Seal, message.EndsAppend
		event.Stream, event.Version, event.Position = message.Stream, api.Version(message.Version), api.Position(message.Position)
		event.Cursor, event.Time = api.Cursor(message.Cursor), time.UnixMicro(message.TimeUnixMicros).UTC()
		event.History = api.HistoryID(message.History)
		message.Data, message.Metadata = nil, nil
	}
	return events
}

// clip keeps an append to payload from overwriting the next event of the page.
func clip(payload []byte) []byte { return payload[:len(payload):len(payload)] }

func toMirror(mirror *api.MirrorStatus) *pb.MirrorStatus {
	if mirror == nil {
		return nil
	}
	return ToMessage(*mirror, &pb.MirrorStatus{})
}

func fromMirror(message *pb.MirrorStatus) *api.MirrorStatus {
	if message == nil {
		return nil
	}
	return new(FromMessage[api.MirrorStatus](message))
}

// EncodeStreamList returns list as a StreamList in wire format.
func EncodeStreamList(list api.StreamList) event.Chunks {
	messages := resizeMessages[pb.StreamInfo](nil, len(list.Streams))
	for index, info := range list.Streams {
		messages[index].Stream, messages[index].LastVersion, messages[index].Sealed = info.Stream, int64(info.LastVersion), info.Sealed
	}
	return encodePage(nil, &pb.StreamList{Streams: messages, End: list.End})
}

// FromStreamList converts message.
func FromStreamList(message *pb.StreamList) api.StreamList {
	streams := make([]api.StreamInfo, len(message.Streams))
	for index, info := range message.Streams {
		streams[index] = api.StreamInfo{Stream: info.Stream, LastVersion: api.Version(info.LastVersion), Sealed: info.Sealed}
	}
	return api.StreamList{Streams: streams, End: message.End}
}

// EncodeOutput returns output as an OutputContent in wire format.
func EncodeOutput(output api.OutputContent) (event.Chunks, error) {
	return EncodeMessage(ToMessage(output, &pb.OutputContent{}))
}

// EncodeMessage returns message in one pooled chunk.
func EncodeMessage(message proto.Message) (event.Chunks, error) {
	chunk := bufferpool.Get(proto.Size(message))
	encoded, err := proto.MarshalOptions{}.MarshalAppend((*chunk)[:0], message)
	*chunk = encoded
	return event.Chunks{chunk}, err
}
