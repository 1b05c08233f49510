package greenhouse_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// tutorialHQAddress stands for the HTTP address of headquarters in the tutorial.
const tutorialHQAddress = "127.0.0.1:21000"

// tutorialKafkaAddress stands for its Kafka address.
const tutorialKafkaAddress = "127.0.0.1:21092"

// tutorialMQTTArguments stands for the MQTT address of site-01.
const tutorialMQTTArguments = "-h 127.0.0.1 -p 21883"

var (
	// clientPattern matches the programs that only the last steps need.
	clientPattern       = regexp.MustCompile(`\b(mosquitto_pub|kcat)\b`)
	consoleBlockPattern = regexp.MustCompile("(?s)```console(\n.*?)\n```")
	// queryPattern matches the read-only commands, which are repeated until asynchronous work has reached the documented state.
	queryPattern = regexp.MustCompile(`^(realmlog (read|status|\w+ (list|why|cat))|kcat) `)
)

// tutorialStep is a command and lines of its output, in order. In a line, "..." matches any text.
type tutorialStep struct {
	command       string
	expectedLines []string
}

func parseTutorial(markdown string) (steps []tutorialStep) {
	for _, block := range consoleBlockPattern.FindAllStringSubmatch(strings.ReplaceAll(markdown, "\\\n", ""), -1) {
		for _, text := range strings.Split(block[1], "\n$ ")[1:] {
			lines := strings.Split(text, "\n")
			steps = append(steps, tutorialStep{command: lines[0], expectedLines: lines[1:]})
		}
	}
	return steps
}

func collapseSpaces(line string) string { return strings.Join(strings.Fields(line), " ") }

func (s tutorialStep) checkOutput(output string) error {
	lines := strings.Split(output, "\n")
	for _, expected := range s.expectedLines {
		pattern := regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(collapseSpaces(expected)), `\.\.\.`, ".*") + "$")
		index := slices.IndexFunc(lines, func(line string) bool { return pattern.MatchString(collapseSpaces(line)) })
		if index < 0 {
			return fmt.Errorf("`%s` did not print %q:\n%s", s.command, expected, output)
		}
		lines = lines[index+1:]
	}
	return nil
}

// execute accepts a non-zero exit status only if the step documents an error message.
func (s tutorialStep) execute(ctx context.Context, directory, controlAddress string) error {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "sh", "-c", s.command)
	shell.Dir, shell.WaitDelay = directory, 10*time.Second
	shell.Env = append(fleet.ListInheritedEnvironment(), "PATH="+directory+":"+os.Getenv("PATH"), "REALMLOG_CONTROL="+controlAddress, "GORACE=atexit_sleep_ms=0")
	output, err := shell.CombinedOutput()
	if err != nil && !slices.ContainsFunc(s.expectedLines, func(line string) bool { return strings.HasPrefix(line, "realmlog:") }) {
		return fmt.Errorf("`%s`: %w:\n%s", s.command, err, output)
	}
	return s.checkOutput(string(output))
}

func TestTutorialCommandsPrintTheDocumentedOutput(t *testing.T) {
	t.Parallel()
	skipWithoutProgram(t, "curl")
	markdown, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.Symlink(harness.BuildBinary(t), filepath.Join(directory, "realmlog")))

	devFlags, startsFleet := strings.CutPrefix(parseTutorial(string(markdown))[0].command, "realmlog dev ")
	require.True(t, startsFleet)
	dev := startDevFleet(t, createFleetDirectory(t), strings.Fields(devFlags)...)
	addresses := strings.NewReplacer(fleet.DefaultControlAddress, dev.controlAddress, tutorialHQAddress, dev.httpAddresses["hq"],
		tutorialKafkaAddress, dev.firstNodes["hq"].KafkaAddress,
		tutorialMQTTArguments, "-h "+strings.Replace(dev.firstNodes["site-01"].MQTTAddress, ":", " -p ", 1))
	steps := parseTutorial(addresses.Replace(string(markdown)))
	require.Len(t, steps, strings.Count(string(markdown), "\n$ "))

	require.NoError(t, steps[0].checkOutput(dev.ReadOutput().Stdout))
	for _, step := range steps[1:] {
		if program := clientPattern.FindString(step.command); program != "" {
			skipWithoutProgram(t, program)
		}
		execute := func(ctx context.Context) error { return step.execute(ctx, directory, dev.controlAddress) }
		if queryPattern.MatchString(step.command) {
			harness.WaitUntil(t, execute)
		} else {
			require.NoError(t, execute(t.Context()))
		}
	}
}

func TestReadmeCommandsPrintTheDocumentedOutput(t *testing.T) {
	t.Parallel()
	markdown, err := os.ReadFile("../../README.md")
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.Symlink(harness.BuildBinary(t), filepath.Join(directory, "realmlog")))
	dev := startDevFleet(t, createFleetDirectory(t), "--demo", "--nodes=1", "--hq-nodes=1")

	// Times, ages and positions vary.
	steps := parseTutorial(regexp.MustCompile(`\b\d{3}\S*|\b\d+s ago`).ReplaceAllString(string(markdown), "..."))
	require.NotEmpty(t, steps)
	for _, step := range steps {
		require.NoError(t, step.execute(t.Context(), directory, dev.controlAddress))
	}
}
