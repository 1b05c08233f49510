// Package jobfile reads YAML files of job definitions.
package jobfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/yamlfile"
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
		return nil, api.Errorf(api.CodeInvalidArgument, "%v", yamlfile.LocateError(name, err))
	}
	jobs := make([]api.Job, len(specs))
	for index, spec := range specs {
		jobs[index] = spec.Job
	}
	return jobs, nil
}

func parseDocuments(content []byte) (specs []*jobspec.Spec, err error) {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for err = yamlfile.CheckProperties(content); err == nil; {
		var root yaml.Node
		err = decoder.Decode(&root)
		if err == nil {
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
	var decoded document
	if err := yamlfile.Decode(root, &decoded); err != nil {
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
