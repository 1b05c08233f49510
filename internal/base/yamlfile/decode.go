package yamlfile

import (
	"encoding"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// Decode decodes the root node of a document into target, whose fields need
// yaml tags. An unknown key or a value of the wrong kind is an error with its line.
func Decode(root *yaml.Node, target any) error {
	if err := make(shapeChecker).checkNode(root, reflect.TypeOf(target), rootSubject); err != nil {
		return err
	}
	return root.Decode(target)
}

// shapeChecker compares nodes with Go types. The YAML library reports some
// mismatches without a line, and silently drops a null list item or the
// fraction of a number. The keys are the checked pairs, which bounds the work
// that aliases cause.
type shapeChecker map[shapeCheck]bool

type shapeCheck struct {
	node     *yaml.Node
	expected reflect.Type
}

func (c shapeChecker) checkNode(node *yaml.Node, expected reflect.Type, subject string) error {
	if c[shapeCheck{node, expected}] || node.Tag == "!!null" {
		return nil
	}
	c[shapeCheck{node, expected}] = true
	if node.Kind == yaml.AliasNode {
		return c.checkNode(node.Alias, expected, subject)
	}
	if reflect.PointerTo(expected).Implements(reflect.TypeFor[encoding.TextUnmarshaler]()) {
		return checkScalar(node, expected, subject)
	}
	switch expected.Kind() {
	case reflect.Interface:
		return nil
	case reflect.Pointer:
		return c.checkNode(node, expected.Elem(), subject)
	case reflect.Slice:
		return c.checkSequence(node, expected.Elem(), subject)
	case reflect.Struct, reflect.Map:
		return c.checkMapping(node, expected, subject)
	default:
		return checkScalar(node, expected, subject)
	}
}

func (c shapeChecker) checkSequence(node *yaml.Node, element reflect.Type, subject string) error {
	if node.Kind != yaml.SequenceNode {
		return fmt.Errorf(`line %d: %s must be a list, written ["a", "b"] or as lines that start with "- "`, node.Line, subject)
	}
	for _, child := range node.Content {
		if child.ShortTag() == "!!null" {
			return fmt.Errorf("line %d: %s has a null item; quote or remove it", child.Line, subject)
		}
		if err := c.checkNode(child, element, itemPrefix+subject); err != nil {
			return err
		}
	}
	return nil
}

func (c shapeChecker) checkMapping(node *yaml.Node, expected reflect.Type, subject string) error {
	if node.Kind != yaml.MappingNode {
		return fmt.Errorf("line %d: %s must be a mapping of keys to values", node.Line, subject)
	}
	for pair := range slices.Chunk(node.Content, 2) {
		valueType, err := findValueType(pair[0], pair[1], expected)
		if err != nil {
			return err
		}
		if pair[0].Tag == "!!null" {
			return fmt.Errorf("line %d: %s has the null key %.100q; quote or remove it", pair[0].Line, subject, pair[0].Value)
		}
		if expected.Kind() == reflect.Map && pair[1].Tag == "!!null" && pair[1].Value != "" {
			return fmt.Errorf("line %d: %s has the null value %.100q; quote or remove it", pair[1].Line, subject, pair[1].Value)
		}
		if err := c.checkNode(pair[1], valueType, formatKeyPath(subject, pair[0].Value)); err != nil {
			return err
		}
	}
	return nil
}

const (
	rootSubject = "the file"
	itemPrefix  = "an item of "
)

// formatKeyPath returns a name such as "retention.max_bytes". It starts at the root or at an item of a list.
func formatKeyPath(parent, key string) string {
	if parent == rootSubject || strings.HasPrefix(parent, itemPrefix) {
		return key
	}
	return parent + "." + key
}

func findValueType(key, value *yaml.Node, parent reflect.Type) (reflect.Type, error) {
	switch {
	case key.Tag == "!!merge" && value.Kind == yaml.SequenceNode:
		return reflect.SliceOf(parent), nil
	case key.Tag == "!!merge":
		return parent, nil
	case parent.Kind() == reflect.Map:
		return parent.Elem(), nil
	}
	var knownKeys []string
	for field := range parent.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if name == "-" {
			continue
		}
		if name == key.Value {
			return field.Type, nil
		}
		knownKeys = append(knownKeys, name)
	}
	return nil, fmt.Errorf("line %d: unknown key %.100q; the keys are %s", key.Line, key.Value, strings.Join(knownKeys, ", "))
}

var octalPattern = regexp.MustCompile(`^[-+]?0[0-9_]+$`)

func checkScalar(node *yaml.Node, expected reflect.Type, subject string) error {
	if node.Kind != yaml.ScalarNode {
		return fmt.Errorf("line %d: %s must be a single value; quote a text that starts with { or [", node.Line, subject)
	}
	isInteger := (reflect.Zero(expected).CanInt() || reflect.Zero(expected).CanUint()) && expected != reflect.TypeFor[time.Duration]() &&
		!reflect.PointerTo(expected).Implements(reflect.TypeFor[encoding.TextUnmarshaler]())
	if isInteger && node.Tag != "!!int" {
		return fmt.Errorf("line %d: %s: %.100q must be an unquoted integer, without a unit or separators", node.Line, subject, node.Value)
	}
	if (isInteger || expected.Kind() == reflect.Float64) && octalPattern.MatchString(node.Value) {
		return fmt.Errorf("line %d: %s: %.100q must have no leading zero, which means octal in YAML", node.Line, subject, node.Value)
	}
	if expected.Kind() == reflect.Bool && node.Decode(new(bool)) != nil {
		return fmt.Errorf("line %d: %s: %.100q must be true or false, without quotes", node.Line, subject, node.Value)
	}
	if expected.Kind() == reflect.Float64 && node.Decode(new(float64)) != nil {
		return fmt.Errorf("line %d: %s: %.100q must be an unquoted number, such as 0.5", node.Line, subject, node.Value)
	}
	if expected == reflect.TypeFor[time.Duration]() && node.Decode(new(time.Duration)) != nil {
		return fmt.Errorf("line %d: %s: %.100q must be a duration with a unit, such as 30s", node.Line, subject, node.Value)
	}
	if unmarshaler, isText := reflect.New(expected).Interface().(encoding.TextUnmarshaler); isText {
		if err := unmarshaler.UnmarshalText([]byte(node.Value)); err != nil {
			return fmt.Errorf("line %d: %s: %w", node.Line, subject, err)
		}
	}
	return nil
}
