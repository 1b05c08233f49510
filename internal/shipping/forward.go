package shipping

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/budget"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

const (
	// maxForwardMessageBytes exceeds the encoding of the largest append and of its results.
	maxForwardMessageBytes = 24 << 20
	// Failed links end an append much sooner than this timeout, which grows with its size.
	// The rate is that of one append, and concurrent appends share a slow link.
	forwardTimeout           = 30 * time.Second
	minForwardBytesPerSecond = 1 << 10
	// replacementTimeout is how long the report of a link may follow the end of the one that it replaces.
	replacementTimeout = 200 * time.Millisecond
	// lostRouteTimeout is as long as a replaced link waits for the answers to its appends.
	lostRouteTimeout = 3 * time.Second
)

// forwardResponse is the JSON answer to a plan.ForwardRequest.
type forwardResponse struct {
	Results []api.AppendResult `json:"results,omitempty"`
	Error   *api.Error         `json:"error,omitempty"`
}

func refuseForward(code api.Code, format string, arguments ...any) forwardResponse {
	return forwardResponse{Error: api.Errorf(code, format, arguments...)}
}

func refuseSkipping(realm string, version format.Version) forwardResponse {
	return refuseForward(api.CodeFailedPrecondition, `on_duplicate "skip" needs format version %d, but realm %q has version %d; upgrade its nodes`, format.V3, realm, version)
}

// forwarder passes appends toward their owner and never queues them. Each hop
// answers with a refusal only if it has not sent the append, or the next hop
// refused it. Every other failure is api.CodeOutcomeUnknown.
type forwarder struct {
	*Shipper
}

func newForwarder(shipper *Shipper) *forwarder {
	return &forwarder{Shipper: shipper}
}

// Forward appends to streams of another realm, with the results and errors of api.Store.Append.
func (s *Shipper) Forward(ctx context.Context, appends []api.StreamAppend) ([]api.AppendResult, error) {
	request := plan.ForwardRequest{Appends: appends}
	if err := request.Validate(); err != nil {
		return nil, err
	}
	response := s.forwarder.runAdmitted(ctx, request.Owner(), len(request.Encode(s.store.FormatVersion())), func(ctx context.Context) forwardResponse {
		return s.forwarder.routeThroughRealm(ctx, request)
	})
	if response.Error != nil {
		return nil, response.Error
	}
	return response.Results, nil
}

// minForwardBytes is what a smaller append counts, which keeps those in progress within mux.MaxStreams.
const minForwardBytes = 2 * budget.MaxForwardBytes / mux.MaxStreams

// tryReserve returns nil if realm, which the append waits for, has no room for byteCount.
func (f *forwarder) tryReserve(realm string, byteCount int) (release func()) {
	reservation := f.config.Budget.NewReservation(budget.Forward, realm)
	if reservation.TryReserve(max(byteCount, minForwardBytes)) != nil {
		return nil
	}
	return reservation.Release
}

func (f *forwarder) refuseOverload(realm string) forwardResponse {
	return refuseForward(api.CodeOverloaded, "node %q has too many forwarded appends that wait for realm %q; retry", f.config.Node, realm)
}

// runAdmitted calls run with a timeout, if the budget of realm has room for byteCount.
func (f *forwarder) runAdmitted(ctx context.Context, realm string, byteCount int, run func(context.Context) forwardResponse) forwardResponse {
	release := f.tryReserve(realm, byteCount)
	if release == nil {
		return f.refuseOverload(realm)
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout+time.Duration(byteCount/minForwardBytesPerSecond)*time.Second)
	defer cancel()
	return run(ctx)
}

// routeThroughRealm is routeRequest, which a peer runs instead if plan.View.FindRelayPeer returns one.
func (f *forwarder) routeThroughRealm(ctx context.Context, request plan.ForwardRequest) forwardResponse {
	view := f.view.Load()
	routes, _ := view.ChooseRoutes(&f.policy, &request)
	if peer := view.FindRelayPeer(routes); peer != "" {
		request.Link = plan.LinkID{}
		return f.sendRequest(ctx, peer, request)
	}
	return f.routeRequest(ctx, view, request)
}

