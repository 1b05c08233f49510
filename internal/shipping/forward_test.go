package shipping

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

func TestStalledOwnersDoNotBlockForwardingToOthers(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq", Relays: []Relay{{Realms: []string{"*"}, Append: []string{"*"}}}}, nil)
	healthy := startRealm(t, Config{Realm: "healthy", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	hq.waitForMirror(healthy)
	healthy.waitForMirror(hq)

	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	// The first realm stalls appends of a client at headquarters, and the second those that headquarters relays.
	for index, sender := range []*testRealm{hq, healthy} {
		var settledCount atomic.Int64
		stalled := startRealm(t, Config{Realm: fmt.Sprint("stalled-", index), Uplinks: []Uplink{hq.makeUplink()}, AuthorizeForwarded: func(realm string, _ []api.StreamAppend) error {
			if realm == sender.config.Realm {
				settledCount.Add(1)
			}
			<-t.Context().Done()
			return t.Context().Err()
		}}, nil)
		hq.waitForMirror(stalled)
		stalled.waitForMirror(hq)
		const appendCount = budget.MaxForwardBytes / minForwardBytes
		for range appendCount {
			senders.Go(func() {
				_, _ = sender.Forward(t.Context(), makeAppend(stalled.config.Realm+"/inbox", 1, 1))
				settledCount.Add(1)
			})
		}
		waitUntil(t, func() bool { return settledCount.Load() >= appendCount })

		_, err := hq.forwardWithRetries(makeAppend("healthy/inbox", 8, api.MaxEventBytes-1000))
		require.NoError(t, err)
		_, err = healthy.forwardWithRetries(makeAppend("hq/inbox", 1, 1))
		require.NoError(t, err)
	}
}

func TestForwardingBeyondItsMemoryLimitIsRefused(t *testing.T) {
	t.Parallel()
	var admittedCount, refusedCount atomic.Int64
	hq := startRealm(t, Config{Realm: "hq", AuthorizeForwarded: func(string, []api.StreamAppend) error {
		admittedCount.Add(1)
		<-t.Context().Done()
		return t.Context().Err()
	}}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	site.waitForMirror(hq)

	const appendCount = budget.MaxForwardBytes/api.MaxEventBytes + 1
	var senders sync.WaitGroup
	t.Cleanup(senders.Wait)
	appends := makeAppend("hq/inbox", 1, api.MaxEventBytes)
	for range appendCount {
		senders.Go(func() {
			if _, err := site.forwardWithRetries(appends); api.CodeOf(err) == api.CodeOverloaded {
				refusedCount.Add(1)
			}
		})
	}
	waitUntil(t, func() bool { return admittedCount.Load()+refusedCount.Load() >= appendCount })
	require.Positive(t, admittedCount.Load())
	require.LessOrEqual(t, admittedCount.Load()*api.MaxEventBytes, int64(budget.MaxForwardBytes/2), "one owner may use half of the budget")
}

func TestAppendTakesTheLinkThatHasReplacedTheOneInItsView(t *testing.T) {
	t.Parallel()
	hq := startRealm(t, Config{Realm: "hq"}, nil)
	site := startRealm(t, Config{Realm: "site", Uplinks: []Uplink{hq.makeUplink()}}, nil)
	site.waitForMirror(hq)
	earlier := *site.view.Load().Local
	earlier.Links = []*plan.LinkReport{{LinkID: plan.LinkID{Realm: "hq", Dialed: true, Serial: 1}, Open: true}}
	request := plan.ForwardRequest{Appends: makeAppend("hq/inbox", 1, 1)}
	// The current link can fail too. Each attempt starts from the earlier view.
	waitUntil(t, func() bool {
		return site.forwarder.routeRequest(t.Context(), plan.NewView(&earlier, nil), request).Error == nil
	})
}
