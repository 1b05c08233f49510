package shipping

import (
	"context"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

const (
	// reconnectTimeout is how long a running realm may take to replace a link whose node has stopped.
	reconnectTimeout = 4 * time.Second
	// viewTimeout lets the nodes agree that a member is unreachable.
	viewTimeout = 2 * plan.ReportTimeout
)

// CheckDisconnected returns nil only if no node has a link to the realm of request, nor gets one within reconnectTimeout,
// for which a dry run does not wait. A missing report proves nothing.
func (s *Shipper) CheckDisconnected(ctx context.Context, request api.FenceRequest) error {
	realm, observationTime := request.Realm, reconnectTimeout
	if request.DryRun {
		observationTime = 0
	}
	if err := s.store.Consensus().ReadBarrier(ctx); err != nil {
		return err
	}
	if _, isMirrored := s.store.Origin(realm); !isMirrored {
		return nil
	}
	if s.IsPrimaryLinked() && realm != s.policy.Failover.Primary {
		return api.Errorf(api.CodeFailedPrecondition, "this standby mirrors realm %q through realm %q, which is linked and may be connected to it; "+
			"pass an address of that realm to --from-mirror", realm, s.policy.Failover.Primary)
	}
	isConnected := func() bool {
		_, found := s.view.Load().FindConnectedLink(realm)
		return found
	}
	waitUntil := func(timeout time.Duration, condition func() bool) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return s.viewChanged.WaitUntil(ctx, condition) == nil
	}
	if waitUntil(observationTime, isConnected) || waitUntil(viewTimeout, s.knowsAllLinks) && isConnected() {
		return api.Errorf(api.CodeFailedPrecondition,
			"realm %q is connected, so it is still running; a fence would refuse all its further events. Stop its nodes first", realm)
	}
	if ctx.Err() != nil || !s.knowsAllLinks() {
		return api.Errorf(api.CodeUnavailable, "node %s does not hear from every running member, so realm %q may be connected; repeat the request on another node", s.config.Node, realm)
	}
	return nil
}

func (s *Shipper) knowsAllLinks() bool {
	view, status := s.view.Load(), s.store.Consensus().Status()
	quorum := plan.NewQuorum(status.Members, status.Epochs, nil)
	return view.SeesMajority(quorum) && view.LacksOnlyUnreachable()
}
