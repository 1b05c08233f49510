package importer

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
)

// Fields names the members of a document that supply parts of its event. A name that starts with a slash is a JSON Pointer through objects.
type Fields struct {
	// ID lists the fields that together identify the event within its stream.
	ID   []string
	Type string
	// Stream is appended to Options.Stream.
	Stream string
}

var idEscaper = strings.NewReplacer(`\`, `\\`, "|", `\|`)

// joinID returns a different ID for each list of values of one length. Stored IDs depend on it, so it can never change.
func joinID(values []string) string {
	id := values[0]
	if len(values) > 1 {
		escaped := make([]string, len(values))
		for index, value := range values {
			escaped[index] = idEscaper.Replace(value)
		}
		id = strings.Join(escaped, "|")
	}
	if len(id) > api.MaxEventIDBytes {
		return fmt.Sprintf("sha256-%x", sha256.Sum256([]byte(id)))
	}
	return id
}

// splitObject returns the members of an object in valid UTF-8. Their names must be unique, but their values may be any payload.
func splitObject(text jsontext.Value) (members map[string]jsontext.Value, err error) {
	err = json.Unmarshal(text, &members, jsontext.AllowInvalidUTF8(true))
	return members, err
}

// readField returns a string, or a number as it is written.
func readField(text jsontext.Value, name string) (string, error) {
	pointer := jsontext.Pointer(name)
	if !strings.HasPrefix(name, "/") {
		pointer = jsontext.Pointer("").AppendToken(name)
	}
	for token := range pointer.Tokens() {
		members, err := splitObject(text)
		if err != nil {
			return "", newInputError("field %.80q: %v", name, err)
		}
		text = members[token]
		if text == nil {
			return "", newInputError("there is no field or column %.80q", name)
		}
	}
	if text.Kind() == '0' {
		return string(text), nil
	}
	var value string
	if json.Unmarshal(text, &value) != nil || value == "" || value != strings.TrimSpace(value) {
		return "", newInputError("field %.80q is %.80s, but must be a number or a text that is not empty and has no space at either end", name, []byte(text))
	}
	return value, nil
}

// applyFields overwrites the parts of parsed that options.Fields select.
func applyFields(text []byte, options *Options, parsed *record) (err error) {
	read := func(name string) (value string) {
		if err == nil {
			value, err = readField(text, name)
		}
		return value
	}
	if names := options.Fields.ID; len(names) > 0 {
		values := make([]string, len(names))
		for index, name := range names {
			values[index] = read(name)
		}
		parsed.event.ID = joinID(values)
	}
	if options.Fields.Type != "" {
		parsed.event.Type = read(options.Fields.Type)
	}
	if options.Fields.Stream != "" {
		parsed.stream = options.Stream + read(options.Fields.Stream)
	}
	return err
}
