package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestOnlyItsSubscriberReadsASelectionWithoutTheArray(t *testing.T) {
	stored := api.Event{Stream: "hq/$exports/site-01/id", Position: 1, NewEvent: api.NewEvent{Data: []byte(`[{"streams":[]}]`)}}
	sent := stored
	sent.Data = []byte(`{"streams":[]}`)
	check := originCheck{origin: "hq", log: newIndexedLog(&realmLog{})}
	check.historyCheck = &historyCheck{}
	check.addLogEvent(new(SummarizeLogEvent(&stored)))
	require.NotEqual(t, AppendSpans(nil, stored), AppendSpans(nil, sent))
	for realm, expected := range map[string]api.Event{"hq": stored, "standby": stored, "site-01": sent} {
		require.Equal(t, AppendSpans(nil, expected), check.log.appendExpected(nil, &Operation{Realm: realm}, 1, 0), realm)
	}
}
