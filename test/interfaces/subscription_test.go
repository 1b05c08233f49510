package interfaces

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/test/harness"
)

func (n httpNode) subscribe(t testing.TB, path, lastEventID string) *bufio.Reader {
	response := n.send(t, http.MethodGet, path, nil, "Accept", "text/event-stream", "Last-Event-ID", lastEventID)
	t.Cleanup(func() { _ = response.Body.Close() })
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	return bufio.NewReader(response.Body)
}

// receiveEvents requires the next server-sent events to have the event IDs first
// to first+count-1, and returns the id field of the last.
func receiveEvents(t *testing.T, stream *bufio.Reader, first, count int) (lastEventID string) {
	t.Helper()
	for expected := first; expected < first+count; {
		line, err := stream.ReadString('\n')
		require.NoError(t, err)
		switch field, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); field {
		case "id":
			lastEventID = value
		case "data":
			var event storedEvent
			require.NoError(t, json.Unmarshal([]byte(value), &event))
			require.Equal(t, strconv.Itoa(expected), event.ID, "%.300s", value)
			expected++
		}
	}
	return lastEventID
}

func TestServerSentEventsResumeOnAnotherNode(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	first, second := httpNode(local.Node("hq-1").HTTPAddress), httpNode(local.Node("hq-2").HTTPAddress)
	for stream, path := range map[string]string{"/v1/streams/hq/a": "/v1/streams/hq/a?from=0", "/v1/streams/hq/b": "/v1/events?after=1&stream_prefix=hq/b"} {
		subscription := first.subscribe(t, path, "")
		second.post(t, stream, formatAppend(0, 3, "{\r\n\n}"))
		subscription = second.subscribe(t, path, receiveEvents(t, subscription, 0, 1))
		first.post(t, stream, formatAppend(3, 2500, "0"))
		receiveEvents(t, subscription, 1, 2502)
	}
	first.requireError(t, api.CodeInvalidArgument, http.MethodGet, "/v1/events", "", "Accept", "text/event-stream", "Last-Event-ID", "x")

	first.post(t, "/v1/streams/hq/sealed", `{"expected_version":"any","seal":true,"events":[{"id":"0","type":"T"}]}`)
	text, err := io.ReadAll(first.subscribe(t, "/v1/streams/hq/sealed", ""))
	require.NoError(t, err)
	require.Contains(t, string(text), `"seal":true`)
	require.Equal(t, http.StatusNoContent, first.call(t, http.MethodGet, "/v1/streams/hq/sealed", nil, "Accept", "text/event-stream", "Last-Event-ID", "0").status)
}

func TestClientAppendsAndSubscribesThroughKilledAndPausedLeaders(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 5}})
	store, err := client.New(client.Config{Endpoints: []string{local.WaitForLeader("hq").HTTPAddress}, RetryTimeout: harness.Timeout})
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	go func() {
		for version := api.Version(0); ctx.Err() == nil; version++ {
			event := api.NewEvent{ID: fmt.Sprint(version), Type: "T"}
			if _, err := store.Append(ctx, api.StreamAppend{Stream: "hq/a", ExpectedVersion: version - 1, Events: []api.NewEvent{event}}); err != nil {
				cancel(err)
			}
		}
	}()
	faults := []func(...string){local.Kill, local.Pause}
	expected, nextFault := api.Version(0), api.Version(20)
	for event, err := range api.SubscribeEvents(ctx, store, api.ReadEventsRequest{After: 1}) {
		require.NoError(t, err)
		require.Equal(t, []any{expected, fmt.Sprint(expected)}, []any{event.Version, event.ID})
		if expected++; expected < nextFault {
			continue
		}
		if len(faults) == 0 {
			return
		}
		faults[0](local.WaitForLeader("hq").Name)
		page, err := store.ReadStream(ctx, api.ReadStreamRequest{Stream: "hq/a", Limit: 1})
		require.NoError(t, err)
		faults, nextFault = faults[1:], page.LastVersion+20
	}
}

func TestConsumerResumesAfterAKillAndIgnoresCursorEvents(t *testing.T) {
	t.Parallel()
	local, node := startSingleNode(t)
	store := local.NewClient("hq")
	for round, signal := range []os.Signal{os.Kill, os.Interrupt, os.Interrupt} {
		consumer := harness.StartCommand(t, "replay", "--endpoint", string(node), "--follow", "--json", "--after=1", "--consumer=warehouse")
		position := node.post(t, "/v1/streams/hq/a", formatAppend(round*3, 3, "0")).Position
		// Each run has a claim and one save.
		saved, err := store.ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/consumer/warehouse", From: new(api.Version(2*round + 1)), Wait: true})
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf(`^{"cursor":%d,"event_time":"[^"]+","token":"[^"]+"}$`, position), string(saved.Events[0].Data))
		consumer.SendSignal(signal)
		result := consumer.WaitForExit()
		require.Equal(t, signal == os.Interrupt, result.ExitCode == 0, result.Stderr)
		require.Regexp(t, fmt.Sprintf(`^.*"id":"%d".*\n.*\n.*\n$`, round*3), result.Stdout)
	}
	require.Empty(t, local.RunCommand("hq", "replay", "--consumer=warehouse").Stdout)
	require.EqualValues(t, 6, node.get(t, "/v1/streams/hq/consumer/warehouse").LastVersion)
}

func TestEarlierConsumerWithTheSameNameIsStopped(t *testing.T) {
	t.Parallel()
	local, _ := startSingleNode(t)
	store := local.NewClient("hq")
	first, err := client.OpenConsumer(t.Context(), store, "shared", api.ReadEventsRequest{Wait: true})
	require.NoError(t, err)
	second, err := client.OpenConsumer(t.Context(), store, "shared", api.ReadEventsRequest{Wait: true})
	require.NoError(t, err)
	require.NoError(t, second.Close())
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	defer cancel()
	for page, pageError := range first.ReadPages(ctx) {
		for _, event := range page.Events {
			first.Acknowledge(event)
		}
		err = pageError
	}
	require.ErrorContains(t, err, "another process")
	require.ErrorContains(t, first.Close(), "another process")
}
