package consensus

import (
	"context"
	"net"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/consensus/wire"
	"github.com/kolvana/realmlog/internal/event"
)

const (
	// transferTimeout bounds TransferLeadership.
	transferTimeout = 3 * time.Second
	// firstElectionTimeout is how long Bootstrap waits for the new realm to serve.
	firstElectionTimeout = 5 * time.Second
	maxMemberFieldBytes  = 255
)

// Propose submits commands on any node, without blocking. Each proposal ends
// within a bounded time, and Fail may be called before Propose returns.
func (n *Node) Propose(proposals ...Proposal) {
	n.lockForRequest(n.lockCore)
	if n.core.Propose(proposals...) {
		n.flushAndUnlock()
	} else {
		n.mutex.Unlock()
	}
}

// CheckAdmission returns api.CodeOverloaded if Propose would now, at event.PriorityNormal.
// It lets a server refuse a request before decoding it.
func (n *Node) CheckAdmission() error {
	n.lockForRequest(n.mutex.Lock)
	defer n.mutex.Unlock()
	if refusal := n.core.CheckAdmission(event.PriorityNormal); refusal != nil {
		return new(*refusal)
	}
	return nil
}

// ReadBarrier returns nil once this node has applied every entry that was committed before the call.
func (n *Node) ReadBarrier(ctx context.Context) error {
	return n.awaitFuture(ctx, api.CodeUnavailable, n.core.ReadBarrier)
}

// Bootstrap bootstraps the realm, whose configured members must all be reachable and
// empty. The parameter manifest is nil, or a snapshot that every member installs
// as its initial state. A bootstrapped realm is api.CodeFailedPrecondition.
func (n *Node) Bootstrap(ctx context.Context, manifest []byte) error {
	if err := n.awaitFuture(ctx, api.CodeOutcomeUnknown, func() *core.Future { return n.core.Bootstrap(manifest) }); err != nil {
		return err
	}
	// The realm is bootstrapped even if it is slow to become ready.
	_ = n.waitForStatus(ctx, firstElectionTimeout, func(status Status) bool { return status.Confirmed })
	return nil
}

// Adopt is core.Core.Adopt. It does not wait for the election, at which a client may close its connection to this node.
func (n *Node) Adopt(ctx context.Context) error {
	return n.awaitFuture(ctx, api.CodeOutcomeUnknown, n.core.Adopt)
}

// AddLearner adds member without a vote. Adding an identical member again succeeds.
func (n *Node) AddLearner(ctx context.Context, member api.Member) error {
	if member.Name == "" || max(len(member.Name), len(member.PeerAddress), len(member.GRPCAddress), len(member.HTTPAddress)) > maxMemberFieldBytes {
		return api.Errorf(api.CodeInvalidArgument, "member %.64q needs a name, and its name and addresses are limited to %d bytes", member.Name, maxMemberFieldBytes)
	}
	if _, _, err := net.SplitHostPort(member.PeerAddress); err != nil {
		return api.Errorf(api.CodeInvalidArgument, "peer address %q of member %q is not host:port", member.PeerAddress, member.Name)
	}
	return n.changeMembership(ctx, wire.OperationAdd, member)
}

// PromoteLearner makes a learner a voter. It is api.CodeFailedPrecondition until the learner has caught up.
func (n *Node) PromoteLearner(ctx context.Context, name string) error {
	return n.changeMembership(ctx, wire.OperationPromote, api.Member{Name: name})
}

// RemoveMember removes a voter or learner, provided that a majority of the remaining voters is healthy.
func (n *Node) RemoveMember(ctx context.Context, name string) error {
	return n.changeMembership(ctx, wire.OperationRemove, api.Member{Name: name})
}

func (n *Node) changeMembership(ctx context.Context, operation wire.Operation, member api.Member) error {
	if err := n.ReadBarrier(ctx); err != nil {
		return err
	}
	return n.awaitFuture(ctx, api.CodeOutcomeUnknown, func() *core.Future { return n.core.ChangeMembership(operation, member) })
}

// TransferLeadership hands leadership to a healthy voter and waits until it
// leads. It does nothing on a follower, or on a leader without such a peer.
func (n *Node) TransferLeadership(ctx context.Context) error {
	var started bool
	n.step(func() { started = n.core.TransferLeadership() })
	if !started {
		return nil
	}
	hasSuccessor := func(status Status) bool { return status.Leader != "" && status.Leader != n.config.Node }
	if err := n.waitForStatus(ctx, transferTimeout, hasSuccessor); err != nil {
		return api.Errorf(api.CodeUnavailable, "no peer took over leadership from node %s: %v", n.config.Node, err)
	}
	return nil
}

// awaitFuture calls start in a step and waits for its result. If ctx ends first, the error has cancellationCode.
func (n *Node) awaitFuture(ctx context.Context, cancellationCode api.Code, start func() *core.Future) error {
	n.lockForRequest(n.lockCore)
	future := start()
	n.flushAndUnlock()
	select {
	case <-future.Done():
		return future.Err()
	case <-ctx.Done():
		return api.Errorf(cancellationCode, "node %s: %v", n.config.Node, ctx.Err())
	}
}

func (n *Node) waitForStatus(ctx context.Context, timeout time.Duration, condition func(Status) bool) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return n.changed.WaitUntil(ctx, func() bool { return condition(n.Status()) })
}
