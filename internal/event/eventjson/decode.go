package eventjson

import (
	"bytes"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
)

// unsetVersion marks an expected version that the document does not have.
const unsetVersion api.Version = -1 << 63

var namedVersions = map[string]api.Version{"no_stream": api.NoStream, "stream_exists": api.StreamExists, "any": api.AnyVersion}

// ParseExpectedVersion parses a version number, no_stream, stream_exists or any.
func ParseExpectedVersion(text string) (api.Version, error) {
	if version, found := namedVersions[text]; found {
		return version, nil
	}
	number, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, api.Errorf(api.CodeInvalidArgument, `expected_version %.80s must be an integer from 0, "no_stream", "stream_exists" or "any"`, text)
	}
	return api.Version(number), nil
}

// DecodeStreamAppend decodes {"expected_version", "events"} for stream. Payloads alias document.
func DecodeStreamAppend(document []byte, stream string) ([]api.StreamAppend, error) {
	var part api.StreamAppend
	err := decodeDocument(document, func(d *decoder) {
		if part = d.readStreamAppend(stream); part.Stream != stream {
			d.fail(api.CodeInvalidArgument, "stream %.255q in the body differs from %.255q in the path", part.Stream, stream)
		}
	})
	return []api.StreamAppend{part}, err
}

// DecodeAppends decodes {"appends": [{"stream", "expected_version", "events"}]}. Payloads alias document.
func DecodeAppends(document []byte) ([]api.StreamAppend, error) {
	var appends []api.StreamAppend
	err := decodeDocument(document, func(d *decoder) {
		d.readObject(func(name string) bool {
			if name != "appends" {
				return false
			}
			d.readArray(func() {
				if appends = append(appends, d.readStreamAppend("")); len(appends) > api.MaxAppendEvents {
					d.fail(api.CodeTooLarge, "the append has more than %d streams", api.MaxAppendEvents)
				}
			})
			return true
		})
	})
	return appends, err
}

func (d *decoder) readStreamAppend(stream string) api.StreamAppend {
	part := api.StreamAppend{Stream: stream, ExpectedVersion: unsetVersion}
	seal := false
	d.readObject(func(name string) bool {
		switch name {
		case "stream":
			part.Stream = d.readString()
		case "expected_version":
			part.ExpectedVersion = d.readExpectedVersion()
		case "expected_history":
			if err := part.ExpectedHistory.UnmarshalText([]byte(d.readString())); d.err == nil {
				d.err = err
			}
		case "on_duplicate":
			var err error
			if part.SkipDuplicates, err = api.ParseOnDuplicate(d.readString()); d.err == nil {
				d.err = err
			}
		case "events":
			d.readArray(func() { part.Events = append(part.Events, d.readEvent()) })
		case "seal":
			seal = d.readBool()
		default:
			return false
		}
		return true
	})
	switch {
	case part.ExpectedVersion == unsetVersion:
		d.fail(api.CodeInvalidArgument, "expected_version is required for stream %.255q", part.Stream)
	case seal && len(part.Events) == 0:
		d.fail(api.CodeInvalidArgument, "seal needs at least one event for stream %.255q", part.Stream)
	case seal:
		part.Events[len(part.Events)-1].Seal = true
	}
	return part
}

func (d *decoder) readExpectedVersion() api.Version {
	var text string
	if d.tokens.PeekKind() == '"' {
		text = d.readString()
		if _, found := namedVersions[text]; !found {
			text = strconv.Quote(text)
		}
	} else {
		text = string(d.readRaw())
	}
	version, err := ParseExpectedVersion(text)
	if d.err == nil {
		d.err = err
	}
	return version
}

// eventFields collects the fields of a new event.
type eventFields struct {
	api.NewEvent
	decodedData, decodedMetadata []byte
}

func (d *decoder) readEvent() api.NewEvent {
	if d.eventCount++; d.eventCount > api.MaxAppendEvents {
		d.fail(api.CodeTooLarge, "the append has more than %d events", api.MaxAppendEvents)
	}
	var fields eventFields
	d.readObject(func(name string) bool { return d.readEventField(name, &fields) })
	return d.selectPayloads(fields, false)
}

