package eventjson

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
)

// IDEscaper escapes the separator of JoinID.
var IDEscaper = strings.NewReplacer(`\`, `\\`, "|", `\|`)

// JoinID returns a different ID for each list of values of one length. Stored IDs depend on it, so it can never change.
func JoinID(values []string) string {
	id := values[0]
	if len(values) > 1 {
		escaped := make([]string, len(values))
		for index, value := range values {
			escaped[index] = IDEscaper.Replace(value)
		}
		id = strings.Join(escaped, "|")
	}
	if len(id) > api.MaxEventIDBytes {
		return fmt.Sprintf("sha256-%x", sha256.Sum256([]byte(id)))
	}
	return id
}

var memberDecoderPool = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// findMember returns the value of the member name in object, which is valid JSON, or nil.
func findMember(object jsontext.Value, name string) (value jsontext.Value, _ error) {
	if object.Kind() != '{' {
		return nil, fmt.Errorf("%.80s is not a JSON object", []byte(object))
	}
	decoder := memberDecoderPool.Get().(*jsontext.Decoder)
	defer memberDecoderPool.Put(decoder)
	decoder.Reset(bytes.NewBuffer(object), PayloadOptions)
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() == '"' {
		var key jsontext.Token
		if key, err = decoder.ReadToken(); err != nil || key.String() != name {
			err = cmp.Or(err, decoder.SkipValue())
			continue
		}
		if value != nil {
			return nil, fmt.Errorf("the object has the member %.80q twice", name)
		}
		value, err = decoder.ReadValue()
		value = value.Clone()
	}
	return value, err
}

// ReadField returns a string, or a number as it is written, from valid JSON. A name that starts with a slash is a JSON Pointer through objects.
func ReadField(text jsontext.Value, name string) (string, error) {
	pointer := jsontext.Pointer(name)
	if !strings.HasPrefix(name, "/") {
		pointer = jsontext.Pointer("").AppendToken(name)
	}
	for token := range pointer.Tokens() {
		var err error
		if text, err = findMember(text, token); err != nil {
			return "", api.Errorf(api.CodeInvalidArgument, "field %.80q: %v", name, err)
		}
		if text == nil {
			return "", api.Errorf(api.CodeInvalidArgument, "there is no field or column %.80q", name)
		}
	}
	if text.Kind() == '0' {
		return string(text), nil
	}
	var value string
	if json.Unmarshal(text, &value) != nil || value == "" || value != strings.TrimSpace(value) {
		return "", api.Errorf(api.CodeInvalidArgument, "field %.80q is %.80s, but must be a number or a text that is not empty and has no space at either end", name, []byte(text))
	}
	return value, nil
}
