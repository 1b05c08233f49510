// Package jobfile reads YAML files of job definitions.
package jobfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/jobspec"
)

// unknownPublisher stands for the realm where a file will be applied. Only the
// default and the pattern "*" match it; the node checks other overlaps.
const unknownPublisher = "."

type document struct {
	Jobs []api.Job `yaml:"jobs"`
}

// Parse returns the validated jobs of every YAML document in content. An error
// starts with name and the line.
func Parse(name string, content []byte) ([]api.Job, error) {
	specs, err := parseDocuments(content)
	if err != nil {
		message := strings.TrimPrefix(strings.TrimPrefix(err.Error(), "yaml: "), "unmarshal errors:\n  ")
		if located, hasLine := strings.CutPrefix(message, "line "); hasLine {
			return nil, api.Errorf(api.CodeInvalidArgument, "%s:%s", name, located)
		}
		return nil, api.Errorf(api.CodeInvalidArgument, "%s: %s", name, message)
	}
	jobs := make([]api.Job, len(specs))
	for index, spec := range specs {
		jobs[index] = spec.Job
	}
	return jobs, nil
}

func parseDocuments(content []byte) (specs []*jobspec.Spec, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for err == nil {
		var root yaml.Node
		if err = decoder.Decode(&root); err == nil {
			specs, err = appendJobs(specs, root.Content[0])
		}
	}
	if !errors.Is(err, io.EOF) {
		return nil, err
	}
	if len(specs) == 0 {
		return nil, errors.New(`line 1: the file must have the key "jobs" with a list of at least one job`)
	}
	return specs, nil
}

func appendJobs(specs []*jobspec.Spec, root *yaml.Node) ([]*jobspec.Spec, error) {
	if err := make(shapeChecker).checkNode(root, reflect.TypeFor[document](), "the file"); err != nil {
		return nil, err
	}
	var decoded document
	if err := root.Decode(&decoded); err != nil {
		return nil, err
	}
	for index, job := range decoded.Jobs {
		spec, err := jobspec.CompileNext(job, specs, unknownPublisher)
		if invalid, isInvalid := errors.AsType[*jobspec.FieldError](err); isInvalid {
			return nil, fmt.Errorf("line %d: %w", findLine(root, fmt.Sprintf("jobs.%d.%s", index, invalid.Key)), err)
		}
		specs = append(specs, spec)
	}
	return specs, checkExplicitZeros(root)
}

// findLine returns the line of the longest existing prefix of a dotted key path.
func findLine(node *yaml.Node, keyPath string) int {
	line := node.Line
	for key := range strings.SplitSeq(keyPath, ".") {
		parent := node
		for index, child := range parent.Content {
			if parent.Kind == yaml.SequenceNode && key == strconv.Itoa(index) {
				node, line = child, child.Line
			} else if parent.Kind == yaml.MappingNode && index%2 == 0 && child.Value == key {
				node, line = parent.Content[index+1], child.Line
			}
		}
		if node == parent {
			break
		}
	}
	return line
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
	switch expected.Kind() {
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
		if err := c.checkNode(child, element, "an item of "+subject); err != nil {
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
		if err := c.checkNode(pair[1], valueType, pair[0].Value); err != nil {
			return err
		}
	}
	return nil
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
		if name == key.Value {
			return field.Type, nil
		}
		knownKeys = append(knownKeys, name)
	}
	return nil, fmt.Errorf("line %d: unknown key %.100q; the keys are %s", key.Line, key.Value, strings.Join(knownKeys, ", "))
}

func checkScalar(node *yaml.Node, expected reflect.Type, subject string) error {
	if node.Kind != yaml.ScalarNode {
		return fmt.Errorf("line %d: %s must be a single value; quote a text that starts with { or [", node.Line, subject)
	}
	if expected.Kind() == reflect.Int && node.Tag != "!!int" {
		return fmt.Errorf("line %d: %s: %.100q must be an unquoted integer", node.Line, subject, node.Value)
	}
	if expected == reflect.TypeFor[api.Duration]() {
		if err := new(api.Duration).UnmarshalText([]byte(node.Value)); err != nil {
			return fmt.Errorf("line %d: %s: %w", node.Line, subject, err)
		}
	}
	return nil
}
