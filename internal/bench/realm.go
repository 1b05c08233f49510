package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

const (
	progressInterval = 5 * time.Second
	connectTimeout   = 10 * time.Second
)

// realm is a realm under measurement.
type realm struct {
	*run
	name      string
	client    *client.Client
	members   []api.Member
	endpoints []string
	// local is nil unless this run started the realm.
	local *fleet.Realm
	// scope keeps the streams of this run apart from those that a running realm already has.
	scope string
	// start is the status before this run's first append.
	start api.Status
	// startCursor is the cursor of start.Position, from which it differs in a restored realm.
	startCursor api.Cursor
}

func (r *run) openClient(config client.Config) (*client.Client, error) {
	opened, err := r.credentials.NewClient(config)
	if err == nil {
		r.addCleanup(func() { _ = opened.Close() })
	}
	return opened, err
}

// connectRealm waits up to timeout for a node at endpoints to be ready.
func (r *run) connectRealm(endpoints []string, timeout time.Duration) (connected *realm, err error) {
	connected = &realm{run: r, endpoints: endpoints, scope: "bench-" + strings.ToLower(rand.Text()[:8]) + "/"}
	if connected.client, err = r.openClient(client.Config{Endpoints: endpoints}); err != nil {
		return nil, err
	}
	if connected.start, err = connected.waitForReadyStatus(timeout); err != nil {
		return nil, fmt.Errorf("no node at %v is ready: %w", endpoints, err)
	}
	connected.name, connected.members = connected.start.Realm, connected.start.Members
	page, err := connected.client.ReadEvents(r.ctx, api.ReadEventsRequest{
		Realm: connected.name, After: api.Cursor(max(connected.start.Position, 1) - 1), Limit: 1, History: api.CurrentHistory,
	})
	connected.startCursor = page.Cursor
	return connected, err
}

func (r *run) connectLocalRealm(local *fleet.Realm) (*realm, error) {
	connected, err := r.connectRealm(local.Endpoints(), startTimeout)
	if err == nil {
		connected.local, connected.scope = local, ""
	}
	return connected, err
}

func (r *realm) applySyncDelay() error { return r.setAllSyncDelays(time.Duration(r.SyncDelay)) }

// setAllSyncDelays sends its requests concurrently, because each can take hundreds of milliseconds
// in a saturated load generator, and a leader whose disk is slow before the others transfers its role.
func (r *realm) setAllSyncDelays(delay time.Duration) error {
	var requests errgroup.Group
	for _, node := range r.listLocalNodes() {
		requests.Go(func() error { return r.setSyncDelay(node, delay) })
	}
	return requests.Wait()
}

func (r *realm) setSyncDelay(node *fleet.Node, delay time.Duration) error {
	return node.SetDisk(r.ctx, fleet.DiskSettings{SyncDelayMilliseconds: divide(delay, time.Millisecond)})
}

func (r *realm) listLocalNodes() []*fleet.Node {
	if r.local == nil {
		return nil
	}
	return r.local.Nodes
}

func (r *realm) listURLsLeaderFirst() (urls []string) {
	for _, member := range r.listMembersFrom(0) {
		urls = append(urls, r.credentials.FormatBaseURL(member.HTTPAddress))
	}
	return urls
}

// openNodeClient returns a client that uses only the node at address.
func (r *run) openNodeClient(address string) (*client.Client, error) {
	return r.openClient(client.Config{Endpoints: []string{address}, DisableDiscovery: true})
}

// connectRunningNodes returns a client for each node that answers. Without a majority it ends the run.
func (r *realm) connectRunningNodes() (clients []*client.Client) {
	for _, member := range r.members {
		nodeClient, err := r.openNodeClient(member.GRPCAddress)
		if err != nil {
			r.abort(err)
		} else if nodeClient.Connect(r.ctx) == nil {
			clients = append(clients, nodeClient)
		}
	}
	if 2*len(clients) <= len(r.members) {
		r.abort(fmt.Errorf("only %d of the %d nodes of realm %s answer", len(clients), len(r.members), r.name))
	}
	return clients
}

func (r *realm) waitForReadyStatus(timeout time.Duration) (status api.Status, err error) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	err = fleet.Poll(ctx, func() (err error) {
		status, err = r.client.Status(ctx)
		return cmp.Or(err, fleet.CheckReady(status))
	})
	return status, err
}

// fetchTerm waits for a leader and returns its term. A failure ends the run.
func (r *realm) fetchTerm() uint64 {
	status, err := r.waitForReadyStatus(startTimeout)
	if err != nil {
		r.abort(err)
	}
	return status.Term
}

// fetchEnd returns the last position of origin that the realm can read.
func (r *realm) fetchEnd(ctx context.Context, origin string) (api.Position, error) {
	page, err := r.client.ReadEvents(ctx, api.ReadEventsRequest{Realm: origin, Backward: true, Limit: 1})
	if err != nil || len(page.Events) == 0 {
		return 0, err
	}
	return page.Events[0].Position, nil
}

// waitForEvent blocks until the realm has served the event of origin at position.
func (r *realm) waitForEvent(origin string, position api.Position) error {
	_, err := r.waitForEventAndPrimary(origin, position)
	return err
}

// waitForEventAndPrimary is waitForEvent that also returns api.MirrorStatus.Primary.
func (r *realm) waitForEventAndPrimary(origin string, position api.Position) (primary string, _ error) {
	request := api.ReadEventsRequest{Realm: origin, After: api.Cursor(position - 1), Limit: 1, History: api.CurrentHistory, Wait: true}
	for page, err := range api.ReplayPages(r.ctx, r.client, request) {
		if page.Mirror != nil {
			primary = page.Mirror.Primary
		}
		if err != nil || len(page.Events) > 0 {
			return primary, err
		}
	}
	return "", r.ctx.Err()
}

// fillHistory appends history through writer and returns the events per second.
func (r *realm) fillHistory(writer *load.Writer, history load.History) (float64, error) {
	if history.EventCount == 0 {
		return 0, nil
	}
	defer r.startPeriodicTask(progressInterval, func(context.Context) {
		r.ReportProgress("%s: appended %d of %d events", r.name, writer.Ledger.CountEvents(""), history.EventCount)
	})()
	start := time.Now()
	if err := writer.Fill(r.ctx, history); err != nil {
		return 0, fmt.Errorf("fill %s: %w", r.name, err)
	}
	rate := divide(history.EventCount, time.Since(start).Seconds())
	r.ReportProgress("%s: appended %d events at %.0f/s", r.name, history.EventCount, rate)
	return rate, nil
}

// newReplayRequest returns the replay of everything that the realm has stored since the run connected.
func (r *realm) newReplayRequest() api.ReadEventsRequest {
	return api.ReadEventsRequest{Realm: r.name, After: r.startCursor, Limit: api.MaxPageEvents}
}
