package kafka

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/harness"
)

const pollInterval = 20 * time.Millisecond

func (f fixture) runProgram(command *exec.Cmd) string {
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(f.t, err, "%s%s", output, &stderr)
	return string(output)
}

func (f fixture) newKcatCommand(arguments ...string) *exec.Cmd {
	if _, err := exec.LookPath("kcat"); err != nil {
		f.t.Skip("requires kcat")
	}
	return exec.CommandContext(f.newContext(), "kcat", append([]string{"-b", strings.Join(f.listBrokers(), ","), "-X", "check.crcs=true"}, arguments...)...)
}

func (f fixture) runKcat(arguments ...string) string {
	return f.runProgram(f.newKcatCommand(append([]string{"-q"}, arguments...)...))
}

func TestClientsOfLibrdkafka(t *testing.T) {
	local := startFleet(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}})
	ids := local.appendEvents("site-01/orders/a", "order", 6)
	local.appendEvents("site-01/other", "other", 3)
	local.WaitForMirror("hq", "site-01")
	quotedIDs := `"` + strings.Join(ids, "\"\n\"") + "\"\n"

	t.Run("kcat reads every field", func(t *testing.T) {
		f := local.withTest(t)
		var expected strings.Builder
		events := f.replayOrigin("site-01")
		for _, event := range events {
			fmt.Fprintf(&expected, "%d %d %s %s id=%s,type=%s,version=%d\n", event.Position-1, event.Time.UnixMilli(), event.Stream, event.Data, event.ID, event.Type, event.Version)
		}
		require.Equal(t, expected.String(), f.runKcat("-C", "-t", allTopic, "-p", "1", "-c", strconv.Itoa(len(events)), "-f", "%o %T %k %s %h\n"))
	})
	t.Run("kcat reaches the end of a filter whose last events do not match", func(t *testing.T) {
		require.Equal(t, quotedIDs, local.withTest(t).runKcat("-C", "-t", orderTopic, "-e"))
	})
	t.Run("kcat continues in its group", func(t *testing.T) {
		f := local.withTest(t)
		arguments := []string{"-G", "kcat", "-X", "auto.offset.reset=earliest", "-e", orderTopic}
		require.Equal(t, quotedIDs, f.runKcat(arguments...))
		require.Empty(t, f.runKcat(arguments...))
	})
	t.Run("kcat cannot produce", func(t *testing.T) {
		command := local.withTest(t).newKcatCommand("-P", "-t", allTopic)
		command.Stdin = strings.NewReader("{}\n")
		output, err := command.CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "Policy violation")
	})
	t.Run("confluent-kafka continues in its group", func(t *testing.T) {
		python := os.Getenv("REALMLOG_TEST_KAFKA_PYTHON")
		if python == "" {
			t.Skip("requires REALMLOG_TEST_KAFKA_PYTHON")
		}
		f := local.withTest(t)
		for _, expected := range [][]string{ids[:3], ids[3:]} {
			command := exec.CommandContext(f.newContext(), python, "consume_group.py", strings.Join(f.listBrokers(), ","), "python", orderTopic, "3")
			require.Equal(t, expected, strings.Fields(f.runProgram(command)))
		}
	})
}
