package export

import (
	"maps"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// subscriberState is what a Planner knows about one subscriber.
type subscriberState struct {
	name subscriber
	// current is nil while the first selection is planned.
	current *selection
	// scope is what the policy with version policyVersion gives the subscriber.
	scope         scope
	policyVersion api.Version
	// needs has the job and partition streams that may lack a grant. It accounts for the catalog
	// with catalogVersion, and for mirror, the subscriber's own log, up to position examined.
	needs          map[string]bool
	catalogVersion api.Version
	mirror         *Log
	examined       api.Position
	// firstRefusal is 0, or at most the position of the first request in mirror for a partition that may
	// not be granted. Another catalog can permit it, so the mirror is then examined again from there.
	firstRefusal api.Position
	// step is nil unless an earlier plan has left one unfinished, which then owns needs.
	step *subscriberStep
}

func newSubscriberState(name subscriber) *subscriberState {
	return &subscriberState{name: name, needs: map[string]bool{}, policyVersion: api.NoStream, catalogVersion: api.NoStream}
}

// findResumePosition returns the position of mirror up to which needs has every request.
func (s *subscriberState) findResumePosition() api.Position {
	if s.firstRefusal > 0 {
		return s.firstRefusal - 1
	}
	return s.examined
}

func (p *plan) refreshSubscribers() error {
	floor := p.own.events.Checkpoint().Floor.Position
	bounds := eventlog.Range{First: max(p.subscribersEnd, floor) + 1, Last: p.own.End}
	changes, err := p.own.events.FindPrefixPositions(p.own.realm+selectionsName, bounds, 1, func(string) (bool, error) { return true, nil })
	if len(changes) > 0 || p.subscribersEnd < floor {
		err = p.loadSubscribers()
	}
	if err == nil {
		p.subscribersEnd = p.own.End
	}
	return err
}

func (p *plan) loadSubscribers() error {
	names, err := p.own.listSubscribers("", p.own.End)
	for index, name := range names {
		if index == len(p.subscribers) || p.subscribers[index].name != name {
			p.subscribers = slices.Insert(p.subscribers, index, newSubscriberState(name))
		}
		current, err := p.own.readLastSelection(name, p.own.End, p.subscribers[index].current)
		if err != nil {
			return err
		}
		p.subscribers[index].current = current
	}
	return err
}

// updateScope brings state.scope up to date. It reads no log.
func (p *plan) updateScope(state *subscriberState) {
	realm := state.name.realm()
	if state.policyVersion != p.policy.version {
		state.scope, state.policyVersion = scope{Prefixes: p.policy.Rules.ListPrefixes(realm)}, p.policy.version
		for _, implied := range []scope{p.own.newSystemScope(state.name), p.own.newRequestScope(realm), {Streams: []string{p.own.realm + subscribersName + realm}}} {
			state.scope = state.scope.unite(implied)
		}
	}
}

// updateNeeds brings state.scope and state.needs up to date.
func (p *plan) updateNeeds(state *subscriberState) error {
	realm := state.name.realm()
	p.updateScope(state)
	if state.scope.hasPrefix(p.own.realm + "/") {
		return nil
	}
	if state.catalogVersion != p.catalog.version {
		state.catalogVersion = p.catalog.version
		state.examined, state.firstRefusal = state.findResumePosition(), 0
		for _, stream := range p.own.listJobNeeds(p.catalog.jobs, realm) {
			state.needs[stream] = true
		}
	}
	mirror, isMirrored := p.mirrors[realm]
	if !isMirrored {
		return nil
	}
	if state.mirror != mirror.Log {
		state.mirror, state.examined, state.firstRefusal = mirror.Log, state.current.findExamined(mirror), 0
	}
	bounds := eventlog.Range{First: state.examined + 1, Last: mirror.findIndexedEnd()}
	if bounds.First > bounds.Last {
		return nil
	}
	err := p.own.visitPartitionNeeds(mirror.Log, bounds, func(name string) {
		if mayGrantPartition(p.policy, p.catalog, realm, name) {
			state.needs[model.PartitionStream(name)] = true
		} else if state.firstRefusal == 0 {
			state.firstRefusal = bounds.First
		}
	})
	if err == nil {
		state.examined = bounds.Last
	}
	return err
}

// findExamined returns the position of s.Examined if mirror has that history, and otherwise 0. It accepts a nil selection.
func (s *selection) findExamined(mirror Snapshot) api.Position {
	if s == nil {
		return 0
	}
	if mark := event.ReadMark(bincodec.NewReader(s.Examined)); mirror.events.Contains(mark) {
		return mark.Position
	}
	return 0
}

// listNewGrants removes the granted streams from state.needs, and returns grants for at most maxPlanEvents of the others, by stream.
func (p *plan) listNewGrants(state *subscriberState) (map[string]api.NewEvent, error) {
	if len(state.needs) == 0 {
		return nil, nil
	}
	grants := map[string]api.NewEvent{}
	for _, stream := range slices.Sorted(maps.Keys(state.needs)) {
		grantStream := p.own.formatGrantStream(state.name, stream)
		isGranted, err := p.own.hasStream(grantStream, p.own.End)
		if isGranted {
			delete(state.needs, stream)
			continue
		}
		granted := api.NewEvent{Type: "StreamGranted", Data: model.Encode(grant{Stream: stream})}
		if err == nil && state.current != nil {
			granted.Seal, err = state.current.covers(stream)
		}
		if err != nil || len(grants) == maxPlanEvents {
			return grants, err
		}
		// Its backfill would never end, and later grants would wait for it. It stays in needs, in case the objects are copied back.
		if state.current != nil && !granted.Seal && p.own.updateLostStream(stream, p.own.End) {
			continue
		}
		grants[grantStream] = granted
	}
	return grants, nil
}

func (p *plan) addSubscriber(request Request) error {
	state := newSubscriberState(request.subscriber())
	needsErr := p.updateNeeds(state)
	grants, err := p.listNewGrants(state)
	if err != nil {
		return err
	}
	if isLost, err := p.own.hasLostUntimedEnd(request); err != nil {
		return err
	} else if isLost {
		request.UntimedEnd, request.NeedsBackfill = 0, true
	}
	first := selection{scope: state.scope, UntimedEnd: request.UntimedEnd, VerbatimEnd: request.VerbatimEnd}
	if request.NeedsBackfill {
		first.Backfill = &backfill{Covered: p.own.newSystemScope(state.name)}
	}
	state.markExamined(&first, grants)
	p.addSelection(state, api.NoStream, &first, grants)
	return needsErr
}

// planNextSelection returns the subscriber's next selection, or nil if none is due. It does not modify p. A changed scope
// applies at once, also if the subscriber's log is unreadable. New grants wait for a backfill, which they would restart.
func (p *plan) planNextSelection(state *subscriberState) (_ *selection, grants map[string]api.NewEvent, err error) {
	needsErr := p.updateNeeds(state)
	current, next := state.current, selection{scope: state.scope, Examined: state.current.Examined}
	hasSameScope := current.equals(&next.scope)
	if hasSameScope && current.Backfill != nil {
		next.Backfill, err = current.planNextRound(p.own.End)
	} else {
		grants, err = p.listNewGrants(state)
		if err == nil && hasSameScope && len(grants) == 0 {
			return nil, nil, needsErr
		}
		next.Backfill = current.planBackfill(&next.scope, grants)
	}
	if err != nil {
		return nil, nil, err
	}
	state.markExamined(&next, grants)
	return &next, grants, needsErr
}

// planBackfill returns the first round, which has no slots, after a change from s to the scope next with grants, or nil.
func (s *selection) planBackfill(next *scope, grants map[string]api.NewEvent) *backfill {
	covered, coveredEnd := s.describeCovered()
	_, added := next.split(covered)
	isNeeded := s.Backfill != nil || !added.isEmpty()
	for _, granted := range grants {
		isNeeded = isNeeded || !granted.Seal
	}
	if !isNeeded {
		return nil
	}
	return &backfill{Covered: covered.intersect(next), CoveredGrantsEnd: coveredEnd}
}

// markExamined advances next.Examined if grants cover all needs.
func (s *subscriberState) markExamined(next *selection, grants map[string]api.NewEvent) {
	if s.mirror != nil && len(grants) == len(s.needs) {
		// Without the mark, the next leader only examines more.
		if mark, err := s.mirror.events.MarkAt(s.findResumePosition()); err == nil {
			next.Examined = event.AppendMark(nil, mark)
		}
	}
}

func (p *plan) addSelection(state *subscriberState, expected api.Version, next *selection, grants map[string]api.NewEvent) {
	for _, stream := range slices.Sorted(maps.Keys(grants)) {
		p.addRecord(stream, api.NoStream, grants[stream])
	}
	if next.Backfill != nil {
		next.Backfill.FirstSlot, p.slotCount = p.firstSlot, max(p.slotCount, next.Backfill.SlotCount)
	}
	p.addRecord(p.own.formatSelectionStream(state.name), expected, api.NewEvent{Type: "StreamsSelected", Data: model.Encode(next)})
}
