// Package eventjson is the JSON form of events in the HTTP API and the CLI.
// Payloads pass through byte for byte.
package eventjson

import (
	"bytes"
	"encoding/base64"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
)

// PayloadOptions accept repeated names and unpaired surrogate escapes, which RFC 8259 allows in
// a user's payload. They also accept invalid UTF-8, which the caller must refuse.
var PayloadOptions = json.JoinOptions(jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))

// AppendEvent appends event as a JSON object. A payload that is binary or not
// JSON is in a _base64 field instead. A JSON payload with whitespace around it
// is in both fields, because a parser would drop that whitespace.
func AppendEvent(buffer []byte, event *api.Event) []byte {
	return appendEvent(buffer, event, false)
}

// AppendEventLine is AppendEvent without line breaks, for JSON Lines and
// server-sent events. A JSON payload with line breaks has spaces in their place,
// and its exact bytes in the _base64 field.
func AppendEventLine(buffer []byte, event *api.Event) []byte {
	return appendEvent(buffer, event, true)
}

func appendEvent(buffer []byte, event *api.Event, isSingleLine bool) []byte {
	buffer = appendString(append(buffer, `{"stream":`...), event.Stream)
	buffer = strconv.AppendInt(append(buffer, `,"version":`...), int64(event.Version), 10)
	buffer = strconv.AppendUint(append(buffer, `,"position":`...), uint64(event.Position), 10)
	if event.Cursor != 0 {
		buffer = strconv.AppendUint(append(buffer, `,"cursor":`...), uint64(event.Cursor), 10)
	}
	buffer = appendString(append(buffer, `,"id":`...), event.ID)
	buffer = appendString(append(buffer, `,"type":`...), event.Type)
	switch {
	case event.Binary:
		buffer = appendBase64(buffer, "data", event.Data)
	case len(event.Data) == 0:
		buffer = append(buffer, `,"data":null,"data_base64":""`...)
	default:
		buffer = appendPayload(buffer, "data", event.Data, isSingleLine)
	}
	switch string(event.Metadata) {
	case "":
		buffer = append(buffer, `,"metadata":null`...)
	case "null":
		buffer = appendBase64(buffer, "metadata", event.Metadata)
	default:
		buffer = appendPayload(buffer, "metadata", event.Metadata, isSingleLine)
	}
	if event.History != 0 {
		buffer, _ = event.History.AppendText(append(buffer, `,"history":"`...)) // It cannot fail.
		buffer = append(buffer, '"')
	}
	if event.Seal {
		buffer = append(buffer, `,"seal":true`...)
	}
	return append(event.Time.AppendFormat(append(buffer, `,"time":"`...), time.RFC3339Nano), `"}`...)
}

func appendString(buffer []byte, text string) []byte {
	// The only error is invalid UTF-8, which a stored name cannot have.
	buffer, _ = jsontext.AppendQuote(buffer, text)
	return buffer
}

// IsJSON reports whether payload is one JSON value in valid UTF-8.
func IsJSON(payload []byte) bool {
	return jsontext.Value(payload).IsValid(PayloadOptions) && utf8.Valid(payload)
}

func appendPayload(buffer []byte, field string, payload []byte, isSingleLine bool) []byte {
	if !IsJSON(payload) {
		return appendBase64(buffer, field, payload)
	}
	buffer = append(append(append(append(buffer, `,"`...), field...), `":`...), payload...)
	wasChanged := isSingleLine && replaceLineBreaks(buffer[len(buffer)-len(payload):])
	if wasChanged || payload[0] <= ' ' || payload[len(payload)-1] <= ' ' {
		return appendBase64(buffer, field, payload)
	}
	return buffer
}

// replaceLineBreaks turns CR and LF into spaces and reports whether there were any.
func replaceLineBreaks(text []byte) bool {
	if bytes.IndexByte(text, '\n') < 0 && bytes.IndexByte(text, '\r') < 0 {
		return false
	}
	for index, character := range text {
		if character == '\n' || character == '\r' {
			text[index] = ' '
		}
	}
	return true
}

func appendBase64(buffer []byte, field string, payload []byte) []byte {
	buffer = append(append(append(buffer, `,"`...), field...), `_base64":"`...)
	return append(base64.StdEncoding.AppendEncode(buffer, payload), '"')
}
