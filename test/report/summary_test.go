package main

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// summarizeTests runs source, the body of a test file, in a module of its own.
func summarizeTests(t *testing.T, source string) *summary {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "go.mod"), []byte("module sample\n"), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "sample_test.go"), []byte("package sample\nimport \"testing\"\n"+source), 0o600))
	// The exit status repeats what the events say.
	events, _ := exec.Command("go", "test", "-C", directory, "-json", "-vet=off", "-run=.").Output()
	s := newSummary()
	require.NoError(t, s.readEvents(bytes.NewReader(append([]byte("not an event\n"), events...))))
	return s
}

func TestReportHasTheCauseOfEachKindOfFailure(t *testing.T) {
	for name, c := range map[string]struct {
		source, expected string
		failureCount     int
	}{
		"success": {`func TestA(t *testing.T) {}; func TestB(t *testing.T) { t.Skip() }`, "1 passed, 0 failed, 1 skipped", 0},
		"subtest": {`func TestA(t *testing.T) { t.Run("b", func(t *testing.T) { t.Log("setup"); t.Error("wrong value") }) }`,
			`--- FAIL: TestA/b .*\n +sample\n +sample_test.go:3: wrong value\n +Earlier.*\n.*setup`, 1},
		"panic":              {`func TestA(t *testing.T) { panic("wrong index") }`, `--- FAIL: TestA .*\n +sample\n +panic: wrong index`, 1},
		"panic of goroutine": {`func TestA(t *testing.T) { go func() { panic("wrong index") }(); select {} }`, `--- FAIL: TestA .*\n +sample\n +panic: wrong index`, 1},
		"build":              {`func TestA(t *testing.T) { missing() }`, `undefined: missing`, 2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := summarizeTests(t, c.source)
			require.Regexp(t, c.expected, s.String())
			require.Len(t, s.failures, c.failureCount)
		})
	}
}

func TestAssertionPrecedesTheLogOfItsTestAndProcessLogsAreOmitted(t *testing.T) {
	output := strings.Repeat("    plan_test.go:1: a fault\n", 1000) +
		"    plan_test.go:2: \n        \tError Trace:\tplan_test.go:2\n        \tError:      \tlost event\n        \tTest:       \tTestA\n" +
		"    logs.go:3: end of the log of hq-1:\n        node started\n"
	cause := formatCause(output, 200)
	require.True(t, strings.HasPrefix(cause, "    Error Trace: plan_test.go:2\n    Error: lost event\n    Earlier output"), cause)
	require.LessOrEqual(t, len(cause), 200+len("...\n"))
	require.NotContains(t, formatCause(output, failureBytes), "node started")
}