func (d *decoder) readEventField(name string, fields *eventFields) bool {
	switch name {
	case "id":
		fields.ID = d.readString()
	case "type":
		fields.Type = d.readString()
	case "data":
		fields.Data = d.readRaw()
	case "data_base64":
		fields.decodedData = d.readBase64()
	case "metadata":
		fields.Metadata = d.readRaw()
	case "metadata_base64":
		fields.decodedMetadata = d.readBase64()
	case "seal":
		fields.Seal = d.readBool()
	default:
		return false
	}
	return true
}

// selectPayloads returns the event. Only one that was stored before may have a payload in both forms, which must agree.
func (d *decoder) selectPayloads(fields eventFields, wasStored bool) api.NewEvent {
	event := fields.NewEvent
	if fields.decodedData != nil {
		event.Data, event.Binary = fields.decodedData, fields.Data == nil || !wasStored
		d.checkPayloadForms(event.ID, "data", fields.Data, fields.decodedData, wasStored)
	}
	if fields.decodedMetadata != nil {
		event.Metadata = fields.decodedMetadata
		d.checkPayloadForms(event.ID, "metadata", fields.Metadata, fields.decodedMetadata, wasStored)
	} else if string(event.Metadata) == "null" {
		event.Metadata = nil
	}
	return event
}

// checkPayloadForms compares value, which is nil if field is absent, with the decoded bytes of its _base64 field.
func (d *decoder) checkPayloadForms(id, field string, value, decoded []byte, wasStored bool) {
	switch {
	case value == nil || string(value) == "null" && (!wasStored || len(decoded) == 0):
	case !wasStored:
		d.fail(api.CodeInvalidArgument, "event %.128q has both %s and %[2]s_base64", id, field)
	case !isSameValue(value, decoded):
		d.fail(api.CodeInvalidArgument, "%s and %[1]s_base64 differ in event %.128q; remove the one that you have not edited", field, id)
	}
}

// isSameValue ignores what a JSON tool may change: whitespace, escapes, the order of members and the notation of fractions.
func isSameValue(first, second jsontext.Value) bool {
	first, second = first.Clone(), second.Clone()
	options := []jsontext.Options{PayloadOptions, jsontext.CanonicalizeRawInts(false)}
	return first.Canonicalize(options...) == nil && second.Canonicalize(options...) == nil && bytes.Equal(first, second)
}

// DecodeLine decodes a line of JSON Lines: a new event with an optional
// "stream", or the output of AppendEventLine. Payloads alias line.
func DecodeLine(line []byte) (stream string, event api.NewEvent, err error) {
	err = decodeDocument(line, func(d *decoder) {
		var fields eventFields
		var version, position, commitTime []byte
		storedField := ""
		d.readObject(func(name string) bool {
			switch name {
			case "stream":
				stream = d.readString()
			case "version":
				storedField, version = name, d.readRaw()
			case "position":
				storedField, position = name, d.readRaw()
			case "time":
				storedField, commitTime = name, d.readRaw()
			case "history", "cursor":
				storedField, _ = name, d.readRaw()
			default:
				return d.readEventField(name, &fields)
			}
			return true
		})
		// Dropping these fields is safe only in an exported line, from which a user may have removed the stream or the metadata.
		wasStored := storedField != "" && isUnsignedInteger(version) && isUnsignedInteger(position) && new(time.Time).UnmarshalJSON(commitTime) == nil &&
			(fields.Data != nil || fields.decodedData != nil) && (stream != "" || fields.Metadata != nil || fields.decodedMetadata != nil)
		if storedField != "" && !wasStored {
			d.fail(api.CodeInvalidArgument, "field %q is assigned by the store; put your own value in data or metadata, "+
				"and in an exported line keep data, version, position and time", storedField)
		}
		event = d.selectPayloads(fields, wasStored)
	})
	return stream, event, err
}

func isUnsignedInteger(text []byte) bool {
	_, err := strconv.ParseUint(string(text), 10, 64)
	return err == nil
}

// DecodeValue returns the one JSON value in document.
func DecodeValue(document []byte) (value []byte, err error) {
	err = decodeDocument(document, func(d *decoder) { value = d.readRaw() })
	return value, err
}
