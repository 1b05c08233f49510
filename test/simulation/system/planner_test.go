package system

import (
	"strings"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

const (
	planInterval      = 250 * time.Millisecond
	heartbeatInterval = 2 * time.Second
	leaseTimeout      = 6 * time.Second
)

// planner folds the build streams of its server and runs a scheduler while the server leads.
type planner struct {
	*server
	state  *model.State
	cursor api.Cursor
	// active is nil on a follower.
	active *scheduler.Scheduler
}

func newPlanner(owner *server) *planner {
	return &planner{server: owner, state: model.NewState(owner.realm.name)}
}

func (p *planner) runRound() {
	defer setUntil(&p.realm.isCutOff)()
	if p.node.Status().State != api.StateLeader {
		// A deposed scheduler goes on for some rounds, and races with its successor.
		if p.active != nil && p.DrawBool(0.2) {
			p.active.Close()
			p.active = nil
		}
	} else if p.active == nil {
		config := scheduler.Config{Node: p.node.Name, Nonce: p.generateID(), HeartbeatInterval: heartbeatInterval, LeaseTimeout: leaseTimeout}
		p.active = scheduler.New(config, p.state)
	}
	active := p.active
	if active == nil || p.foldLog() != nil {
		return
	}
	environment := scheduler.Environment{
		RealmTime: p.readRealmClock(), Monotonic: p.Now(), Reader: p.readStream, ReadEvents: p.readEvents, ListStreams: p.listStreams,
		ReadTopology: p.readTopology, AreExported: p.shipper.exporter.ArePartitionsExported,
	}
	for _, decision := range active.Plan(environment) {
		p.realm.sendAppendTo(p.server, decision.Appends(), clientTimeout, func(results []api.AppendResult, err error) {
			p.schedule(0, func() { active.Complete(decision, results, err, p.Now()) })
		})
	}
}

func (p *planner) foldLog() error {
	if err := p.skipDeletedEvents(); err != nil {
		return err
	}
	for view := p.View(); p.cursor < api.Cursor(view.Position()); {
		filter := api.Filter{StreamPrefix: model.StreamPrefix(p.realm.name)}
		page, err := view.ReadEvents(api.ReadEventsRequest{Realm: p.realm.name, After: p.cursor, Stale: true, Filter: filter})
		if err != nil {
			return err
		}
		for _, stored := range page.Events {
			p.node.CheckError(p.state.Apply(stored))
		}
		p.cursor = page.Cursor
	}
	return nil
}

func (p *planner) readStream(request api.ReadStreamRequest) (api.StreamPage, error) {
	page, err := p.View().ReadStream(request)
	return page, convertFault(err)
}

// readEvents may read deleted events. Without them, the search for late events could only wait.
func (p *planner) readEvents(request api.ReadEventsRequest) (api.EventPage, error) {
	p.realm.isCutOff = false
	defer func() { p.realm.isCutOff = true }()
	page, err := p.View().ReadEvents(request)
	return page, convertFault(err)
}

func (p *planner) listStreams(request api.ListStreamsRequest) (api.StreamList, error) {
	list, err := p.View().ListStreams(request)
	return list, convertFault(err)
}

func convertFault(err error) error {
	if isCausedByFault(err) {
		return api.AsError(err, api.CodeUnavailable)
	}
	return err
}

func (p *planner) readTopology() (model.Topology, error) {
	status := api.Status{FormatVersion: int(p.View().FormatVersion()), Position: p.View().Position()}
	status.Clock.Time = p.readRealmClock()
	for _, m := range p.shipper.mirrors {
		if strings.HasPrefix(m.Origin, idleOriginPrefix) {
			continue
		}
		// No realm counts as cut off, so every want waits for the rebuilds and confirmations that it needs.
		position := p.ReadablePosition(m.Origin)
		status.Mirrors = append(status.Mirrors, api.MirrorStatus{Realm: m.Origin, Position: position, SourcePosition: position, LastContact: &status.Clock.Time})
		if p.realm.isLinkedTo(p.findRealm(m.Origin)) {
			status.Links = append(status.Links, api.LinkStatus{Realm: m.Origin})
		}
	}
	return model.NewTopology(status), nil
}
