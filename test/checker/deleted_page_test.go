package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestOnlyABackwardPageWithEventsMayEndBeforeADeletedEvent(t *testing.T) {
	page, spans := []api.Position{30, 20, 10}, make([]Span, 2)
	mayBeDeleted := func(position api.Position) bool { return position < 15 }
	require.Equal(t, page[:2], trimDeleted(page, &Read{Backward: true, Spans: spans}, mayBeDeleted))
	require.Equal(t, page, trimDeleted(page, &Read{Backward: true, Spans: spans[:1]}, mayBeDeleted))
	require.Equal(t, page, trimDeleted(page, &Read{Backward: true}, mayBeDeleted))
	require.Equal(t, page, trimDeleted(page, &Read{Spans: spans}, mayBeDeleted))
}

func TestDeletedEventsMayBeUnreachableOnlyAtASiteNearAFault(t *testing.T) {
	uplink, duringRead := []Link{{site, hq}}, []Fault{{End: time.Hour}}
	for name, test := range map[string]struct {
		links   []Link
		faults  []Fault
		isValid bool
	}{
		"site during a fault":     {links: uplink, faults: duringRead, isValid: true},
		"unknown topology":        {isValid: true},
		"realm with the archive":  {links: []Link{{hq, site}}, faults: duringRead},
		"site without a fault":    {links: uplink},
		"site before a fault":     {links: uplink, faults: []Fault{{Start: time.Hour, End: time.Hour}}},
		"site long after a fault": {links: uplink, faults: []Fault{{Start: -time.Hour, End: -time.Hour}}},
	} {
		for answer, changeAnswer := range map[string]func(*Operation){
			"refusal":    func(read *Operation) { read.Error = &api.Error{Code: api.CodeEventsDeleted} },
			"short page": func(read *Operation) { read.Read.Spans = read.Read.Spans[:1] },
		} {
			h := newTestHistory()
			h.manifest.HasRetention, h.manifest.Links, h.manifest.Faults = true, test.links, test.faults
			h.storeEvent("site/$checkpoint/pages", api.NewEvent{ID: "page"}).EndsAppend = true
			read, events := h.addRead(site, streamA, 2), h.listStream(streamA)
			read.Read.Backward, read.Read.From, read.Read.Spans = true, 1, AppendSpans(nil, events[1], events[0])
			changeAnswer(read)
			violations := h.checkHistory(t).Violations
			require.Equal(t, test.isValid, len(violations) == 0, "%s, %s: %v", name, answer, violations)
		}
	}
}
