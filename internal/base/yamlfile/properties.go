package yamlfile

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// The YAML library leaves no trace of the tag "!" in a node, so CheckProperties gives it the name bareTagName.
const bareTagName = "bare-tag"

var (
	bareTagPattern = regexp.MustCompile(`!(\s|$)`)
	standardTags   = []string{"!!str", "!!int", "!!float", "!!bool", "!!null", "!!binary", "!!seq", "!!map", "!!merge"}
)

// CheckProperties refuses unquoted text in content that YAML takes for a tag, or for the anchor
// of a scalar that is empty or has no alias, and so removes from the value. It leaves syntax errors to the decoder.
func CheckProperties(content []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(bareTagPattern.ReplaceAll(content, []byte("!"+bareTagName+"$1"))))
	for {
		var document yaml.Node
		if decoder.Decode(&document) != nil {
			return nil
		}
		if err := checkNodeProperties(&document, collectAliased(&document, map[*yaml.Node]bool{})); err != nil {
			return err
		}
	}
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
	for _, child := range node.Content {
		if err := checkNodeProperties(child, aliased); err != nil {
			return err
		}
	}
	return nil
}
