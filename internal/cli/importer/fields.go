package importer

import (
	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/internal/event/eventjson"
)

// Fields names the members of a document that supply parts of its event. A name that starts with a slash is a JSON Pointer through objects.
type Fields struct {
	// ID lists the fields that together identify the event within its stream.
	ID   []string
	Type string
	// Stream is appended to Options.Stream.
	Stream string
}

// splitObject returns the members of an object in valid UTF-8. Their names must be unique, but their values may be any payload.
func splitObject(text jsontext.Value) (members map[string]jsontext.Value, err error) {
	err = json.Unmarshal(text, &members, jsontext.AllowInvalidUTF8(true))
	return members, err
}

// applyFields overwrites the parts of parsed that options.Fields select.
func applyFields(text []byte, options *Options, parsed *record) (err error) {
	read := func(name string) (value string) {
		if err == nil {
			value, err = eventjson.ReadField(text, name)
		}
		return value
	}
	if names := options.Fields.ID; len(names) > 0 {
		values := make([]string, len(names))
		for index, name := range names {
			values[index] = read(name)
		}
		parsed.event.ID = eventjson.JoinID(values)
	}
	if options.Fields.Type != "" {
		parsed.event.Type = read(options.Fields.Type)
	}
	if options.Fields.Stream != "" {
		parsed.stream = options.Stream + read(options.Fields.Stream)
	}
	return err
}
