package shipping

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/transport"
)

// A promoted realm signs its lineage. That proof travels from it to the sites, and from any realm to the superseded data centre.
// Only a node of the realm itself can make one, so a site can pass a promotion on but not invent it.
//
// A proof can be outdated, so it fences only what machine.Lineage.Overrides. Two data centres that both serve the realm
// and reach each other compare their history.Rank, so one of them is fenced whatever their histories are.

const (
	// While a primary has no link to its standby, it asks the other data centre for its history
	// every primaryProbeInterval, and its sites do so every siteProbeInterval.
	primaryProbeInterval        = time.Second
	siteProbeInterval           = 2 * time.Second
	largeFleetSiteProbeInterval = 10 * time.Second
	// promotionCommitTimeout bounds the delay of a link at a site without a majority.
	promotionCommitTimeout = 2 * time.Second
	proofPrefix            = "promotion\x00"
)

// Notary is implemented by auth.Authority.
type Notary interface {
	SignStatement(text []byte) ([]byte, error)
	VerifyStatement(signed []byte, realm string) (text []byte, _ error)
}

// invalidProofWarning bounds the log lines that other realms can cause.
var invalidProofWarning = rate.Sometimes{Interval: time.Minute}

// buildClaim returns the zero value unless the realm has a standby.
func (s *Shipper) buildClaim() (claim link.HistoryClaim, _ error) {
	if !s.policy.HasStandby() {
		return claim, nil
	}
	lineage, err := s.store.Lineage(s.config.Realm)
	claim.History, claim.Rank = lineage.HistoryID(), lineage.ComputeRank()
	if err == nil && claim.Rank.Epoch > 0 {
		claim.Proof, err = s.signLineage(lineage)
	}
	return claim, err
}

func (s *Shipper) signLineage(lineage machine.Lineage) ([]byte, error) {
	return s.config.Notary.SignStatement(lineage.Append([]byte(proofPrefix)))
}

// buildServingClaim returns false unless this node has confirmed that its realm has a leader and is not fenced.
func (s *Shipper) buildServingClaim(ctx context.Context) (claim link.HistoryClaim, isServing bool) {
	if s.store.Consensus().Status().Leader == "" || s.awaitCommittedEvents(ctx) != nil || s.store.IsSuperseded() {
		return claim, false
	}
	lineage, err := s.store.Lineage(s.config.Realm)
	if err != nil || len(lineage) == 0 {
		return claim, false
	}
	claim = link.HistoryClaim{History: lineage.HistoryID(), Rank: lineage.ComputeRank(), IsServing: true}
	if view := s.store.View(); view.Floor().Position == 0 {
		claim.Rank.FoundedAt, _ = view.ReadCommitTime(s.config.Realm, 1) // A log whose start is unreadable counts as the older one.
	}
	claim.Proof, err = s.signLineage(lineage)
	return claim, err == nil
}

// isClaimSuperseded reports whether promotion has ended the history of claim.
func isClaimSuperseded(claim link.HistoryClaim, promotion machine.Promotion) bool {
	return promotion.Lineage.Supersedes(claim.History) || promotion.Lineage.Overrides(claim.Rank)
}

// verifyProof returns the zero value unless a node of realm has signed proof.
func (s *Shipper) verifyProof(realm string, proof []byte) machine.Promotion {
	if len(proof) == 0 {
		return machine.Promotion{}
	}
	text, err := s.config.Notary.VerifyStatement(proof, realm)
	encoded, hasPrefix := bytes.CutPrefix(text, []byte(proofPrefix))
	reader := bincodec.NewReader(encoded)
	promotion := machine.Promotion{Lineage: machine.ReadLineage(reader), Proof: proof}
	if err = errors.Join(err, reader.Finish()); err != nil || !hasPrefix {
		invalidProofWarning.Do(func() { slog.Warn("ignored an invalid proof of a promotion", "promoted_realm", realm, "error", err) })
		return machine.Promotion{}
	}
	return promotion
}

// learnPromotion commits the promotion in the claim of an uplink, and returns the latest that is known of realm.
func (s *Shipper) learnPromotion(ctx context.Context, realm string, claim link.HistoryClaim) machine.Promotion {
	known := replica.ReadOrigin(s.store, realm).Promotion
	if known.Lineage.Contains(claim.History) || s.store.FormatVersion() < format.V3 {
		return known
	}
	claimed := s.verifyProof(realm, claim.Proof)
	if !claimed.IsNewerThan(known) || known.Lineage.Overrides(claimed.Lineage.ComputeRank()) {
		return known
	}
	ctx, cancel := context.WithTimeout(ctx, promotionCommitTimeout)
	defer cancel()
	if s.store.CommitPromotion(ctx, realm, claimed) == nil {
		slog.Info("a standby has been promoted", "remote_realm", realm, "history", claimed.Lineage.HistoryID())
	}
	return claimed
}

// checkClaim reports whether the node that request has reached may carry a link. It tells a superseded one of the promotion.
func (s *Shipper) checkClaim(ctx context.Context, request dialRequest, claim link.HistoryClaim) (isCurrent bool) {
	promotion := s.learnPromotion(ctx, request.uplink.Realm, claim)
	if !isClaimSuperseded(claim, promotion) {
		return true
	}
	s.tasks.Go(func() {
		_, _ = link.ExchangeClaims(ctx, s.config.Links, request.address, request.uplink.Realm, promotion.Proof)
	})
	return false
}

