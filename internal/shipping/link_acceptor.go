package shipping

import (
	"context"
	"fmt"
	"time"

	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

func (l *linkSet) acceptLinks() {
	acceptor := &link.Acceptor{Admit: l.admitRealm, RealmFormat: l.selectAcceptedFormat, BuildClaim: l.shipper.buildClaim, Serve: l.serveAccepted}
	acceptor.Register(l.shipper.config.Links)
	if l.shipper.policy.HasStandby() {
		l.shipper.config.Links.Handle(link.ClaimChannel, l.shipper.serveClaims)
	}
}

func (l *linkSet) admitRealm(realm string) error {
	if search := l.search.Load(); search != nil && (search.NeedsClock || !search.isIgnored(realm)) {
		return nil
	}
	if err := l.checkFence(realm); err != nil {
		return err
	}
	if err := l.shipper.store.View().CheckOriginLimit(realm); err != nil {
		return err
	}
	if l.admitDial(realm) && !l.shipper.exporter.AwaitsPolicy() && l.shipper.awaitCommittedEvents(context.Background()) == nil && l.shipper.loadDirectory() == nil {
		return nil
	}
	if !l.shipper.store.Consensus().Status().Bootstrapped {
		l.refusedRealms.Store(realm, true)
	}
	return fmt.Errorf("node %s is not ready", l.shipper.config.Node)
}

// checkFence returns an error if the local realm is fenced, unless realm is the standby that completes the handover.
func (l *linkSet) checkFence(realm string) error {
	if l.shipper.policy.IsOwnStandby(realm) {
		return nil
	}
	return l.shipper.store.View().CheckNotSuperseded()
}

func (l *linkSet) admitDial(realm string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.admitter.AdmitDial(time.Now(), l.shipper.view.Load(), realm)
}

func (l *linkSet) shouldClose(view *plan.View, id plan.LinkID) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.admitter.ShouldClose(view, id)
}

func (l *linkSet) listRefusedRealms() (realms []string) {
	for realm := range l.refusedRealms.Range {
		realms = append(realms, realm.(string))
	}
	return realms
}

// selectAcceptedFormat returns the newest version for a search, whose links concern no peer.
func (l *linkSet) selectAcceptedFormat() format.Version {
	if l.search.Load() != nil {
		return format.Newest
	}
	return l.shipper.store.FormatVersion()
}

func (l *linkSet) serveAccepted(ctx context.Context, accepted *link.Link) {
	if search := l.search.Load(); search != nil {
		search.runLink(accepted)
		return
	}
	l.mutex.Lock()
	l.addLocked(accepted)
	l.mutex.Unlock()
	l.runLink(ctx, accepted)
}
