package checker

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
)

func TestEveryCheckOfConsumerGroupsFailsOnABadHistory(t *testing.T) {
	for name, test := range map[string]struct {
		expected []Promise
		// change gets a delivery of the first event and a later one of the others.
		change func(first, second *Delivery)
	}{
		"a correct history":            {nil, func(_, _ *Delivery) {}},
		"an event is not acknowledged": {[]Promise{PromiseGroupDelivery}, func(_, second *Delivery) { second.IsAbandoned = true }},
		"an event is changed":          {[]Promise{PromiseGroupDelivery}, func(first, _ *Delivery) { first.Spans[0].Checksum++ }},
		"an event does not wait":       {[]Promise{PromiseGroupOrder}, func(first, second *Delivery) { first.Ended, first.LeaseEnd = second.Ended, 0 }},
		"two members have a stream": {[]Promise{PromiseGroupOwner}, func(first, second *Delivery) {
			first.Ended, second.Spans = second.Ended, append(first.Spans, second.Spans...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTestHistory()
			events := slices.DeleteFunc(slices.Clone(h.events), func(event api.Event) bool { return event.Stream != streamA && event.Stream != streamB })
			h.manifest.ConsumerGroups, h.manifest.GroupEnds = []ConsumerGroup{{hq, "stock"}}, map[string]api.Position{site: api.Position(len(h.events))}
			h.deliveries = []Delivery{
				{Group: "stock", Member: "a", Received: 1, Ended: 2, LeaseEnd: 9, Spans: AppendSpans(nil, events[0])},
				{Group: "stock", Member: "b", Received: 3, Ended: 4, LeaseEnd: 9, Spans: AppendSpans(nil, events[1:]...)},
			}
			test.change(&h.deliveries[0], &h.deliveries[1])
			require.Equal(t, test.expected, slices.Collect(maps.Keys(h.checkHistory(t).Violations)))
		})
	}
}
