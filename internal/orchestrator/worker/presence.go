package worker

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
)

const (
	// initialRenewalInterval applies until a node has answered. One of format version 1 never does.
	initialRenewalInterval = time.Second
	// statusTimeout bounds the delay of a run, and maxStatusAge the age of the status from which its HTTP endpoint is taken.
	statusTimeout = time.Second
	maxStatusAge  = time.Second
)

// renewRegistration tells the realm that this process is running, until ctx is done.
func (w *worker) renewRegistration(ctx context.Context) {
	for interval := initialRenewalInterval; ctx.Err() == nil; {
		callContext, cancel := context.WithTimeout(ctx, interval)
		renewal, err := w.Builds.RenewWorker(callContext, api.RenewWorkerRequest{Name: *w.currentName.Load()})
		cancel()
		if err == nil {
			interval = time.Duration(renewal.Interval)
		}
		_ = notify.Sleep(ctx, interval)
	}
}

// httpEndpoint is the URL of a node that was serving at readAt.
type httpEndpoint struct {
	url    string
	readAt time.Time
}

// findHTTPEndpoint returns the REALMLOG_HTTP_ENDPOINT of a job. During an outage that is the last known one.
func (w *worker) findHTTPEndpoint(ctx context.Context) string {
	if time.Since(w.httpEndpoint.Load().readAt) > maxStatusAge {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		if status, err := w.Store.Status(ctx); err == nil {
			w.setHTTPEndpoint(status)
			w.outputCache.setFirstLocalPosition(status)
		}
	}
	return w.httpEndpoint.Load().url
}

// setHTTPEndpoint selects the node that has answered with status.
func (w *worker) setHTTPEndpoint(status api.Status) {
	endpoint := &httpEndpoint{url: w.HTTPEndpoint, readAt: time.Now()}
	index := slices.IndexFunc(status.Members, func(member api.Member) bool { return member.Name == status.Node && member.HTTPAddress != "" })
	if index >= 0 && endpoint.url == "" {
		endpoint.url = cmp.Or(w.HTTPScheme, "http") + "://" + status.Members[index].HTTPAddress
	}
	w.httpEndpoint.Store(endpoint)
}
