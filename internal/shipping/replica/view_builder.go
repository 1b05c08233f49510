package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// The sweep visits 500 origins per second, or 100 in a large fleet, however many there are.
const (
	defaultSweepTimePerOrigin = 2 * time.Millisecond
	largeSweepTimePerOrigin   = 10 * time.Millisecond
)

// Reporter describes the mirrors and links of one node.
type Reporter interface {
	// AddOrigin starts mirroring origin, unless it is mirrored already.
	AddOrigin(origin string)
	// BuildMirrorReport returns false if origin has no mirror.
	BuildMirrorReport(origin string) (plan.MirrorReport, bool)
	BuildLinkReports(realm string, hasQuorum bool) []plan.LinkReport
}

// StepInput is the state of a node at the start of a step.
type StepInput struct {
	// Local has all fields but Mirrors, Links and those that plan.Health sets. Build completes it.
	Local *plan.Report
	Peers []*plan.Report
	// Node lacks Origins.
	Node  plan.NodeState
	State *machine.View
	// MarkedOrigins are those whose local mirror or links have changed since the last step.
	MarkedOrigins []string
}

// ViewBuilder derives each plan.View of a node from the previous one, at a cost that follows the changes.
//
// An origin is dirty if the node has marked it, or if its committed state or a peer's report on it has changed. Progress counts
// only in its copyset. A change in the state of a node makes all dirty. An origin that is not settled stays dirty
// once per plan.ReportInterval, for its timeouts. A sweep in round-robin order finds what nothing signals, such as damage.
// A late visit delays a watermark, and cannot make a wrong one.
type ViewBuilder struct {
	Reporter Reporter
	Policy   *plan.Policy
	// SweepTimePerOrigin is 0 for its default.
	SweepTimePerOrigin time.Duration

	health plan.Health
	view   *plan.View
	state  *machine.View
	// isEnabled is true if the node was confirmed and writable at the last step.
	isEnabled bool

	// origins has every name that has been dirty, and dirtySteps the last step in which it was.
	origins    []string
	dirtySteps map[string]uint64
	step       uint64
	dirty      []string
	sweepIndex int
	sweptAt    time.Time
	// recent has the origins that have been dirty since recheckedAt.
	recent      notify.Queue[string]
	recheckedAt time.Time
}

// Build returns the next view and its dirty origins, whose slice is valid until the next call.
func (b *ViewBuilder) Build(now time.Time, input StepInput) (_ *plan.View, dirty []plan.Origin) {
	if b.view == nil {
		b.view = plan.NewView(&plan.Report{}, nil)
		b.dirtySteps = map[string]uint64{}
	}
	local := input.Local
	b.markChanges(now, &input)
	// Before it is confirmed, the node may know only watermarks of a history that was overwritten.
	if input.Node.Confirmed {
		local.InheritMirrors(b.view.Local, b.listChangedMirrors())
	}
	dirty = b.readDirtyOrigins(input.State)
	input.Node.Origins = dirty
	if !b.view.Local.CaughtUp {
		input.Node.Origins = ListOrigins(input.State)
	}
	b.health.Update(now, input.Node, local, input.Peers)
	view := plan.NewView(local, input.Peers)
	if !view.HasNodeStatesOf(b.view) {
		b.markAll()
	}
	changed, removed := b.listChangedLinks(local.HasQuorum)
	local.InheritLinks(b.view.Local, changed, removed)
	local.VisitChanges(b.view.Local, func(origin string, _ plan.Change) { b.markOrigin(origin) })
	if len(dirty) != len(b.dirty) {
		dirty = b.readDirtyOrigins(input.State)
	}
	view.IndexCarriers(b.view)
	b.recent.Add(b.dirty...)
	b.view = view
	b.state = input.State
	return view, dirty
}

func (b *ViewBuilder) markChanges(now time.Time, input *StepInput) {
	b.step++
	b.dirty = b.dirty[:0]
	for _, origin := range input.MarkedOrigins {
		b.markOrigin(origin)
	}
	input.State.VisitChangedHistories(b.state, func(_ int, previous, current *machine.History) {
		if previous == nil {
			b.Reporter.AddOrigin(current.Realm)
		}
		if !current.HasOnlyAdvanced(previous) || current.Placement.Target().Nodes.Includes(input.Local.Node) {
			b.markOrigin(current.Realm)
		}
	})
	for _, peer := range input.Peers {
		b.markPeerChanges(peer)
	}
	isEnabled := input.Node.Confirmed && input.Node.Writable
	isUnreported := input.Node.Confirmed && b.view.Local.Mirrors == nil
	if isEnabled != b.isEnabled || isUnreported || b.state != nil && !haveEqualLinkTerms(b.state, input.State) {
		b.markAll()
	}
	b.isEnabled = isEnabled
	b.markUnsettled(now, input.State)
	b.advanceSweep(now)
}

