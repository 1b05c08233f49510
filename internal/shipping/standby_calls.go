package shipping

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/peercall"
	"github.com/kolvana/realmlog/internal/transport/mux"
)

// The two data centres each have one call over their link. A standby's returns a plan.Advertisement, and first
// fences the primary unless the request is empty or a query. A primary's names an origin, and returns the standby's watermark.

const (
	failoverCallTimeout     = 10 * time.Second
	maxFailoverRequestBytes = 1 << 20
	handoverPollInterval    = 10 * time.Millisecond
)

// findOtherRealm returns the realm of the other data centre, or "" without one.
func (s *Shipper) findOtherRealm() string {
	if s.policy.IsStandby() {
		return s.policy.Failover.Primary
	}
	return s.policy.Failover.Standby
}

// callOtherDataCentre passes request to the node that carries the link, unless isRelayed says that a peer has done so.
func (s *Shipper) callOtherDataCentre(ctx context.Context, request []byte, isRelayed bool) (response []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, failoverCallTimeout)
	defer cancel()
	connected, found := s.view.Load().FindConnectedLink(s.findOtherRealm())
	if !found || isRelayed && connected.Node != s.config.Node {
		return nil, fmt.Errorf("realm %q has no link to realm %q", s.config.Realm, s.findOtherRealm())
	}
	if connected.Node != s.config.Node {
		response, err = s.peers.callPeer(ctx, connected.Node, kindFailover, request, link.MaxFailoverResponseBytes)
	} else if carried := s.links.findLink(connected.LinkID); carried == nil {
		err = fmt.Errorf("the link to realm %q has closed", connected.Realm)
	} else if isQuery(request) && carried.Format < format.V4 {
		err = errNoQueries
	} else {
		response, err = carried.CallFailover(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return peercall.DecodeResponse(response)
}

func (s *Shipper) relayFailoverCall(ctx context.Context, stream *mux.Stream) {
	peercall.AnswerCall(stream, maxFailoverRequestBytes, func(request []byte) ([]byte, error) { return s.callOtherDataCentre(ctx, request, true) })
}

// ServeFailover implements link.FailoverHandler.
func (h *linkHandler) ServeFailover(ctx context.Context, carried *link.Link, stream *mux.Stream) {
	if carried.ID.Realm != h.findOtherRealm() {
		return
	}
	peercall.AnswerCall(stream, maxFailoverRequestBytes, func(request []byte) ([]byte, error) {
		if h.policy.IsStandby() {
			return event.AppendMark(nil, replica.ReadOrigin(h.store, string(request)).Watermark), nil
		}
		if isQuery(request) {
			return h.answerQuery(ctx, request)
		}
		if len(request) == 0 {
			_ = h.awaitCommittedEvents(ctx) // An outdated answer only leaves more for the handover.
		} else if err := h.store.CommitHandoverFence(ctx, carried.Format); err != nil {
			return nil, err
		}
		current := h.describeLink(carried).BuildAdvertisement(h.store, &h.policy, h.view.Load())
		return current.Encode(carried.Format), nil
	})
}

// IsPrimaryLinked reports whether this standby has a working link, over which RequestHandover can succeed.
func (s *Shipper) IsPrimaryLinked() bool {
	connected, isLinked := s.view.Load().FindConnectedLink(s.policy.Failover.Primary)
	return isLinked && !connected.Degraded && s.policy.IsStandby()
}

// findPrimaryEnd implements store.Uplink.FindPrimaryEnd.
func (s *Shipper) findPrimaryEnd(origin string) api.Position {
	view := s.view.Load()
	if !s.IsPrimaryLinked() || view.FindOfferedEnd(s.policy.Failover.Primary) == 0 {
		return history.Unbounded
	}
	return view.FindOfferedEnd(origin)
}

// RequestHandover fences the primary of this standby, and returns the final end of its own log once this node has
// applied watermarks for that and for all its mirrors. It can be repeated. After an error the primary may be fenced.
func (s *Shipper) RequestHandover(ctx context.Context) (api.Position, error) {
	if !s.policy.IsStandby() {
		return 0, api.Errorf(api.CodeFailedPrecondition, "realm %q is not a standby", s.config.Realm)
	}
	offers, err := s.fetchOffers(ctx, []byte(s.config.Realm))
	if err != nil {
		return 0, api.Errorf(api.CodeUnavailable, "realm %q has not confirmed the handover: %v", s.policy.Failover.Primary, err)
	}
	if err := s.awaitOffers(ctx, offers); err != nil {
		return 0, api.Errorf(api.CodeUnavailable, "realm %q is fenced, but %v; repeat the request", s.policy.Failover.Primary, err)
	}
	return offers[0].End, nil
}

// AwaitCatchUp returns nil once this standby has committed the events that its primary has at the time of the call.
// The link's last advertisement can predate the record of a large output, which would then be fetched while appends pause.
func (s *Shipper) AwaitCatchUp(ctx context.Context) error {
	offers, err := s.fetchOffers(ctx, nil)
	if err != nil {
		return fmt.Errorf("realm %q has not reported the ends of its logs: %w", s.policy.Failover.Primary, err)
	}
	return s.awaitOffers(ctx, offers)
}

// fetchOffers sends request to the primary. The first offer is that of its own log.
func (s *Shipper) fetchOffers(ctx context.Context, request []byte) ([]plan.Offer, error) {
	response, err := s.callOtherDataCentre(ctx, request, false)
	if err != nil {
		return nil, err
	}
	advertisement, err := plan.DecodeAdvertisement(response)
	if err != nil || len(advertisement.Offers) == 0 {
		return nil, errors.Join(err, errors.New("the advertisement is malformed"))
	}
	return advertisement.Offers, nil
}

func (s *Shipper) awaitOffers(ctx context.Context, offers []plan.Offer) error {
	for pending := slices.Clone(offers); ; {
		if pending = slices.DeleteFunc(pending, s.hasCommittedOffer); len(pending) == 0 {
			return nil
		}
		if notify.Sleep(ctx, handoverPollInterval) != nil {
			return fmt.Errorf("this standby still lacks events of %d realms, such as %q up to position %d", len(pending), pending[0].Origin, pending[0].End)
		}
	}
}

func (s *Shipper) hasCommittedOffer(offer plan.Offer) bool {
	return s.readUsableEnd(offer.Origin) >= offer.End
}

// findStandbyMark implements store.Uplink.FindStandbyMark.
func (s *Shipper) findStandbyMark(ctx context.Context, origin string) (event.Mark, error) {
	response, err := s.callOtherDataCentre(ctx, []byte(origin), false)
	if err != nil {
		return event.Mark{}, fmt.Errorf("only what the standby has may be deleted: %w", err)
	}
	reader := bincodec.NewReader(response)
	mark := event.ReadMark(reader)
	return mark, reader.Finish()
}
