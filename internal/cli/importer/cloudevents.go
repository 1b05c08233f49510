package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// splitValues reads a sequence of JSON values, and takes the elements of an array in its place.
func splitValues(input *bufio.Reader, options *Options, add func(document) error) error {
	if len(options.SkipLines) > 0 {
		return newInputError("--skip-lines needs CSV or JSON Lines, and applies to neither an array nor CloudEvents")
	}
	skipByteOrderMark(input)
	countLineBreaks := func(text []byte) int { return bytes.Count(text, []byte{'\n'}) }
	// Small reads keep the decoder's unread buffer, whose lines are counted for each value, short.
	const maxReadBytes = 4096
	lastReadLine := 1
	values := jsontext.NewDecoder(readerFunc(func(buffer []byte) (int, error) {
		count, err := input.Read(buffer[:min(len(buffer), maxReadBytes)])
		lastReadLine += countLineBreaks(buffer[:count])
		return count, err
	}), eventjson.PayloadOptions)
	for hasArrayEnded := false; ; {
		var value jsontext.Value
		var err error
		kind := values.PeekKind()
		if hasArrayEnded && kind != 0 && options.Format == FormatRaw {
			return newInputError("a JSON array is followed by further values; " +
				"pass --verbatim if each line is the data of one event, or join the arrays")
		}
		hasArrayEnded = kind == ']'
		if kind == ']' || kind == '[' && values.StackDepth() == 0 {
			_, err = values.ReadToken()
		} else {
			value, err = values.ReadValue()
		}
		lineNumber := lastReadLine - countLineBreaks(values.UnreadBuffer()) - countLineBreaks(value)
		if _, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err); isSyntaxError {
			return newInputError("the JSON after line %d is invalid: %v", lineNumber, err)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && value != nil {
			err = add(document{lineNumber, value.Clone()})
		}
		if err != nil {
			return err
		}
	}
}

// decodeCloudEvent keeps every attribute as metadata. The ID includes the source, because an id is unique only within that.
func decodeCloudEvent(text []byte) (stream string, event api.NewEvent, err error) {
	var required struct {
		Version    string `json:"specversion"`
		Source     string `json:"source"`
		ID         string `json:"id"`
		Type       string `json:"type"`
		BinaryData []byte `json:"data_base64"`
	}
	if !utf8.Valid(text) {
		return "", event, errNotUTF8
	}
	attributes, err := splitObject(text)
	data := attributes["data"]
	delete(attributes, "data")
	if err == nil {
		text, err = json.Marshal(attributes)
	}
	if err := cmp.Or(err, json.Unmarshal(text, &required)); err != nil {
		return "", event, newInputError("%v", err)
	}
	if required.Version != "1.0" || required.Source == "" || required.ID == "" || required.Type == "" {
		return "", event, newInputError(`a CloudEvent needs "specversion": "1.0", "source", "id" and "type"`)
	}
	event = api.NewEvent{ID: eventjson.JoinID([]string{required.Source, required.ID}), Type: required.Type, Data: data}
	if required.BinaryData != nil {
		if event.Data != nil && string(event.Data) != "null" {
			return "", event, newInputError("CloudEvent %.128q has both data and data_base64", required.ID)
		}
		event.Data, event.Binary = required.BinaryData, true
	}
	delete(attributes, "data_base64")
	event.Metadata, err = json.Marshal(attributes, json.Deterministic(true))
	return "", event, err
}