// haveEqualLinkTerms is false if every link must be replaced or closed.
func haveEqualLinkTerms(previous, current *machine.View) bool {
	_, wasFenced := previous.Supersession()
	_, isFenced := current.Supersession()
	return previous.FormatVersion() == current.FormatVersion() && wasFenced == isFenced
}

func (b *ViewBuilder) markUnsettled(now time.Time, state *machine.View) {
	if now.Sub(b.recheckedAt).Abs() < plan.ReportInterval {
		return
	}
	b.recheckedAt = now
	for _, realm := range b.recent.TakeAll() {
		if stored, _ := state.Origin(realm); b.dirtySteps[realm] != b.step && !b.view.IsSettled(convertOrigin(stored)) {
			b.markOrigin(realm)
		}
	}
}

func (b *ViewBuilder) markPeerChanges(peer *plan.Report) {
	peer.VisitChanges(cmp.Or(b.view.FindReport(peer.Node), &plan.Report{}), func(origin string, change plan.Change) {
		local := b.view.Local.FindMirror(origin)
		if local == nil && peer.FindMirror(origin) != nil {
			b.Reporter.AddOrigin(origin)
		}
		if change == plan.StateChange || local == nil || !local.IsOutside {
			b.markOrigin(origin)
		}
	})
}

func (b *ViewBuilder) markOrigin(origin string) {
	step, isKnown := b.dirtySteps[origin]
	if !isKnown {
		b.origins = append(b.origins, origin)
	}
	if step != b.step {
		b.dirtySteps[origin] = b.step
		b.dirty = append(b.dirty, origin)
	}
}

func (b *ViewBuilder) markAll() {
	for _, origin := range b.origins {
		b.markOrigin(origin)
	}
}

func (b *ViewBuilder) advanceSweep(now time.Time) {
	interval := cmp.Or(b.SweepTimePerOrigin, defaultSweepTimePerOrigin)
	if b.view.IsLargeFleet() {
		interval = max(interval, largeSweepTimePerOrigin)
	}
	if elapsed := now.Sub(b.sweptAt); elapsed < 0 || elapsed >= interval*time.Duration(len(b.origins)) {
		b.markAll()
		b.sweptAt = now
	}
	for ; now.Sub(b.sweptAt) >= interval; b.sweptAt = b.sweptAt.Add(interval) {
		b.sweepIndex = (b.sweepIndex + 1) % len(b.origins)
		b.markOrigin(b.origins[b.sweepIndex])
	}
}

func (b *ViewBuilder) readDirtyOrigins(state *machine.View) []plan.Origin {
	origins := make([]plan.Origin, len(b.dirty))
	for index, realm := range b.dirty {
		stored, _ := state.Origin(realm)
		origins[index] = convertOrigin(stored)
	}
	return origins
}

func (b *ViewBuilder) listChangedMirrors() (changed []*plan.MirrorReport) {
	for _, origin := range b.dirty {
		if report, found := b.Reporter.BuildMirrorReport(origin); found && plan.ClassifyMirrorChange(b.view.Local.FindMirror(origin), &report) != plan.Unchanged {
			changed = append(changed, new(report))
		}
	}
	return changed
}

func (b *ViewBuilder) listChangedLinks(hasQuorum bool) (changed []*plan.LinkReport, removed []plan.LinkID) {
	// The offers of an uplink also depend on the origins that it relays.
	for _, uplink := range b.Policy.Uplinks {
		b.markOrigin(uplink.Realm)
	}
	for _, realm := range b.dirty {
		reported, reports := b.view.Local.ListLinks(realm), b.Reporter.BuildLinkReports(realm, hasQuorum)
		for _, previous := range reported {
			if !slices.ContainsFunc(reports, func(report plan.LinkReport) bool { return report.LinkID == previous.LinkID }) {
				removed = append(removed, previous.LinkID)
			}
		}
		for _, report := range reports {
			isReported := func(previous *plan.LinkReport) bool {
				return previous.LinkID == report.LinkID && plan.ClassifyLinkChange(previous, &report) == plan.Unchanged
			}
			if !slices.ContainsFunc(reported, isReported) {
				changed = append(changed, new(report))
			}
		}
	}
	return changed, removed
}