// routeRequest is tryRoutes, which it repeats if the link to the owner in view was replaced before the request was sent.
// After a heal several nodes dial at once, and all links but one close.
func (f *forwarder) routeRequest(ctx context.Context, view *plan.View, request plan.ForwardRequest) forwardResponse {
	response := f.tryRoutes(ctx, view, request)
	if response.Error == nil || response.Error.Code != api.CodeOwnerUnreachable {
		return response
	}
	waitCtx, cancel := context.WithTimeout(ctx, replacementTimeout)
	defer cancel()
	for response.Error != nil && response.Error.Code == api.CodeOwnerUnreachable {
		closed, found := view.FindForwardLink(request.Owner())
		if !found || f.viewChanged.WaitUntil(waitCtx, func() bool {
			view = f.view.Load()
			next, found := view.FindForwardLink(request.Owner())
			return found && next.LinkID != closed.LinkID
		}) != nil {
			break
		}
		response = f.tryRoutes(ctx, view, request)
	}
	return response
}

// tryRoutes tries the routes to the owner until one does not refuse for lack of a route.
func (f *forwarder) tryRoutes(ctx context.Context, view *plan.View, request plan.ForwardRequest) forwardResponse {
	owner := request.Owner()
	routes, complete := view.ChooseRoutes(&f.policy, &request)
	var refusals plan.Refusals
	for _, route := range routes {
		request.Link = route.LinkID
		response := f.sendRequest(ctx, route.Node, request)
		ownerAnswered := response.Error == nil || route.Realm == owner && response.Error.Code != api.CodeOwnerUnreachable
		if ownerAnswered || !refusals.Add(response.Error) {
			return response
		}
	}
	switch {
	case owner == f.config.Realm:
		return refuseForward(api.CodeUnavailable, "node %q already serves realm %q, but the peer that has forwarded the append is still changing its role", f.config.Node, owner)
	case len(routes) == 0 && (!view.Local.HasQuorum || view.IsIsolated()):
		return refuseForward(api.CodeUnavailable, "node %q has no route to realm %q and cannot reach a majority of realm %q", f.config.Node, owner, f.config.Realm)
	case !complete || f.policy.FindUplink(owner) != nil || f.mirrors.FindMirror(owner) != nil && !f.policy.IsRelayed(owner):
		refusals.Add(api.Errorf(api.CodeOwnerUnreachable, "realm %q has no working link toward realm %q; nothing was appended", f.config.Realm, owner))
	default:
		refusals.Add(api.Errorf(api.CodeUnknownRealm, "realm %q has no link to a realm %q", f.config.Realm, owner))
	}
	return forwardResponse{Error: refusals.Err()}
}

// sendRequest sends request over request.Link, which node carries.
func (f *forwarder) sendRequest(ctx context.Context, node string, request plan.ForwardRequest) (response forwardResponse) {
	var message []byte
	err := fmt.Errorf("%w: the link has closed", mux.ErrNotSent)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watch := time.AfterFunc(lostRouteTimeout/2, func() { f.cancelWithoutRoute(ctx, cancel, node, request.Link) })
	defer watch.Stop()
	if api.HasSkippingPart(request.Appends) {
		if version, err := f.store.ConfirmFormatVersion(ctx, format.V3); err != nil {
			return forwardResponse{Error: api.AsError(err, api.CodeUnavailable)}
		} else if version < format.V3 {
			return refuseSkipping(f.config.Realm, version)
		}
	}
	if node != f.config.Node {
		message, err = f.peers.callPeer(ctx, node, kindForward, request.Encode(f.store.FormatVersion()), maxForwardMessageBytes)
	} else if carried := f.links.findLink(request.Link); carried != nil {
		if carried.Format < format.V3 && api.HasSkippingPart(request.Appends) {
			return refuseSkipping(request.Link.Realm, carried.Format)
		}
		message, err = carried.Forward(ctx, request.Encode(carried.Format), maxForwardMessageBytes)
	}
	if errors.Is(err, mux.ErrNotSent) {
		return refuseForward(api.CodeOwnerUnreachable, "realm %q cannot reach realm %q: %v", f.config.Realm, cmp.Or(request.Link.Realm, request.Owner()), err)
	}
	if err == nil {
		err = json.Unmarshal(message, &response)
	}
	if err == nil && response.Error == nil && len(response.Results) != len(request.Appends) {
		err = fmt.Errorf("%d results for %d streams", len(response.Results), len(request.Appends))
	}
	if err != nil {
		return forwardResponse{Error: api.Errorf(api.CodeOutcomeUnknown, "the append was sent toward realm %q, but no answer arrived (%v); retry with the same event IDs", request.Owner(), err)}
	}
	return response
}

