package runhistory

import (
	"fmt"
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
