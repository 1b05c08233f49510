package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

const (
	slowestTestCount = 15
	// failureBytes is shared by all failures, because a CI system keeps only a part of the output.
	failureBytes    = 7000
	minFailureBytes = 250
)

// event is described by `go doc cmd/test2json` and `go help buildjson`.
type event struct {
	Action, Package, ImportPath, Test, Output string
	Elapsed                                   float64
}

// testID names a test or, with an empty name, a package.
type testID struct{ packagePath, name string }

func (id testID) contains(other testID) bool {
	return id.packagePath == other.packagePath && (id.name == "" || strings.HasPrefix(other.name, id.name+"/"))
}

type result struct {
	testID
	seconds float64
	output  string
}

type summary struct {
	// outputs has the tests, packages and builds that have not ended.
	outputs                 map[testID]*strings.Builder
	packageLines            []string
	topLevelTests, failures []result
	passCount, skipCount    int
}

func newSummary() *summary { return &summary{outputs: map[testID]*strings.Builder{}} }

// readEvents adds the events of one step of the test run.
func (s *summary) readEvents(input io.Reader) error {
	firstFailureIndex := len(s.failures)
	for lines := bufio.NewReader(input); ; {
		line, err := lines.ReadBytes('\n')
		var next event
		if json.Unmarshal(line, &next) == nil {
			s.addEvent(next, firstFailureIndex)
		}
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func (s *summary) addEvent(e event, firstFailureIndex int) {
	id := testID{cmp.Or(e.Package, e.ImportPath), e.Test}
	if s.outputs[id] == nil {
		s.outputs[id] = new(strings.Builder)
	}
	s.outputs[id].WriteString(e.Output)
	if id.name == "" && (strings.HasPrefix(e.Output, "ok  \t") || strings.HasPrefix(e.Output, "FAIL\t")) {
		s.packageLines = append(s.packageLines, e.Output)
	}
	if !slices.Contains([]string{"pass", "skip", "fail", "build-fail"}, e.Action) {
		return
	}
	ended := result{testID: id, seconds: e.Elapsed}
	if id.name != "" && !strings.Contains(id.name, "/") {
		s.topLevelTests = append(s.topLevelTests, ended)
	}
	switch {
	case e.Action == "fail" || e.Action == "build-fail":
		s.addFailure(ended, firstFailureIndex)
	case id.name == "":
	case e.Action == "pass":
		s.passCount++
	default:
		s.skipCount++
	}
	delete(s.outputs, id)
}

// addFailure omits a test or package that has only inherited a failure since firstFailureIndex.
func (s *summary) addFailure(failure result, firstFailureIndex int) {
	if failure.name == "" {
		s.addInterruptedTests(failure.packagePath)
	}
	failure.output = s.outputs[failure.testID].String()
	isInherited := slices.ContainsFunc(s.failures[firstFailureIndex:], func(other result) bool { return failure.contains(other.testID) })
	if !isInherited || causePattern.MatchString(failure.output) {
		s.failures = append(s.failures, failure)
	}
}

// addInterruptedTests adds the tests that have no result because their process has crashed or timed out, if they have the cause.
func (s *summary) addInterruptedTests(packagePath string) {
	for _, id := range slices.SortedFunc(maps.Keys(s.outputs), func(a, b testID) int { return cmp.Compare(a.name, b.name) }) {
		if id.packagePath != packagePath || id.name == "" {
			continue
		}
		if output := s.outputs[id].String(); causePattern.MatchString(output) {
			s.failures = append(s.failures, result{testID: id, output: output})
		}
		delete(s.outputs, id)
	}
}

// String returns the report.
func (s *summary) String() string {
	var report strings.Builder
	report.WriteString(strings.Join(s.packageLines, ""))
	slices.SortFunc(s.topLevelTests, func(a, b result) int { return cmp.Compare(b.seconds, a.seconds) })
	report.WriteString("\nSlowest tests:\n")
	for _, test := range s.topLevelTests[:min(len(s.topLevelTests), slowestTestCount)] {
		fmt.Fprintf(&report, "%5.0f s %s\n", test.seconds, test.name)
	}
	for _, failure := range s.failures {
		fmt.Fprintf(&report, "\n--- FAIL: %s (%.2fs)\n    %s\n", cmp.Or(failure.name, failure.packagePath), failure.seconds, failure.packagePath)
		report.WriteString(formatCause(failure.output, max(failureBytes/len(s.failures), minFailureBytes)))
	}
	fmt.Fprintf(&report, "\n%d passed, %d failed, %d skipped\n", s.passCount, len(s.failures), s.skipCount)
	return report.String()
}
