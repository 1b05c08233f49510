package shipping

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/background"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/shipping/replica"
)

const (
	// The pause between steps grows with their cost, which bounds the coordinator's
	// share of a core and the rate of its reports.
	minStepPause       = 2 * time.Millisecond
	stepPausePerMirror = 500 * time.Microsecond
	maxStepPause       = 50 * time.Millisecond
	// sampleInterval spaces the samples of the contacts and rates in the status. A large fleet has plan.ReportInterval.
	sampleInterval = 250 * time.Millisecond
	// discoveryTimeout is how long a starting node waits to hear whether a peer has a link.
	discoveryTimeout = time.Second
)

// coordinator owns the state of the decisions in package plan.
type coordinator struct {
	*Shipper
	builder  replica.ViewBuilder
	pacer    *plan.Pacer
	balancer plan.Balancer
	padder   plan.Padder
	dialers  []uplinkDialer
	follower forkFollower

	startedAt, sampledAt, flushedAt time.Time
	// flushCount is that of plan.Publication.
	flushCount uint64
}

// uplinkDialer dials one data centre of uplink, so that the addresses of a lost one do not delay the other.
type uplinkDialer struct {
	*plan.Dialer
	uplink    *Uplink
	isStandby bool
	addresses []string
}

func newCoordinator(s *Shipper) *coordinator {
	c := &coordinator{Shipper: s, pacer: plan.NewPacer(), startedAt: time.Now()}
	c.follower.Shipper = s
	c.builder = replica.ViewBuilder{Reporter: c, Policy: &s.policy}
	for index := range s.config.Uplinks {
		c.dialers = append(c.dialers, uplinkDialer{uplink: &s.config.Uplinks[index]}, uplinkDialer{uplink: &s.config.Uplinks[index], isStandby: true})
	}
	return c
}

// updateDialer reports whether dialer has an address.
func (c *coordinator) updateDialer(dialer *uplinkDialer) bool {
	addresses, standbyAddresses := c.findUplinkAddresses(dialer.uplink)
	if dialer.isStandby {
		addresses = standbyAddresses
	}
	if len(addresses) > 0 && !slices.Equal(addresses, dialer.addresses) {
		dialer.Dialer, dialer.addresses = plan.NewDialer(addresses, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))), addresses
	}
	return len(addresses) > 0
}

func (c *coordinator) run(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		originsChanged, consensusChanged := c.store.OriginsChanged(), c.store.Consensus().Changed()
		timer.Reset(time.Until(c.step(ctx, time.Now())))
		pauseEnd := time.Now().Add(min(minStepPause+stepPausePerMirror*time.Duration(len(c.view.Load().Local.Mirrors)), maxStepPause))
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
	sampleDue := !now.Before(c.findNextSampleTime())
	if sampleDue {
		c.sampledAt = now
	}
	c.peers.setMembers(ctx, status.Members)
	view, dirty := c.buildView(now, &status)
	c.view.Store(view)
	c.mirrors.StepMirrors(ctx, now, view, dirty, status.Confirmed)
	c.viewChanged.Broadcast()

	c.peers.paddedBytes.Store(int64(c.padder.ChoosePaddedBytes(now, view, dirty)))
	c.links.retireLinks(view, dirty)
	if status.State == api.StateLeader {
		c.follower.followForks(ctx, dirty)
	}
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
	if sampleDue && c.policy.IsStandby() {
		c.sampleLag(now)
	}
	c.publishReport(now, view, status.Leader, sampleDue)

	next := notify.NextTick(c.flushedAt, plan.ReportInterval)
	if c.pacer.IsActive(view) {
		next = now.Add(background.ControlInterval)
	} else if len(view.Local.Links) > 0 {
		next = c.findNextSampleTime()
	}
	if status.Confirmed && (len(view.Reports) >= len(status.Members) || now.Sub(c.startedAt) >= discoveryTimeout) {
		return c.dialUplinks(ctx, now, view, next)
	}
	return next
}

func (c *coordinator) findNextSampleTime() time.Time {
	if c.view.Load().IsLargeFleet() {
		return notify.NextTick(c.sampledAt, plan.ReportInterval)
	}
	return notify.NextTick(c.sampledAt, sampleInterval)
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

func (c *coordinator) buildView(now time.Time, status *consensus.Status) (_ *plan.View, dirty []plan.Origin) {
	local := &plan.Report{Node: c.config.Node, BootEpoch: status.BootEpoch, AppliedIndex: uint64(status.AppliedIndex), Pacing: c.pacer.Report()}
	local.Load = c.mirrors.MeasureLoad(now)
	local.AnnouncedChanges, local.AdoptedChanges = c.mirrors.ListChanges()
	if status.Confirmed {
		local.OwnEnd = c.store.OwnLog().End()
	}
	node := plan.NodeState{
		Confirmed: status.Confirmed, HasLeader: status.Leader != "", Members: status.Members, Writable: !c.store.DiskFull(),
		IsStalled: status.IsStalled || c.mirrors.HasStalledWrite(now), UnwritableOrigins: c.mirrors.ListUnwritableOrigins(now),
	}
	return c.builder.Build(now, replica.StepInput{
		Local: local, Node: node, MarkedOrigins: c.mirrors.TakeMarkedOrigins(), Peers: c.peers.listReports(), State: c.store.View(),
	})
}

// AddOrigin implements replica.Reporter.
func (c *coordinator) AddOrigin(origin string) { c.mirrors.AddOrigin(origin) }

// BuildMirrorReport implements replica.Reporter.
func (c *coordinator) BuildMirrorReport(origin string) (plan.MirrorReport, bool) {
	return c.mirrors.BuildReport(origin)
}

// BuildLinkReports implements replica.Reporter.
func (c *coordinator) BuildLinkReports(realm string, hasQuorum bool) []plan.LinkReport {
	return c.links.buildReports(realm, hasQuorum)
}

// publishReport offers the local report to the plan.Publisher of each peer.
func (c *coordinator) publishReport(now time.Time, view *plan.View, leader string, hasSampled bool) {
	hasNewContacts := hasSampled && c.status.takeNewPositions()
	if hasNewContacts || !now.Before(notify.NextTick(c.flushedAt, plan.ReportInterval)) {
		c.flushedAt = now
		c.flushCount++
	}
	c.peers.publish(&plan.Publication{
		Report: view.Local, Version: c.store.FormatVersion(), Leader: leader, FlushCount: c.flushCount, HasBackgroundWork: view.HasBackgroundWork(),
	})
}

// dialUplinks starts the attempts that are due, and returns the earlier of next and the next attempt.
func (c *coordinator) dialUplinks(ctx context.Context, now time.Time, view *plan.View, next time.Time) time.Time {
	for index := range c.dialers {
		dialer := &c.dialers[index]
		if !c.updateDialer(dialer) {
			continue
		}
		uplink := dialer.uplink
		isNeeded := view.NeedsLink(uplink.Realm)
		c.links.setUplinkNeeded(uplink.Realm, isNeeded)
		address, due := dialer.Step(now, isNeeded)
		if address != "" {
			c.tasks.Go(func() { c.links.dialLink(ctx, dialRequest{uplink: uplink, address: address}) })
		}
		if !due.IsZero() && due.Before(next) {
			next = due
		}
	}
	return next
}