// cancelWithoutRoute calls cancel lostRouteTimeout after the link id of node has ceased to be a route.
// A node that receives nothing from its peers still sends them its reports, so the session of a call to it does not end.
// Nor does such a node retire its link, because it does not learn of the replacement.
func (f *forwarder) cancelWithoutRoute(ctx context.Context, cancel context.CancelFunc, node string, id plan.LinkID) {
	hasRoute := func() bool {
		view := f.view.Load()
		return !view.IsLinkReplaced(id) && (node == f.config.Node || view.CanForwardThrough(node, id))
	}
	for f.viewChanged.WaitUntil(ctx, func() bool { return !hasRoute() }) == nil && notify.Sleep(ctx, lostRouteTimeout) == nil {
		if !hasRoute() {
			cancel()
		}
	}
}

// servePeer sends a peer's request over a link of this node, or routes one without a link.
func (f *forwarder) servePeer(ctx context.Context, stream *mux.Stream) {
	f.serveStream(ctx, f.config.Realm, stream, func(ctx context.Context, request plan.ForwardRequest) forwardResponse {
		if request.Link == (plan.LinkID{}) {
			return f.routeRequest(ctx, f.view.Load(), request)
		}
		return f.sendRequest(ctx, f.config.Node, request)
	})
}

// serveRealm appends or relays a request that the realm remote has sent.
func (f *forwarder) serveRealm(ctx context.Context, remote string, stream *mux.Stream) {
	f.serveStream(ctx, remote, stream, func(ctx context.Context, request plan.ForwardRequest) forwardResponse {
		request.Path = append(request.Path, remote)
		switch owner := request.Owner(); {
		case !f.policy.MayAppend(remote, owner) && f.mirrors.FindMirror(owner) == nil:
			return refuseForward(api.CodeUnknownRealm, "realm %q has no link to a realm %q", f.config.Realm, owner)
		case !f.policy.MayAppend(remote, owner):
			return refuseForward(api.CodePermissionDenied, "the relays of realm %q do not allow realm %q to append to realm %q", f.config.Realm, remote, owner)
		case owner != f.config.Realm:
			return f.routeThroughRealm(ctx, request)
		}
		return f.appendLocally(ctx, request)
	})
}

// serveStream answers one request, which it passes to handle once it is admitted and valid. The
// request counts against the realm sender while it arrives, and against its owner while it is passed on.
func (f *forwarder) serveStream(ctx context.Context, sender string, stream *mux.Stream, handle func(context.Context, plan.ForwardRequest) forwardResponse) {
	length, err := stream.PeekMessageLength()
	if err != nil || length > maxForwardMessageBytes {
		return
	}
	release := f.tryReserve(sender, int(length))
	if release == nil {
		if stream.DiscardMessage() == nil {
			writeForwardResponse(stream, f.refuseOverload(sender))
		}
		return
	}
	request, err := readForwardRequest(stream)
	release()
	if err != nil {
		writeForwardResponse(stream, forwardResponse{Error: api.AsError(err, api.CodeInvalidArgument)})
		return
	}
	realm := request.Owner()
	if realm == f.config.Realm {
		realm = sender
	}
	writeForwardResponse(stream, f.runAdmitted(ctx, realm, int(length), func(ctx context.Context) forwardResponse { return handle(ctx, request) }))
}

func writeForwardResponse(stream *mux.Stream, response forwardResponse) {
	if message, err := json.Marshal(response); err == nil {
		_ = stream.WriteMessage(message)
	}
}

func readForwardRequest(stream *mux.Stream) (request plan.ForwardRequest, err error) {
	message, err := stream.ReadMessage(maxForwardMessageBytes)
	if err != nil {
		return request, err
	}
	request, err = plan.DecodeForwardRequest(message)
	if err != nil {
		return request, err
	}
	return request, request.Validate()
}

func (f *forwarder) appendLocally(ctx context.Context, request plan.ForwardRequest) forwardResponse {
	if authorize := f.config.AuthorizeForwarded; authorize != nil {
		for _, realm := range request.Path {
			if err := authorize(realm, request.Appends); err != nil {
				return forwardResponse{Error: api.AsError(err, api.CodePermissionDenied)}
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	done := make(chan forwardResponse, 1)
	f.store.Append(request.Appends, func(results []api.AppendResult, err error) {
		if err != nil {
			done <- forwardResponse{Error: api.AsError(err, api.CodeOutcomeUnknown)}
			return
		}
		done <- forwardResponse{Results: results}
	})
	select {
	case response := <-done:
		return response
	case <-ctx.Done():
		return forwardResponse{Error: api.Errorf(api.CodeOutcomeUnknown, "realm %q did not commit the append in time; retry with the same event IDs", f.config.Realm)}
	}
}
