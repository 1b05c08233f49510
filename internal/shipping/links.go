package shipping

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/internal/shipping/link"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
	"github.com/kolvana/realmlog/internal/transport"
)

// dialWarningInterval spaces the log lines of an outage.
const dialWarningInterval = 5 * time.Minute

// linkSet has the links that this node carries.
type linkSet struct {
	shipper *Shipper
	mutex   sync.Mutex
	// links is replaced, never modified.
	links []*link.Link
	// byRealm has the same links. Its slices are replaced, never modified.
	byRealm  map[string][]*link.Link
	stopped  bool
	admitter plan.Admitter
	// uplinkClosedAt is when a link that this node had dialed last ended.
	uplinkClosedAt time.Time
	// dialFailures has a key for each realm to which an uplink is needed. Its value is true once a dial has failed since then.
	dialFailures sync.Map
	// warnedAt has, by realm, when a failed dial was last logged.
	warnedAt sync.Map
	// addressBooks has the *plan.AddressBook of each uplink by realm.
	addressBooks sync.Map
	// search is the running search of a restore, which takes the accepted links.
	search atomic.Pointer[copySearch]
	// refusedRealms has the names of the realms that dialed while the local realm was not bootstrapped.
	refusedRealms sync.Map
}

// linkBarrierTimeout is about the time after which a node without a leader reports that it has no quorum.
const linkBarrierTimeout = 2 * time.Second

// dialRequest describes one attempt to open an uplink.
type dialRequest struct {
	uplink  *Uplink
	address string
	// replaced and node are set if the other end of replaced asked for a move to node.
	replaced *link.Link
	node     string
	// probedBeside, if set, is a working link to the other data centre. The attempt is kept only if it supersedes that.
	probedBeside *link.Link
}

func (l *linkSet) list() []*link.Link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.links
}

// isUplinkReopening reports whether an uplink of this node has ended so recently that
// another may still replace it, or whether one is needed and no dial for it has failed yet.
func (l *linkSet) isUplinkReopening() bool {
	for _, hasFailed := range l.dialFailures.Range {
		if !hasFailed.(bool) {
			return true
		}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.uplinkClosedAt) < lostRouteTimeout
}

// setUplinkNeeded takes the result of plan.View.NeedsLink.
func (l *linkSet) setUplinkNeeded(realm string, isNeeded bool) {
	if isNeeded {
		l.dialFailures.LoadOrStore(realm, false)
	} else {
		l.dialFailures.Delete(realm)
	}
}

func (l *linkSet) listLinksTo(realm string) []*link.Link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.byRealm[realm]
}

func (l *linkSet) findLink(id plan.LinkID) *link.Link {
	for _, carried := range l.listLinksTo(id.Realm) {
		if carried.ID == id {
			return carried
		}
	}
	return nil
}

func (l *linkSet) findAddressBook(realm string) *plan.AddressBook {
	book, _ := l.addressBooks.LoadOrStore(realm, &plan.AddressBook{})
	return book.(*plan.AddressBook)
}

func (l *linkSet) dialLink(ctx context.Context, request dialRequest) {
	realm := request.uplink.Realm
	recordFailure := func() { l.dialFailures.CompareAndSwap(realm, false, true) }
	attempt, err := link.Dial(ctx, l.shipper.config.Links, request.address, transport.Identity{Realm: realm, Node: request.node}, l.shipper.store.FormatVersion())
	if err != nil {
		recordFailure()
		warnedAt, warned := l.warnedAt.Load(realm)
		if ctx.Err() == nil && l.shipper.view.Load().NeedsLink(realm) && (!warned || time.Since(warnedAt.(time.Time)) > dialWarningInterval) {
			l.warnedAt.Store(realm, time.Now())
			slog.Warn("cannot open the uplink; retrying", "remote_realm", realm, "address", request.address, "error", err)
		}
		return
	}
	if !l.shipper.checkClaim(ctx, request, attempt.Claim) {
		recordFailure()
		attempt.Close()
		return
	}
	if l.shipper.view.Load().Local.HasQuorum {
		_ = l.shipper.awaitCommittedEvents(ctx) // A node that cannot catch up may be the only one with a route.
	}
	if adopted := l.adoptAttempt(attempt, request); adopted != nil {
		l.warnedAt.Delete(realm)
		l.findAddressBook(realm).RecordLink(adopted.Remote.Node, request.address)
		// An enrolled node can get a standby later.
		if len(request.uplink.StandbyAddresses) > 0 || l.shipper.findCurrentUplink(realm) != nil || len(adopted.Claim.Proof) > 0 {
			l.shipper.tasks.Go(func() { l.shipper.probeOtherDataCentre(ctx, adopted, request) })
		}
		l.runLink(ctx, adopted)
	} else {
		recordFailure()
		attempt.Close()
	}
}

