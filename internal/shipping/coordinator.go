package shipping

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/shipping/plan"
)

const (
	// The pause between steps grows with their cost, which bounds the coordinator's
	// share of a core and the rate of its reports.
	minStepPause       = 2 * time.Millisecond
	stepPausePerMirror = 500 * time.Microsecond
	maxStepPause       = 30 * time.Millisecond
	// sampleInterval spaces the samples of the contacts and rates in the status.
	sampleInterval = 250 * time.Millisecond
	// discoveryTimeout is how long a starting node waits to hear whether a peer has a link.
	discoveryTimeout = time.Second
)

// coordinator owns the state of the decisions in package plan.
type coordinator struct {
	*Shipper
	health   plan.Health
	pacer    *plan.Pacer
	balancer plan.Balancer
	padder   plan.Padder
	// dialers is parallel to the configured uplinks.
	dialers []*plan.Dialer

	startedAt, sampledAt, publishedAt time.Time
	publishedReport                   []byte
	publishedPacing                   plan.PacingReport
	publishedContacts                 []plan.Contact
	publishedLinks                    []plan.LinkReport
}

func newCoordinator(s *Shipper) *coordinator {
	c := &coordinator{Shipper: s, pacer: plan.NewPacer(), startedAt: time.Now()}
	for _, uplink := range s.config.Uplinks {
		c.dialers = append(c.dialers, plan.NewDialer(uplink.Addresses, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))))
	}
	return c
}

func (c *coordinator) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		originsChanged, consensusChanged := c.store.OriginsChanged(), c.store.Consensus().Changed()
		timer.Reset(time.Until(c.step(ctx, time.Now())))
		pauseEnd := time.Now().Add(min(minStepPause+stepPausePerMirror*time.Duration(len(c.mirrors.List())), maxStepPause))
		select {
		case <-c.stepDue:
		case <-originsChanged:
		case <-consensusChanged:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		if pause := time.Until(pauseEnd); pause > 0 && notify.Sleep(ctx, pause) != nil {
			return
		}
	}
}

// step publishes a new view, acts on it and returns the time of the next step.
func (c *coordinator) step(ctx context.Context, now time.Time) time.Time {
	status := c.store.Consensus().Status()
	sampleDue := !now.Before(notify.NextTick(c.sampledAt, sampleInterval))
	if sampleDue {
		c.sampledAt = now
	}
	c.peers.setMembers(ctx, status.Members)
	view := c.buildView(ctx, now, &status)
	c.view.Store(view)
	c.viewChanged.Broadcast()

	c.mirrors.AssignSources(now, view, status.Confirmed && !c.store.DiskFull())
	c.links.retireLinks(view)
	if move, found := c.balancer.Step(now, view); found {
		c.links.requestMove(move)
	}
	share := c.updatePacing(now, view, &status)
	if sampleDue && view.HasBackgroundWork() {
		slog.Debug("pacing background work", "allowed_share", share, "used_percent", view.Local.Pacing.UsedPercent)
	}
	if sampleDue {
		c.sampleStatus(now)
	}
	for carried := range view.Links() {
		for _, offer := range carried.Offers {
			c.store.ObserveArchivedPrefix(offer.Origin, offer.Archived)
		}
	}
	c.publishReport(now, view, sampleDue)

	next := notify.NextTick(c.publishedAt, plan.ReportInterval)
	if c.pacer.IsActive(view) {
		next = now.Add(background.ControlInterval)
	} else if len(view.Local.Links) > 0 {
		next = notify.NextTick(c.sampledAt, sampleInterval)
	}
	if status.Confirmed && (len(view.Reports) >= len(status.Members) || now.Sub(c.startedAt) >= discoveryTimeout) {
		return c.dialUplinks(ctx, now, view, next)
	}
	return next
}

