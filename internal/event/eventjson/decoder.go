package eventjson

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/kolvana/realmlog/api"
)

// TrimByteOrderMark removes the mark that some editors put before UTF-8 text.
func TrimByteOrderMark(document []byte) []byte { return bytes.TrimPrefix(document, []byte("\uFEFF")) }

// decoder reads a JSON document strictly: an unknown or repeated field is an
// error. After the first error every method returns a zero value.
type decoder struct {
	tokens   jsontext.Decoder
	document []byte
	err      error
	// eventCount stops an oversized request before it is allocated.
	eventCount int
}

var decoderPool = sync.Pool{New: func() any { return new(decoder) }}

// decodeDocument calls readValue, which must read the one value in document.
func decodeDocument(document []byte, readValue func(*decoder)) error {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	d.document, d.err, d.eventCount = TrimByteOrderMark(document), nil, 0
	d.tokens.Reset(bytes.NewBuffer(d.document), PayloadOptions)
	if !utf8.Valid(d.document) {
		d.fail(api.CodeInvalidArgument, "malformed JSON: invalid UTF-8")
	}
	readValue(d)
	if d.err == nil {
		offset := d.tokens.InputOffset()
		if _, err := d.tokens.ReadToken(); !errors.Is(err, io.EOF) {
			d.fail(api.CodeInvalidArgument, "malformed JSON: text follows the object that ends at byte %d", offset)
		}
	}
	return d.err
}

func (d *decoder) fail(code api.Code, format string, arguments ...any) {
	if d.err == nil {
		d.err = api.Errorf(code, format, arguments...)
	}
}

func (d *decoder) checkSyntax(err error) {
	if err != nil {
		d.fail(api.CodeInvalidArgument, "malformed JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	}
}

// failValue reports that the value just read is not what expectation describes.
func (d *decoder) failValue(expectation string) {
	if pointer := d.tokens.StackPointer(); pointer != "" {
		d.fail(api.CodeInvalidArgument, "field %.200q must be %s", pointer[1:], expectation)
	}
	d.fail(api.CodeInvalidArgument, "the document must be %s", expectation)
}

// readToken reads a token of one of kinds, and reports whether it did.
func (d *decoder) readToken(expectation string, kinds ...jsontext.Kind) (jsontext.Token, bool) {
	if d.err != nil {
		return jsontext.Null, false
	}
	token, err := d.tokens.ReadToken()
	if d.checkSyntax(err); !slices.Contains(kinds, token.Kind()) {
		d.failValue(expectation)
	}
	return token, d.err == nil
}

// readObject calls readField with each name. readField reads the value and
// returns true, or returns false for an unknown name.
func (d *decoder) readObject(readField func(name string) bool) {
	names := make([]string, 0, 16)
	for d.readToken("an object", '{'); d.err == nil && d.tokens.PeekKind() != '}'; {
		name := d.readString()
		if slices.Contains(names, name) {
			d.fail(api.CodeInvalidArgument, "field %q appears twice", name)
		} else if !readField(name) {
			d.fail(api.CodeInvalidArgument, "unknown field %.200q", name)
		}
		names = append(names, name)
	}
	d.readToken("an object", '}')
}

func (d *decoder) readArray(readItem func()) {
	if d.skipNull() {
		return
	}
	for d.readToken("an array", '['); d.err == nil && d.tokens.PeekKind() != ']'; {
		readItem()
	}
	d.readToken("an array", ']')
}

// skipNull consumes the next value if it is null, and reports whether it did.
func (d *decoder) skipNull() bool {
	return d.err == nil && d.tokens.PeekKind() == 'n' && d.readRaw() != nil
}

// readString refuses an unpaired surrogate escape, whose replacement would make different strings equal.
func (d *decoder) readString() string {
	start := d.tokens.InputOffset()
	token, ok := d.readToken("a string", '"')
	if !ok {
		return ""
	}
	text := token.String()
	if strings.Contains(text, string(utf8.RuneError)) {
		source := d.document[start:d.tokens.InputOffset()]
		_, err := jsontext.AppendUnquote(nil, source[bytes.IndexByte(source, '"'):])
		d.checkSyntax(err)
	}
	return text
}

func (d *decoder) readBool() bool {
	token, ok := d.readToken("true or false", 't', 'f', 'n')
	return ok && token.Kind() == 't'
}

// readRaw returns the next value as a slice of the document.
func (d *decoder) readRaw() []byte {
	if d.err != nil {
		return nil
	}
	value, err := d.tokens.ReadValue()
	if d.checkSyntax(err); err != nil {
		return nil
	}
	end := int(d.tokens.InputOffset())
	return d.document[end-len(value) : end : end]
}

// readStringBytes is readString without a copy, unless the string has escapes.
func (d *decoder) readStringBytes() []byte {
	if d.tokens.PeekKind() != '"' {
		return []byte(d.readString())
	}
	quoted := d.readRaw()
	if len(quoted) > 0 && bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	// readRaw has reported any syntax error.
	text, _ := jsontext.AppendUnquote(nil, quoted)
	return text
}

// readBase64 returns nil only for null or after an error.
func (d *decoder) readBase64() []byte {
	if d.skipNull() {
		return nil
	}
	decoded, err := base64.StdEncoding.AppendDecode([]byte{}, d.readStringBytes())
	if err != nil {
		d.failValue("standard base64 with padding (" + err.Error() + ")")
	}
	return decoded
}
