package main

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

const (
	maxLineBytes = 700
	// contextLineCount is the count of lines before the cause that follow it in the report.
	contextLineCount = 12
)

var (
	// causePattern matches the first line of a failed assertion, a race report or a crash.
	causePattern = regexp.MustCompile(`(?m)^\s*(Error Trace:|WARNING: DATA RACE|panic: |fatal error: )`)
	// messagePattern matches the first line of a message of testing.T.
	messagePattern = regexp.MustCompile(`^\s+\S+\.go:\d+: `)
	// omittedPattern matches the lines of package testing and testify that add nothing to the name of the test.
	omittedPattern = regexp.MustCompile(`^\s*(=== |--- (FAIL|PASS|SKIP)|Test:\s|(\S+\.go:\d+:)?\s*$)`)
	// logExcerptPattern matches the first line of the process logs that package harness adds to a failure.
	logExcerptPattern = regexp.MustCompile(`^\s+\S+\.go:\d+: end of the log of `)
)

// formatCause returns the error messages in the output of a failed test, and then its preceding lines, within maxBytes.
func formatCause(output string, maxBytes int) string {
	var causes, context []string
	var isInCause, isInLogExcerpt bool
	for line := range strings.Lines(output) {
		if messagePattern.MatchString(line) {
			isInCause = false
			isInLogExcerpt = logExcerptPattern.MatchString(line)
		}
		isInCause = isInCause || causePattern.MatchString(line)
		formatted := fmt.Sprintf("    %.*s\n", maxLineBytes, strings.Join(strings.Fields(line), " "))
		switch {
		case omittedPattern.MatchString(line):
		case isInCause:
			causes = append(causes, formatted)
		case !isInLogExcerpt && len(causes) == 0:
			context = append(context, formatted)
		}
	}
	// A message of t.Error looks like one of t.Log, and is usually the last.
	if len(causes) == 0 {
		start := len(context) - 1
		for start > 0 && !messagePattern.MatchString(context[start]) {
			start--
		}
		start = max(start, 0)
		causes = context[start:]
		context = context[:start]
	}
	text := strings.Join(causes, "")
	if len(context) > 0 {
		context = context[max(len(context)-contextLineCount, 0):]
		slices.Reverse(context)
		text += "    Earlier output, latest first:\n" + strings.Join(context, "")
	}
	if len(text) > maxBytes {
		return strings.ToValidUTF8(text[:maxBytes], "") + "...\n"
	}
	return text
}
