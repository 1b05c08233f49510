package wire

import (
	"time"

	"github.com/kolvana/realmlog/api"
	pb "github.com/kolvana/realmlog/api/realmlogv1"
)

// ToReadStreamRequest converts request.
func ToReadStreamRequest(request api.ReadStreamRequest) *pb.ReadStreamRequest {
	return &pb.ReadStreamRequest{
		Stream: request.Stream, FromVersion: int64(request.From), Backward: request.Backward,
		Limit: int64(request.Limit), Stale: request.Stale, Wait: request.Wait, MinPosition: uint64(request.MinPosition),
	}
}

// FromReadStreamRequest converts message.
func FromReadStreamRequest(message *pb.ReadStreamRequest) api.ReadStreamRequest {
	return api.ReadStreamRequest{
		Stream: message.Stream, From: api.Version(message.FromVersion), Backward: message.Backward,
		Limit: int(message.Limit), Stale: message.Stale, Wait: message.Wait, MinPosition: api.Position(message.MinPosition),
	}
}

// ToReadEventsRequest converts request.
func ToReadEventsRequest(request api.ReadEventsRequest) *pb.ReadEventsRequest {
	return &pb.ReadEventsRequest{
		Realm: request.Realm, After: uint64(request.After), Backward: request.Backward,
		Limit: int64(request.Limit), Stale: request.Stale, Wait: request.Wait, MinPosition: uint64(request.MinPosition),
		StreamPrefix: request.Filter.StreamPrefix, Types: request.Filter.Types,
		SinceUnixMicros: toTimeBound(request.Filter.Since), UntilUnixMicros: toTimeBound(request.Filter.Until),
	}
}

// FromReadEventsRequest converts message.
func FromReadEventsRequest(message *pb.ReadEventsRequest) api.ReadEventsRequest {
	return api.ReadEventsRequest{
		Realm: message.Realm, After: api.Cursor(message.After), Backward: message.Backward,
		Limit: int(message.Limit), Stale: message.Stale, Wait: message.Wait, MinPosition: api.Position(message.MinPosition),
		Filter: api.Filter{
			StreamPrefix: message.StreamPrefix, Types: message.Types,
			Since: fromTimeBound(message.SinceUnixMicros), Until: fromTimeBound(message.UntilUnixMicros),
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
	return time.UnixMicro(*microseconds).UTC()
}

// ToStreamPage stores page in message, reusing its nested messages, and returns message.
func ToStreamPage(page api.StreamPage, message *pb.StreamPage) *pb.StreamPage {
	message.Events, message.Mirror = toEvents(page.Events, message.Events), toMirror(page.Mirror)
	message.LastVersion, message.Sealed = int64(page.LastVersion), page.Sealed
	return message
}

// FromStreamPage converts message and takes its payloads.
func FromStreamPage(message *pb.StreamPage) api.StreamPage {
	return api.StreamPage{Events: takeEvents(message.Events), LastVersion: api.Version(message.LastVersion), Sealed: message.Sealed, Mirror: fromMirror(message.Mirror)}
}

// ToEventPage stores page in message, reusing its nested messages, and returns message.
func ToEventPage(page api.EventPage, message *pb.EventPage) *pb.EventPage {
	message.Events, message.Mirror = toEvents(page.Events, message.Events), toMirror(page.Mirror)
	message.Cursor, message.End = uint64(page.Cursor), page.End
	return message
}

// FromEventPage converts message and takes its payloads.
func FromEventPage(message *pb.EventPage) api.EventPage {
	return api.EventPage{Events: takeEvents(message.Events), Cursor: api.Cursor(message.Cursor), End: message.End, Mirror: fromMirror(message.Mirror)}
}

func toEvents(events []api.Event, scratch []*pb.Event) []*pb.Event {
	for _, unused := range scratch[min(len(events), len(scratch)):] {
		unused.Reset()
	}
	messages := resizeMessages(scratch, len(events))
	for index, message := range messages {
		event := &events[index]
		message.Id, message.Type, message.Data, message.Metadata = event.ID, event.Type, event.Data, event.Metadata
		message.Binary, message.Seal, message.EndsAppend = event.Binary, event.Seal, event.EndsAppend
		message.Stream, message.Version, message.Position = event.Stream, int64(event.Version), uint64(event.Position)
		message.Cursor, message.TimeUnixMicros = uint64(event.Cursor), event.Time.UnixMicro()
	}
	return messages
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

// ToStreamList converts list.
func ToStreamList(list api.StreamList) *pb.StreamList {
	messages := resizeMessages[pb.StreamInfo](nil, len(list.Streams))
	for index, info := range list.Streams {
		messages[index].Stream, messages[index].LastVersion, messages[index].Sealed = info.Stream, int64(info.LastVersion), info.Sealed
	}
	return &pb.StreamList{Streams: messages, End: list.End}
}

// FromStreamList converts message.
func FromStreamList(message *pb.StreamList) api.StreamList {
	streams := make([]api.StreamInfo, len(message.Streams))
	for index, info := range message.Streams {
		streams[index] = api.StreamInfo{Stream: info.Stream, LastVersion: api.Version(info.LastVersion), Sealed: info.Sealed}
	}
	return api.StreamList{Streams: streams, End: message.End}
}
