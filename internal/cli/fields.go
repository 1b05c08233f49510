package cli

import (
	"bytes"
	"encoding/json"
	"io"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// writeFields writes a row with the path and value of each scalar in the JSON form of value.
func writeFields[Value any](output io.Writer, value Value) {
	encoded, err := json.Marshal(value)
	if err != nil {
		writeRow(output, value)
	}
	decoder := jsontext.NewDecoder(bytes.NewReader(encoded))
	for token, err := decoder.ReadToken(); err == nil; token, err = decoder.ReadToken() {
		container, length := decoder.StackIndex(decoder.StackDepth())
		if isName := container == '{' && length%2 == 1; !isName && !strings.ContainsRune("{}[]", rune(token.Kind())) {
			text := token.String()
			writeRow(output, strings.ReplaceAll(string(decoder.StackPointer()[1:]), "/", "."), text)
		}
	}
}
