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
	// statusTimeout bounds the delay of a run, and maxStatusAge the age of the status with which it starts.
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

// nodeStatus describes a node that was serving at readAt.
type nodeStatus struct {
	// httpEndpoint is the REALMLOG_HTTP_ENDPOINT of jobs, and deletedEnd the result of findDeletedEnd.
	httpEndpoint string
	deletedEnd   api.Position
	readAt       time.Time
}

// refreshStatus returns a recent status, or during an outage the last known one.
func (w *worker) refreshStatus(ctx context.Context) *nodeStatus {
	if time.Since(w.status.Load().readAt) > maxStatusAge {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		if status, err := api.ReadStatus(ctx, w.Store, api.StatusRequest{Brief: true}); err == nil {
			w.setStatus(status)
		}
	}
	return w.status.Load()
}

// setStatus selects the node that has answered with status.
func (w *worker) setStatus(status api.Status) {
	node := &nodeStatus{httpEndpoint: w.HTTPEndpoint, deletedEnd: findDeletedEnd(status), readAt: time.Now()}
	index := slices.IndexFunc(status.Members, func(member api.Member) bool { return member.Name == status.Node && member.HTTPAddress != "" })
	if index >= 0 && node.httpEndpoint == "" {
		node.httpEndpoint = cmp.Or(w.HTTPScheme, "http") + "://" + status.Members[index].HTTPAddress
	}
	w.status.Store(node)
}
