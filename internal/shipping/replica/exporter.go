package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/export"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/transfer"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine"
)

// Exporter connects package export with one node. Plan is for one caller at a time. The other methods are safe for concurrent use.
type Exporter struct {
	config   export.Config
	policy   *plan.Policy
	loadView func() *machine.View
	planner  *export.Planner
}

// NewExporter returns the Exporter of a node with the given configuration.
func NewExporter(policy *plan.Policy, acceptsLinks bool, loadView func() *machine.View) *Exporter {
	config := export.Config{Realm: policy.Realm, Rules: slices.Clone(policy.Exports), AcceptsLinks: acceptsLinks, IsUpstream: policy.IsUpstream, MayRelay: policy.MayRead}
	for _, uplink := range policy.Uplinks {
		config.Rules = append(config.Rules, api.PrefixRule{Realms: []string{uplink.Realm}, Prefixes: []string{policy.Realm + "/"}})
	}
	return &Exporter{config: config, policy: policy, loadView: loadView, planner: export.NewPlanner(config)}
}

func (e *Exporter) openOwnLog(view *machine.View) export.Snapshot {
	own, _ := view.OpenSnapshot(e.config.Realm) // The own log is always open.
	return own
}

func (e *Exporter) readPolicy(view *machine.View) (*export.Policy, error) {
	own := e.openOwnLog(view)
	return own.ReadPolicy(own.End)
}

// AwaitsPolicy reports whether the realm must record its first policy before this node takes
// links. A realm that is mirrored by then counts as a legacy realm.
func (e *Exporter) AwaitsPolicy() bool {
	if !e.config.NeedsPolicy() {
		return false
	}
	policy, _ := e.readPolicy(e.loadView())
	return policy == nil
}

// HasWork reports whether Plan can return anything before the node's role changes.
func (e *Exporter) HasWork(isLeader bool) bool {
	policy, err := e.readPolicy(e.loadView())
	isRelay := len(e.policy.Relays) > 0 && len(e.policy.Uplinks) > 0
	return isLeader && (policy != nil || err != nil || isRelay) || e.AwaitsPolicy()
}

// Plan is export.Planner.Plan for a confirmed node.
func (e *Exporter) Plan(reports *plan.View, isLeader bool) ([]api.StreamAppend, error) {
	if !e.HasWork(isLeader) {
		return nil, nil
	}
	view := e.loadView()
	mirrors, failures := view.OpenMirrorSnapshots()
	for _, origin := range view.Origins() {
		mirror, isOpen := mirrors[origin.Realm]
		if _, primary := reports.FindPrimary(origin.Realm); isOpen && primary != nil && !origin.Placement.Target().Nodes.Includes(reports.Local.Node) {
			mirror.RemoteIndexEnd = primary.IndexEnd
			mirrors[origin.Realm] = mirror
		}
	}
	own := e.openOwnLog(view)
	own.AcceptsTombstones = func(realm string) bool {
		return slices.ContainsFunc(slices.Collect(reports.LinksTo(realm)), func(link plan.CarriedLink) bool { return link.Format >= format.V4 })
	}
	appends, err := e.planner.Plan(own, mirrors, isLeader)
	return appends, errors.Join(failures, err)
}

// EnableBackgroundSteps is export.Planner.EnableBackgroundSteps.
func (e *Exporter) EnableBackgroundSteps(startTask func(func())) <-chan struct{} {
	return e.planner.EnableBackgroundSteps(startTask)
}

// ArePartitionsExported is export.Config.ArePartitionsExported for the own log.
func (e *Exporter) ArePartitionsExported(realm string, partitions []string) (bool, error) {
	return e.config.ArePartitionsExported(e.openOwnLog(e.loadView()), realm, partitions)
}

// IsPartitionRelayed reports whether the realm remote may mirror relayed from this realm, and its origin exports partition to remote.
func (e *Exporter) IsPartitionRelayed(relayed *Mirror, remote, partition string) (bool, error) {
	if !e.policy.MayRead(remote, relayed.Origin) {
		return false, nil
	}
	log, err := e.loadView().OpenSnapshot(relayed.Origin)
	if err != nil || log.Log == nil {
		return false, err
	}
	// A filtered copy lacks the policy of its origin.
	if isFiltered, err := log.IsFiltered(log.End); isFiltered || err != nil || e.mayLackPolicy(relayed) {
		return false, err
	}
	// The uplinks of this realm say nothing about the exports of the origin.
	config := e.config
	config.IsUpstream = func(string) bool { return false }
	return config.ArePartitionsExported(log, remote, []string{partition})
}

