package compat_test

import (
	"strings"
	"testing"

	"github.com/kurrent-io/KurrentDB-Client-Go/kurrentdb"
	"github.com/stretchr/testify/require"
)

func TestSubscriptionsExcludeTheirStartAndBecomeLive(t *testing.T) {
	_, c := startSingleNode(t)
	var subscriptions []*kurrentdb.Subscription
	addSubscription := func(subscription *kurrentdb.Subscription, err error) *kurrentdb.Subscription {
		require.NoError(t, err)
		subscriptions = append(subscriptions, subscription)
		return subscription
	}
	requireMessages(t, addSubscription(c.SubscribeToStream(c.ctx, "s", kurrentdb.SubscribeToStreamOptions{From: kurrentdb.End{}})), "|")
	first := c.appendEvents("s", newEvents("A")...)
	c.appendEvents("s", newEvents("B")...)
	requireMessages(t, subscriptions[0], "A B")
	for expected, from := range map[string]kurrentdb.StreamPosition{"A B |": kurrentdb.Start{}, "B |": kurrentdb.Revision(0), "|": kurrentdb.End{}} {
		requireMessages(t, addSubscription(c.SubscribeToStream(c.ctx, "s", kurrentdb.SubscribeToStreamOptions{From: from})), expected)
	}
	for expected, from := range map[string]kurrentdb.AllPosition{"$RealmCreated A B |": kurrentdb.Start{}, "B |": first, "|": kurrentdb.End{}} {
		requireMessages(t, addSubscription(c.SubscribeToAll(c.ctx, kurrentdb.SubscribeToAllOptions{From: from})), expected)
	}
	c.appendEvents("s", newEvents("C D")...)
	for _, subscription := range subscriptions {
		requireMessages(t, subscription, "C D")
	}
}

func TestFiltersSelectEventsAndReportCheckpoints(t *testing.T) {
	_, c := startSingleNode(t)
	c.appendEvents("order-1", newEvents("Created Paid")...)
	c.appendEvents("offer-1", newEvents("Printed")...)
	c.appendEvents("user-1", newEvents("Joined")...)
	subscribeWithFilter := func(filter *kurrentdb.SubscriptionFilter) (*kurrentdb.Subscription, error) {
		return c.SubscribeToAll(c.ctx, kurrentdb.SubscribeToAllOptions{From: kurrentdb.Start{}, Filter: filter})
	}
	var subscriptions []*kurrentdb.Subscription
	for expected, filter := range map[string]*kurrentdb.SubscriptionFilter{
		"Created Paid Printed |":        {Type: kurrentdb.StreamFilterType, Prefixes: []string{"order-", "offer-"}},
		"Printed |":                     {Type: kurrentdb.StreamFilterType, Prefixes: []string{"@hq/offer"}},
		"Joined |":                      {Type: kurrentdb.StreamFilterType, Regex: `^user-\d$`},
		"Paid Printed |":                {Type: kurrentdb.EventFilterType, Prefixes: []string{"P"}},
		"Created Paid Printed Joined |": kurrentdb.ExcludeSystemEventsFilter(),
	} {
		subscription, err := subscribeWithFilter(filter)
		require.NoError(t, err)
		requireMessages(t, subscription, expected)
		subscriptions = append(subscriptions, subscription)
	}
	end := c.appendEvents("unrelated", newEvents(strings.Repeat("$Unrelated ", 40))...)
	for _, subscription := range subscriptions {
		require.Equal(t, &end, subscription.Recv().CheckPointReached)
	}
	// The log then has 65 events, which completes the second interval of 32.
	end = c.appendEvents("unrelated", newEvents(strings.Repeat("$Unrelated ", 20))...)
	require.Equal(t, &end, subscriptions[0].Recv().CheckPointReached)
	require.ErrorContains(t, extractError(subscribeWithFilter(&kurrentdb.SubscriptionFilter{Regex: "(?!x"})), "not a regular expression")
}
