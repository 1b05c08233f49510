package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

// checkExports checks a history in which the site exports streamA and streamB, but not its last event.
func checkExports(t *testing.T, change func(h *testHistory)) *Report {
	h := newTestHistory()
	h.addAppend(newPart(hiddenStream, api.NoStream, "c0"))
	h.manifest.Exports = map[string][]string{site: {streamA, streamB}}
	h.alterOrder = func(events []api.Event) []api.Event { return append(events[:4], events[5:]...) }
	change(h)
	return h.checkHistory(t)
}

const hiddenStream = "site/scope/1/c"

func TestFilteredCopyPasses(t *testing.T) {
	require.NoError(t, checkExports(t, func(h *testHistory) {
		h.addRead(hq, hiddenStream, 0).Error = &api.Error{Code: api.CodePermissionDenied}
		h.addReplay(hq, Replay{Origin: site, Cursor: 5, End: true}, 1, 2, 3, 4)
	}).Err())
}

func TestEveryCheckOfExportsFailsOnABadHistory(t *testing.T) {
	for name, test := range map[string]struct {
		expected Promise
		change   func(h *testHistory)
	}{
		"a hidden stream is read":              {PromiseExports, func(h *testHistory) { h.addRead(hq, hiddenStream, 1).Read.Stale = true }},
		"a hidden stream is said not to exist": {PromiseExports, func(h *testHistory) { h.addRead(hq, hiddenStream, 0) }},
		"a hidden event is replayed":           {PromiseRemotePrefix, func(h *testHistory) { h.addReplay(hq, Replay{Origin: site}, 1, 2, 3, 4, 5) }},
		"a hidden event is merged":             {PromiseMergedOrder, func(h *testHistory) { h.alterOrder = h.alterFinalReplay }},
		"an exported event is not delivered": {PromiseDelivery, func(h *testHistory) {
			h.alterOrder = func(events []api.Event) []api.Event { return append(events[:3], events[5:]...) }
		}},
	} {
		require.Contains(t, checkExports(t, test.change).Violations, test.expected, name)
	}
}