// mayLackPolicy is true while an origin that accepts links may have recorded its first policy after the end of relayed.
func (e *Exporter) mayLackPolicy(relayed *Mirror) bool {
	return e.policy.IsUpstream(relayed.Origin) && !relayed.hasCaughtUp.Load()
}

// HidesLineage is export.Config.HidesLineage for the own log.
func (e *Exporter) HidesLineage(realms []string, partition string) (bool, error) {
	return e.config.HidesLineage(e.openOwnLog(e.loadView()), realms, partition)
}

// RestrictSource limits source to what its origin exports to the realm remote. The parameter
// relayed is nil for the own log. The function propose must not block, and may lose its append.
func (e *Exporter) RestrictSource(source *transfer.Source, relayed *Mirror, remote string, propose func(api.StreamAppend)) error {
	if e.policy.IsOwnStandby(remote) {
		return nil
	}
	origin, access := e.config.Realm, export.Access{
		Remote: remote, ExpectsPolicy: e.AwaitsPolicy,
		Subscribe:     func(request export.Request) { propose(export.NewRequestAppend(e.config.Realm, request)) },
		ReadOwnPolicy: func() (*export.Policy, error) { return e.readPolicy(e.loadView()) },
	}
	if relayed != nil {
		origin = relayed.Origin
		access.ExpectsPolicy = func() bool { return e.mayLackPolicy(relayed) }
	}
	isUplink := relayed == nil && e.policy.FindUplink(remote) != nil
	log, err := e.loadView().OpenSnapshot(origin)
	if err == nil && log.Log == nil {
		err = fmt.Errorf("realm %q has no mirror of %.80q", e.config.Realm, origin)
	}
	if err != nil && isUplink {
		return nil // The whole log needs no snapshot.
	}
	source.NewFilter = func(subscriber *transfer.Subscriber, anchor event.Mark) transfer.Filter {
		// An uplink may read the whole log, but a copy that was filtered before has its own chain hash.
		if isUplink && (subscriber == nil || !subscriber.IsFiltered) {
			return nil
		}
		return log.NewFilter(access, subscriber, anchor)
	}
	return err
}

// Subscribe sets the options with which attempt accepts a filtered log.
func (e *Exporter) Subscribe(options *transfer.FetchOptions, attempt Attempt) error {
	if e.policy.FindUplink(attempt.Source.Link.Realm) == nil || e.policy.IsStandby() {
		return nil
	}
	log, end := export.NewLog(attempt.Origin.Realm, attempt.Log), attempt.Log.End()
	ids, err := e.ListSubscriberIDs()
	if err != nil {
		return err
	}
	subscriber, err := log.DescribeSubscriber(ids[0], end)
	if err != nil {
		return err
	}
	subscriber.IsCurrent = end >= attempt.Origin.Watermark.Position
	options.FilteredSink, options.Subscriber = log, subscriber
	return nil
}

// ListSubscriberIDs returns the ID of each history of the realm, the current one first.
func (e *Exporter) ListSubscriberIDs() (ids []string, err error) {
	lineage, err := e.loadView().Lineage(e.config.Realm)
	for _, incarnation := range slices.Backward(lineage) {
		ids = append(ids, incarnation.HistoryID().String())
	}
	if err == nil && len(ids) == 0 {
		err = fmt.Errorf("this node has no events of realm %q yet", e.config.Realm)
	}
	return ids, err
}

// trackCatchUp sets hasCaughtUp once the copy has what its source offered when the copy first had events. It requires mutex.
func (m *Mirror) trackCatchUp(view *plan.View) {
	local := view.Local.FindMirror(m.Origin)
	if local == nil || local.End == 0 {
		return
	}
	if m.catchUpEnd == 0 {
		m.catchUpEnd = view.FindOfferedEnd(m.Origin)
	}
	if m.catchUpEnd > 0 && local.Verified >= m.catchUpEnd {
		m.hasCaughtUp.Store(true)
	}
}
