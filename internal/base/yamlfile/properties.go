package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

// The YAML library leaves no trace of the tag "!" in a node, so CheckProperties gives it the name bareTagName.
const bareTagName = "bare-tag"

var (
	bareTagPattern = regexp.MustCompile(`!(\s|$)`)
	standardTags   = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!binary", "!!seq", "!!map", "!!merge"}
)

// CheckProperties refuses unquoted text in content that YAML takes for a tag, or for the anchor
// of a scalar that is empty or has no alias, and so removes from the value. It also refuses
// other white space than ASCII where YAML needs a space. It leaves syntax errors to the decoder.
func CheckProperties(content []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(bareTagPattern.ReplaceAll(content, []byte("!"+bareTagName+"$1"))))
	for {
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return checkSpaces(string(content), 1)
		}
		if err := checkNodeProperties(&document, collectAliased(&document, map[*yaml.Node]bool{})); err != nil {
			return err
		}
	}
}

// misplacedSpace captures white space other than ASCII in an indentation, after a key or a dash, or at the end of a line.
var misplacedSpace = regexp.MustCompile(`(?m)(?:^[ -]*|: *)([^\PZ ])|([^\PZ ]) *$`)

// checkSpaces refuses a misplacedSpace in text, which starts in line firstLine.
func checkSpaces(text string, firstLine int) error {
	match := misplacedSpace.FindStringSubmatchIndex(text)
	if match == nil {
		return nil
	}
	offset := max(match[2], match[4])
	character, _ := utf8.DecodeRuneInString(text[offset:])
	return fmt.Errorf("line %d: YAML reads the no-break space or other white space %U as text; replace it with an ordinary space",
		firstLine+strings.Count(text[:offset], "\n"), character)
}

func collectAliased(node *yaml.Node, aliased map[*yaml.Node]bool) map[*yaml.Node]bool {
	aliased[node.Alias] = true
	for _, child := range node.Content {
		collectAliased(child, aliased)
	}
	return aliased
}

func checkNodeProperties(node *yaml.Node, aliased map[*yaml.Node]bool) error {
	if node.Style&yaml.TaggedStyle != 0 && !slices.Contains(standardTags, node.Tag) {
		return fmt.Errorf("line %d: YAML reads %.100q as a tag; quote a text that starts with an exclamation mark", node.Line, strings.TrimSuffix(node.Tag, bareTagName))
	}
	if node.Anchor != "" && node.Kind == yaml.ScalarNode && (node.Tag == "!!null" && node.Value == "" || !aliased[node]) {
		return fmt.Errorf("line %d: YAML reads %.100q as an anchor; quote a text that starts with &", node.Line, "&"+node.Anchor)
	}
	if err := checkSpaces(node.Value, node.Line); err != nil && node.Style == 0 {
		return err
	}
	for _, child := range node.Content {
		if err := checkNodeProperties(child, aliased); err != nil {
			return err
		}
	}
	return nil
}