// awaitCommittedEvents precedes a new link. The other end takes the first advertised end of the log
// for the whole backlog, and would act on a request whose cancel this node has not applied.
func (s *Shipper) awaitCommittedEvents(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, linkBarrierTimeout)
	defer cancel()
	return s.store.Consensus().ReadBarrier(ctx)
}

// adoptAttempt adds attempt as a link if one is still needed, and otherwise returns nil.
func (l *linkSet) adoptAttempt(attempt *link.Attempt, request dialRequest) *link.Link {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	realm, view := request.uplink.Realm, l.shipper.view.Load()
	needed := view.NeedsLink(realm) || request.replaced != nil && !request.replaced.IsRetired() ||
		request.probedBeside != nil && l.isSuperseded(request.probedBeside)
	// The view does not yet show a link that was adopted since the last step.
	if !needed || slices.ContainsFunc(l.byRealm[realm], func(carried *link.Link) bool {
		return carried.ID.Dialed && carried != request.replaced && !carried.IsRetired() && !carried.IsSuspect() && !l.isSuperseded(carried)
	}) {
		return nil
	}
	adopted := attempt.Establish(request.uplink, view.NextSerial(realm, l.shipper.readRealmClock()))
	l.addLocked(adopted)
	return adopted
}

func (l *linkSet) addLocked(added *link.Link) {
	l.links = append(slices.Clip(l.links), added)
	l.byRealm[added.ID.Realm] = append(slices.Clip(l.byRealm[added.ID.Realm]), added)
	if l.stopped {
		added.Retire()
	}
	l.shipper.mirrors.MarkOrigin(added.ID.Realm)
}

func (l *linkSet) runLink(ctx context.Context, carried *link.Link) {
	logger := slog.With("remote_realm", carried.Remote.Realm, "remote_node", carried.Remote.Node)
	logger.Info("link opened")
	handler := &linkHandler{Shipper: l.shipper, ctx: ctx}
	defer handler.startPriorityReceiver(carried)()
	l.shipper.attachDirectory(carried)
	err := carried.Run(ctx, handler)
	logger.Info("link closed", "cause", err)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if carried.ID.Dialed {
		l.uplinkClosedAt = time.Now()
		l.dialFailures.Delete(carried.ID.Realm)
	}
	isClosed := func(other *link.Link) bool { return other == carried }
	l.links = slices.DeleteFunc(slices.Clone(l.links), isClosed)
	l.byRealm[carried.ID.Realm] = slices.DeleteFunc(slices.Clone(l.byRealm[carried.ID.Realm]), isClosed)
}

// retireLinks examines the links to the realms of dirty.
func (l *linkSet) retireLinks(view *plan.View, dirty []plan.Origin) {
	version := l.shipper.store.FormatVersion()
	for _, origin := range dirty {
		for _, carried := range l.listLinksTo(origin.Realm) {
			isReported := slices.ContainsFunc(view.Local.ListLinks(origin.Realm), func(reported *plan.LinkReport) bool { return reported.LinkID == carried.ID })
			// The replacement negotiates with the realm's new format version.
			if carried.Offered.Max != version || l.isSuperseded(carried) || isReported && l.shouldClose(view, carried.ID) {
				carried.Retire()
			}
		}
	}
}

// isSuperseded reports whether a promotion has ended the history at either end of carried.
func (l *linkSet) isSuperseded(carried *link.Link) bool {
	if !carried.ID.Dialed {
		return l.checkFence(carried.ID.Realm) != nil
	}
	return isClaimSuperseded(carried.Claim, replica.ReadOrigin(l.shipper.store, carried.ID.Realm).Promotion)
}

func (l *linkSet) requestMove(move plan.Move) {
	if carried := l.findLink(move.Link); carried != nil {
		l.shipper.tasks.Go(func() { _ = carried.RequestMove(move.Node) })
	}
}

// shutDown retires the accepted links, which the transport would keep running.
func (l *linkSet) shutDown() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopped = true
	for _, carried := range l.links {
		carried.Retire()
	}
}

func (l *linkSet) buildReports(realm string, hasQuorum bool) (reports []plan.LinkReport) {
	for _, carried := range l.listLinksTo(realm) {
		if !carried.IsRetired() {
			reports = append(reports, l.shipper.describeLink(carried).BuildReport(l.shipper.store, &l.shipper.policy, hasQuorum))
		}
	}
	return reports
}

func (s *Shipper) describeLink(carried *link.Link) replica.Link {
	return replica.Link{
		LinkID: carried.ID, Format: carried.Format, RemoteNode: carried.Remote.Node, Suspect: carried.IsSuspect(), IsStandby: s.policy.IsOwnStandby(carried.ID.Realm),
		Mirrors: carried.Mirrors, Received: carried.Advertisement(),
		HasConflict: func(origin string, generation uint64) bool {
			mirror := s.mirrors.FindMirror(origin)
			return mirror != nil && mirror.HasConflict(carried.ID, generation)
		},
	}
}

func (s *Shipper) isFenced(carried *link.Link) bool { return s.describeLink(carried).IsFenced(s.store) }
