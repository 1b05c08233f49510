package kurrentapi

import (
	"encoding/binary"
	"strconv"
	"unicode/utf8"

	"github.com/google/uuid"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kolvana/realmlog/api"
)

// Field numbers, by message, from the client module's streams.proto and shared.proto.
const (
	responseEventField = 1

	readEventRecordField   = 1
	readEventLinkField     = 2
	readEventPositionField = 3

	recordIDField             = 1
	recordStreamField         = 2
	recordRevisionField       = 3
	recordPrepareField        = 4
	recordCommitField         = 5
	recordSystemMetadataField = 6
	recordMetadataField       = 7
	recordDataField           = 8

	uuidStructuredField = 1
	uuidStringField     = 2
	uuidHighBitsField   = 1
	uuidLowBitsField    = 2

	streamNameField = 3

	mapKeyField   = 1
	mapValueField = 2
)

// responseOverheadBytes estimates the size of a response apart from its event's names and payloads.
const responseOverheadBytes = 144

// linkOverheadBytes is the same for a link, whose metadata and version it includes.
const linkOverheadBytes = responseOverheadBytes + 80

// eventEncoder writes the ReadResp of an event. The generated code needs
// reflection, a map and a dozen allocations for each.
type eventEncoder struct {
	names         namespace
	base          positionBase
	usesStringIDs bool
	// If linkStream is set, a response has a link in that stream, and the event itself only if resolvesLinks is true.
	linkStream    string
	resolvesLinks bool
	header, link  []byte
}

func (e *eventEncoder) appendResponse(buffer []byte, event *api.Event) []byte {
	name := e.names.formatName(event.Stream)
	if e.linkStream != "" {
		link := e.newLink(event, name)
		if e.resolvesLinks {
			e.link = appendPayloads(e.appendHeader(e.link[:0], link, e.linkStream), link)
		} else {
			event, name = link, e.linkStream
		}
	}
	e.header = e.appendHeader(e.header[:0], event, name)
	recordBytes := len(e.header) + countFieldBytes(len(event.Metadata)) + countFieldBytes(len(event.Data))
	contentBytes := countFieldBytes(recordBytes) + 1 + protowire.SizeVarint(e.base.toPosition(event.Cursor))
	if len(e.link) == 0 {
		buffer = startField(buffer, responseEventField, contentBytes)
	} else {
		buffer = appendText(startField(buffer, responseEventField, contentBytes+countFieldBytes(len(e.link))), readEventLinkField, e.link)
	}
	buffer = append(startField(buffer, readEventRecordField, recordBytes), e.header...)
	return appendNumber(appendPayloads(buffer, event), readEventPositionField, e.base.toPosition(event.Cursor))
}

// newLink returns the event of linkStream that refers to target, whose stream the client knows as targetName.
func (e *eventEncoder) newLink(target *api.Event, targetName string) *api.Event {
	targetID, reference := toUUID(target.ID), strconv.FormatInt(int64(target.Version), 10)+"@"+targetName
	return &api.Event{
		NewEvent: api.NewEvent{
			ID: uuid.NewSHA1(targetID, []byte(reference+e.linkStream)).String(), Type: linkEventType, Binary: true,
			Data: []byte(reference), Metadata: []byte(`{"$causedBy":"` + targetID.String() + `"}`),
		},
		Version: api.Version(e.base.toPosition(target.Cursor)), Cursor: target.Cursor, Time: target.Time,
	}
}

func appendPayloads(buffer []byte, event *api.Event) []byte {
	return appendText(appendText(buffer, recordMetadataField, event.Metadata), recordDataField, event.Data)
}

// appendHeader appends the fields of a RecordedEvent in the stream name that precede its payloads.
func (e *eventEncoder) appendHeader(buffer []byte, event *api.Event, name string) []byte {
	buffer = e.appendID(buffer, event.ID)
	buffer = appendText(startField(buffer, recordStreamField, countFieldBytes(len(name))), streamNameField, name)
	buffer = appendNumber(buffer, recordRevisionField, uint64(event.Version))
	buffer = appendNumber(appendNumber(buffer, recordPrepareField, e.base.toPosition(event.Cursor)), recordCommitField, e.base.toPosition(event.Cursor))
	contentType := jsonContentType
	// Clients decode JSON as text, which replaces invalid bytes. Malformed JSON keeps its type, as in KurrentDB.
	if event.Binary || !utf8.Valid(event.Data) {
		contentType = binaryContentType
	}
	buffer = appendSystemMetadata(appendSystemMetadata(buffer, typeKey, formatType(event)), contentTypeKey, contentType)
	return appendSystemMetadata(buffer, createdKey, strconv.FormatInt(toTicks(event.Time), 10))
}

func (e *eventEncoder) appendID(buffer []byte, id string) []byte {
	value := toUUID(id)
	if e.usesStringIDs {
		text := value.String()
		return appendText(startField(buffer, recordIDField, countFieldBytes(len(text))), uuidStringField, text)
	}
	halves := appendNumber(make([]byte, 0, 2*(1+binary.MaxVarintLen64)), uuidHighBitsField, binary.BigEndian.Uint64(value[:]))
	halves = appendNumber(halves, uuidLowBitsField, binary.BigEndian.Uint64(value[8:]))
	return appendText(startField(buffer, recordIDField, countFieldBytes(len(halves))), uuidStructuredField, halves)
}

func appendSystemMetadata(buffer []byte, key, value string) []byte {
	buffer = startField(buffer, recordSystemMetadataField, countFieldBytes(len(key))+countFieldBytes(len(value)))
	return appendText(appendText(buffer, mapKeyField, key), mapValueField, value)
}

// countFieldBytes returns the size of a length-delimited field with a number below 16.
func countFieldBytes(contentBytes int) int { return 1 + protowire.SizeBytes(contentBytes) }

func startField(buffer []byte, field protowire.Number, contentBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(contentBytes))
}

func appendText[Text string | []byte](buffer []byte, field protowire.Number, text Text) []byte {
	return append(startField(buffer, field, len(text)), text...)
}

func appendNumber(buffer []byte, field protowire.Number, value uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}
