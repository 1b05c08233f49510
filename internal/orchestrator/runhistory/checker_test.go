package runhistory

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func newRunEvent(eventType string, seals bool) api.Event {
	return api.Event{Stream: "hq/build/run/first", NewEvent: api.NewEvent{Type: eventType, Data: []byte("{}"), Seal: seals}}
}

func newScheduledEvent(runID, partition, wantID, inputs string) api.Event {
	data := fmt.Appendf(nil, `{"partition": %q, "want_ids": [%q], "inputs": [%s]}`, partition, wantID, inputs)
	return api.Event{Stream: "hq/build/run/" + runID, NewEvent: api.NewEvent{Type: "RunScheduled", Data: data}}
}

func TestCheckerAcceptsTheRebuildOfAStaleInstanceAndItsLiveConsumer(t *testing.T) {
	newEvent := func(stream, eventType, data string) api.Event {
		return api.Event{Stream: "hq/build/" + stream, NewEvent: api.NewEvent{Type: eventType, Data: []byte(data), Seal: eventType == "RunSucceeded"}}
	}
	finishRun := func(id string) []api.Event {
		return []api.Event{newEvent("run/"+id, "RunStarted", "{}"), newEvent("run/"+id, "RunSucceeded", "{}")}
	}
	c := NewChecker("hq")
	for index, event := range slices.Concat(
		[]api.Event{newScheduledEvent("a1", "hq/a", "want-1", "")}, finishRun("a1"),
		[]api.Event{
			newScheduledEvent("b1", "hq/b", "want-2", `{"partition": "hq/a", "run_id": "a1"}`),
			newEvent("stale/a", "PartitionStale", `{"run_id": "a1"}`),
			newScheduledEvent("a2", "hq/a", "want-3", ""),
		},
		finishRun("a2"), finishRun("b1"),
		[]api.Event{newScheduledEvent("b2", "hq/b", "want-4", `{"partition": "hq/a", "run_id": "a2"}`)},
	) {
		event.Position = api.Position(index + 1)
		_, err := c.CheckEvent(event)
		require.NoError(t, err, event.Stream)
	}
	_, err := c.CheckEvent(newScheduledEvent("a3", "hq/a", "want-5", ""))
	require.ErrorContains(t, err, "is already built")
}

func TestCheckerRefusesTheEventThatViolatesAPromise(t *testing.T) {
	scheduled, started := newScheduledEvent("first", "hq/a", "want-1", ""), newRunEvent("RunStarted", false)
	succeeded, canceled := newRunEvent("RunSucceeded", true), newRunEvent("RunCanceled", true)
	for expected, events := range map[string][]api.Event{
		"want-1 has two live runs": {scheduled, newScheduledEvent("second", "hq/b", "want-1", "")},
		"hq/a has two live runs":   {scheduled, newScheduledEvent("second", "hq/a", "want-2", "")},
		"is already built":         {scheduled, started, succeeded, newScheduledEvent("second", "hq/a", "want-2", "")},
		"is not live":              {scheduled, started, canceled, succeeded},
		"has already started":      {scheduled, started, started},
		"has not started":          {scheduled, succeeded},
		"does not seal":            {scheduled, newRunEvent("RunFailed", false)},
		"input hq/b is tainted":    {newScheduledEvent("first", "hq/a", "want-1", `{"partition": "hq/b", "run_id": "old"}`), started, succeeded},
	} {
		c := NewChecker("hq")
		var err error
		for index, event := range events {
			require.NoError(t, err, expected)
			event.Position = api.Position(index + 1)
			_, err = c.CheckEvent(event)
		}
		require.ErrorContains(t, err, expected)
	}
}