// updatePacing steps the pacer and applies its share to the scheduler.
func (c *coordinator) updatePacing(now time.Time, view *plan.View, status *consensus.Status) (share float64) {
	scheduler := c.store.Scheduler()
	sample := plan.LoadSample{Members: status.Members, Leader: status.Leader, CommitLatencies: status.LeaderCommitLatencies, End: c.store.OwnLog().End()}
	for _, cost := range scheduler.ListCosts() {
		sample.CostPerSlot += cost / time.Duration(scheduler.SlotCount())
	}
	share = c.pacer.Step(now, view, &sample)
	scheduler.SetShare(share)
	return share
}

func (c *coordinator) buildView(ctx context.Context, now time.Time, status *consensus.Status) *plan.View {
	origins, peers := c.mirrors.AddCommittedOrigins(), c.peers.listReports()
	local := &plan.Report{
		Node: c.config.Node, BootEpoch: status.BootEpoch, AppliedIndex: uint64(status.AppliedIndex),
		Pacing: c.pacer.Report(),
	}
	local.AnnouncedChanges, local.AdoptedChanges = c.mirrors.ListChanges()
	// Before it is confirmed, the node may know only watermarks of a history that was overwritten.
	if status.Confirmed {
		c.mirrors.StartWriters(ctx)
		local.Mirrors, local.OwnEnd = c.mirrors.BuildReports(), c.store.OwnLog().End()
	}
	state := plan.NodeState{Confirmed: status.Confirmed, HasLeader: status.Leader != "", Writable: !c.store.DiskFull(), IsStalled: status.IsStalled || c.mirrors.HasStalledWrite(now), UnwritableOrigins: c.mirrors.ListUnwritableOrigins(now), Origins: origins, Members: status.Members}
	c.health.Update(now, state, local, peers)
	local.Links = c.links.buildReports(local.HasQuorum)
	view := plan.NewView(local, peers)
	c.peers.paddedBytes.Store(int64(c.padder.ChoosePaddedBytes(now, view, origins)))
	return view
}

// publishReport sends the local report to the peers if an urgent field has changed or a report is due.
func (c *coordinator) publishReport(now time.Time, view *plan.View, withContacts bool) {
	local := view.Local
	gossip, urgentFields := plan.Gossip{Report: *local}, local.EncodeUrgentFields()
	due := !bytes.Equal(urgentFields, c.publishedReport) || !now.Before(notify.NextTick(c.publishedAt, plan.ReportInterval))
	due = due || local.Pacing != c.publishedPacing && view.HasBackgroundWork()
	c.publishedReport = urgentFields
	// A new link's contact precedes its events, so that no node takes a mirror that is catching up for a complete one.
	if withContacts || !slices.EqualFunc(local.Links, c.publishedLinks, haveEqualLinkStates) {
		c.publishedLinks = local.Links
		gossip.Contacts = c.status.listContacts()
		contacts := slices.Concat(gossip.Contacts.Origins, gossip.Contacts.Links)
		due = due || len(local.Links) > 0 && !haveEqualPositions(contacts, c.publishedContacts)
		c.publishedContacts = contacts
	}
	if due {
		c.publishedAt, c.publishedPacing = now, local.Pacing
		c.peers.publishGossip(gossip.Encode(c.store.FormatVersion()))
	}
}

// dialUplinks starts the attempts that are due, and returns the earlier of next and the next attempt.
func (c *coordinator) dialUplinks(ctx context.Context, now time.Time, view *plan.View, next time.Time) time.Time {
	for index, dialer := range c.dialers {
		uplink := &c.config.Uplinks[index]
		address, due := dialer.Step(now, view.NeedsLink(uplink.Realm))
		if address != "" {
			c.tasks.Go(func() { c.links.dialLink(ctx, dialRequest{uplink: uplink, address: address}) })
		}
		if !due.IsZero() && due.Before(next) {
			next = due
		}
	}
	return next
}

func haveEqualLinkStates(first, second plan.LinkReport) bool {
	return first.LinkID == second.LinkID && first.Open == second.Open && first.Unverified == second.Unverified
}
