package compat_test

import (
	"strings"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"
)

func TestProjectionsLinkEventsWithStableRevisions(t *testing.T) {
	local, c := startSingleNode(t)
	require.NoError(t, c.trySetMetadata("order-1", "{}"))
	requireCode(t, kurrentdb.ErrorCodeResourceNotFound, extractError(c.readStream("$ce-order")), extractError(c.readStream("$et-RealmCreated")))
	c.appendEvents("order-1", newEvents("A B")...)
	c.appendEvents("orders-1", newEvents("B")...)
	c.appendEvents("order-2-x", newEvents("C")...)
	links, err := c.readStream("$ce-order")
	require.NoError(t, err)
	require.Len(t, links, 3)
	require.Equal(t, []string{"$ce-order", "$>", "1@order-1"}, []string{links[1].StreamID, links[1].EventType, string(links[1].Data)})

	local.Kill("hq-1")
	local.Restart("hq-1")
	local.WaitForReady("hq-1")
	c = connectClient(t, local, "hq", "")
	second := kurrentdb.Revision(links[1].EventNumber)
	read, err := c.ReadStream(c.ctx, "$ce-order", kurrentdb.ReadStreamOptions{From: second, ResolveLinkTos: true}, 1)
	require.NoError(t, err)
	resolved, err := read.Recv()
	require.NoError(t, err)
	targets, err := c.readStream("order-1")
	require.NoError(t, err)
	require.Equal(t, links[1], resolved.Link)
	require.Equal(t, targets[1], resolved.Event)
	for _, test := range []struct {
		from                              kurrentdb.StreamPosition
		expectedForward, expectedBackward string
	}{
		{kurrentdb.Start{}, "A B C", ""},
		{second, "B C", "B A"},
		{kurrentdb.Revision(links[2].EventNumber + 1), "", "C B A"},
		{kurrentdb.End{}, "", "C B A"},
	} {
		require.Equal(t, test.expectedForward, c.readTypes("$ce-order", test.from, kurrentdb.Forwards))
		require.Equal(t, test.expectedBackward, c.readTypes("$ce-order", test.from, kurrentdb.Backwards))
	}
	var subscriptions []*kurrentdb.Subscription
	for _, test := range []struct {
		stream   string
		from     kurrentdb.StreamPosition
		expected string
	}{{"$ce-order", kurrentdb.Start{}, "A B C |"}, {"$ce-order", second, "C |"}, {"$ce-order", kurrentdb.End{}, "|"}, {"$et-B", kurrentdb.Start{}, "B B |"}} {
		subscription, err := c.SubscribeToStream(c.ctx, test.stream, kurrentdb.SubscribeToStreamOptions{From: test.from, ResolveLinkTos: true})
		require.NoError(t, err)
		requireMessages(t, subscription, test.expected)
		subscriptions = append(subscriptions, subscription)
	}
	c.appendEvents("user-1", newEvents("Unrelated")...)
	c.appendEvents("order-3", newEvents("B")...)
	for _, subscription := range subscriptions {
		requireMessages(t, subscription, "B")
	}
}

func TestLookaheadFiltersExcludeSystemEventsWithinATimeLimit(t *testing.T) {
	_, c := startSingleNode(t)
	c.appendEvents("build/log/hq.a", newEvents("LogChunk")...)
	require.NoError(t, c.trySetMetadata("s", "{}"))
	longType := strings.Repeat("a", 200) + "!"
	c.appendEvents("s", newEvents("Result Results "+longType)...)
	subscribeWithPattern := func(pattern string) *kurrentdb.Subscription {
		filter := &kurrentdb.SubscriptionFilter{Type: kurrentdb.EventFilterType, Regex: pattern}
		subscription, err := c.SubscribeToAll(c.ctx, kurrentdb.SubscribeToAllOptions{From: kurrentdb.Start{}, Filter: filter})
		require.NoError(t, err)
		return subscription
	}
	requireMessages(t, subscribeWithPattern(`^(?!(\$.+$|PersistentConfig\d+$|Result$))`), "Results "+longType+" |")
	requireMessages(t, subscribeWithPattern(`^(?=\$)`), "$RealmCreated $LogChunk $metadata |")
	dropped := subscribeWithPattern(`^(?=a)(a|aa)+$`).Recv().SubscriptionDropped
	require.NotNil(t, dropped)
	require.ErrorContains(t, dropped.Error, "backtracks too much")
}
