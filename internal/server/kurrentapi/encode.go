package kurrentapi

import (
	"encoding/binary"
	"strconv"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/kolvana/realmlog/api"
)

// Field numbers, by message, from the client module's streams.proto and shared.proto.
const (
	responseEventField = 1

	readEventRecordField   = 1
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

// eventEncoder writes the ReadResp of an event. The generated code needs
// reflection, a map and a dozen allocations for each.
type eventEncoder struct {
	names         namespace
	base          positionBase
	usesStringIDs bool
	header        []byte
}

func (e *eventEncoder) appendResponse(buffer []byte, event *api.Event) []byte {
	e.header = e.appendHeader(e.header[:0], event)
	recordBytes := len(e.header) + countFieldBytes(len(event.Metadata)) + countFieldBytes(len(event.Data))
	buffer = startField(buffer, responseEventField, countFieldBytes(recordBytes)+1+protowire.SizeVarint(e.base.toPosition(event.Cursor)))
	buffer = append(startField(buffer, readEventRecordField, recordBytes), e.header...)
	buffer = appendText(appendText(buffer, recordMetadataField, event.Metadata), recordDataField, event.Data)
	return appendNumber(buffer, readEventPositionField, e.base.toPosition(event.Cursor))
}

// appendHeader appends the fields of a RecordedEvent that precede its payloads.
func (e *eventEncoder) appendHeader(buffer []byte, event *api.Event) []byte {
	buffer = e.appendID(buffer, event.ID)
	name := e.names.formatName(event.Stream)
	buffer = appendText(startField(buffer, recordStreamField, countFieldBytes(len(name))), streamNameField, name)
	buffer = appendNumber(buffer, recordRevisionField, uint64(event.Version))
	buffer = appendNumber(appendNumber(buffer, recordPrepareField, e.base.toPosition(event.Cursor)), recordCommitField, e.base.toPosition(event.Cursor))
	contentType := jsonContentType
	if event.Binary {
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
