// Package yamlfile reads configuration files strictly.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Read decodes the file at path into target, as Decode does. An empty file and
// a second document with content are errors.
func Read(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := CheckProperties(content); err != nil {
		return LocateError(path, err)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	var first yaml.Node
	if err = decoder.Decode(&first); err == nil {
		err = Decode(first.Content[0], target)
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%s is empty", path)
	} else if err != nil {
		return LocateError(path, err)
	}
	for {
		var document any
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil || document != nil {
			return fmt.Errorf("%s has content after the first YAML document", path)
		}
	}
}

// LocateError rewrites an error of Decode or of the YAML library as "NAME:LINE: message", or as "NAME: message" if it has no line.
func LocateError(name string, err error) error {
	message := strings.TrimPrefix(strings.TrimPrefix(err.Error(), "yaml: "), "unmarshal errors:\n  ")
	if strings.HasSuffix(message, "cannot start any token") {
		message += "; indent with spaces, not tabs, and quote a text that starts with @, % or `"
	}
	if located, hasLine := strings.CutPrefix(message, "line "); hasLine {
		return fmt.Errorf("%s:%s", name, located)
	}
	return fmt.Errorf("%s: %s", name, message)
}