// probeOtherDataCentre runs while this node has the link carried, the result of request. The other end may have
// been superseded without knowing it, or may be the successor of one that has, unless it is linked to its standby.
func (s *Shipper) probeOtherDataCentre(ctx context.Context, carried *link.Link, request dialRequest) {
	uplink, interval := request.uplink, siteProbeInterval
	for index := rand.Int(); notify.Sleep(ctx, interval) == nil && !carried.IsRetired(); index++ {
		// The commit of the link's claim may have failed, and no fork is followed without it.
		s.learnPromotion(ctx, uplink.Realm, carried.Claim)
		primaryAddresses, addresses := s.findUplinkAddresses(uplink)
		if slices.Contains(addresses, request.address) {
			addresses = primaryAddresses
		}
		advertisement := carried.Advertisement()
		if len(addresses) == 0 || advertisement == nil || advertisement.IsStandbyLinked && !carried.IsSuspect() {
			continue
		}
		if advertisement.Interval > 0 {
			interval = largeFleetSiteProbeInterval
		}
		probe := dialRequest{uplink: uplink, address: addresses[index%len(addresses)], probedBeside: carried}
		s.tasks.Go(func() { s.links.dialLink(ctx, probe) })
	}
}

// serveClaims answers link.ExchangeClaims.
func (s *Shipper) serveClaims(ctx context.Context, conn *transport.Conn) {
	link.ServeClaims(ctx, conn, func(ctx context.Context, proof []byte) link.HistoryClaim {
		s.fenceIfSuperseded(ctx, link.HistoryClaim{Proof: proof})
		claim, isServing := s.buildServingClaim(ctx)
		if !isServing {
			claim, _ = s.buildClaim() // The other end repeats the exchange.
		}
		return claim
	})
}

// fenceIfSuperseded commits the fence of the local realm if claim ends its history. Only the answer from an address of the other data centre may have IsServing.
func (s *Shipper) fenceIfSuperseded(ctx context.Context, claim link.HistoryClaim) {
	if known, _ := s.store.View().Supersession(); len(known.Successor) > 0 {
		return
	}
	successor := s.verifyProof(s.config.Realm, claim.Proof).Lineage
	isOverridden := func() bool {
		own, err := s.store.Lineage(s.config.Realm)
		return err == nil && successor.Overrides(own.ComputeRank())
	}
	isOutranked := func() bool {
		own, isServing := s.buildServingClaim(ctx)
		return isServing && claim.Rank.Compare(own.Rank) > 0
	}
	// A node that lags may have an earlier history than its realm.
	isSuperseded := isOverridden() && s.awaitCommittedEvents(ctx) == nil && isOverridden() || claim.IsServing && len(successor) > 0 && isOutranked()
	if !isSuperseded || s.store.CommitSupersession(ctx, successor) != nil {
		return
	}
	slog.Warn("this data centre is fenced, because the other one serves its realm", "history", successor.HistoryID())
	if lost, isLost := s.store.View().FindSupersededRange(); isLost {
		slog.Error("the new history lacks acknowledged events", "first_position", lost.First, "last_position", lost.Last)
	}
}

// probeStandby exchanges claims with the other data centre while that is not linked as the standby. Whichever of the two is superseded is then fenced.
func (s *Shipper) probeStandby(ctx context.Context) {
	addresses := s.policy.Failover.Addresses
	for index := rand.Int(); ctx.Err() == nil; index++ {
		if address := addresses[index%len(addresses)]; !s.isStandbyLinked() {
			s.tasks.Go(func() {
				own, _ := s.buildClaim() // The answer is of use without a proof too.
				if claim, err := link.ExchangeClaims(ctx, s.config.Links, address, s.config.Realm, own.Proof); err == nil {
					s.fenceIfSuperseded(ctx, claim)
				}
			})
		}
		_ = notify.Sleep(ctx, primaryProbeInterval)
	}
}

// CheckNotServedElsewhere returns api.CodeFailedPrecondition if the other data centre answers that it serves the local realm.
// A second realm of that name would acknowledge appends until it is fenced.
func (s *Shipper) CheckNotServedElsewhere(ctx context.Context) error {
	if !s.policy.HasStandby() {
		return nil
	}
	probes, ctx := errgroup.WithContext(ctx)
	for _, address := range s.policy.Failover.Addresses {
		probes.Go(func() error {
			// A standby does not listen on its link address.
			if claim, _ := link.ExchangeClaims(ctx, s.config.Links, address, s.config.Realm, nil); claim.History == 0 {
				return nil
			}
			return api.Errorf(api.CodeFailedPrecondition, "the other data centre serves realm %q at %s; stop its nodes to replace it, or to make these nodes its standby, set realm to %q in their files, "+
				"and exchange the certificate and key in tls with those in failover", s.config.Realm, address, s.policy.Failover.Standby)
		})
	}
	return probes.Wait()
}

func (s *Shipper) isStandbyLinked() bool {
	_, isLinked := s.view.Load().FindConnectedLink(s.policy.Failover.Standby)
	return isLinked && s.policy.HasStandby()
}
