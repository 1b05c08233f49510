package export

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/format"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/replay"
)

// subscriberState is what a Planner knows about one subscriber.
type subscriberState struct {
	name subscriber
	// current is nil while the first selection is planned.
	current *selection
	// scope is what the policy with version policyVersion gives the subscriber at the format scopeFormat.
	scope         scope
	policyVersion api.Version
	scopeFormat   format.Version
	// needs has the job, partition and output streams that may lack a grant. It accounts for the catalog
	// with catalogVersion, and for mirror, the subscriber's own log, up to position examined.
	needs          map[string]bool
	catalogVersion api.Version
	mirror         *Log
	examined       api.Position
	// firstRefusal is 0, or at most the position of the first request in mirror for a partition that may
	// not be granted. Another catalog can permit it, so the mirror is then examined again from there.
	firstRefusal api.Position
	// step is nil unless an earlier plan has left one unfinished, which then owns needs.
	step *step[selectionPlan]
}

// selectionPlan is the result of a step for one subscriber, which works on a copy of its state. next is nil if no selection is due.
type selectionPlan struct {
	state  subscriberState
	next   *selection
	grants map[string]api.NewEvent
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

// refreshSubscribers reads the selections that have changed since the last plan.
func (p *plan) refreshSubscribers() (err error) {
	var changed []subscriber
	if floor := p.own.events.Checkpoint().Floor.Position; p.subscribersEnd == 0 || p.subscribersEnd < floor {
		changed, err = p.own.listSubscribers("", p.own.End)
	} else {
		prefix := p.own.realm + selectionsName
		_, err = p.own.events.FindPrefixPositions(prefix, eventlog.Range{First: p.subscribersEnd + 1, Last: p.own.End}, maxPlanEvents, func(stream string) (bool, error) {
			changed = append(changed, subscriber(strings.Clone(strings.TrimPrefix(stream, prefix))))
			return false, nil
		})
	}
	if err != nil {
		return err
	}
	for _, name := range changed {
		index, found := slices.BinarySearchFunc(p.subscribers, name, func(state *subscriberState, name subscriber) int { return cmp.Compare(state.name, name) })
		if !found {
			p.subscribers = slices.Insert(p.subscribers, index, newSubscriberState(name))
		}
		current, err := p.own.readLastSelection(name, p.own.End, p.subscribers[index].current)
		if err != nil {
			return err
		}
		p.subscribers[index].current = current
	}
	p.subscribersEnd = p.own.End
	return nil
}

// advanceSubscriber adds the subscriber's next selection, if one is due and needs no further read.
func (p *plan) advanceSubscriber(state *subscriberState) error {
	p.updateScope(state)
	if current := state.current; p.isOutdated(state) {
		// This needs no step, so a removed prefix ends at once, also while the subscriber's log is unreadable.
		next := &selection{scope: state.scope, Examined: current.Examined, Backfill: current.planBackfill(&state.scope, nil)}
		p.addSelection(state, current.version, next, nil)
		return nil
	}
	isAdded, err := p.collectStep(state)
	if isAdded || state.step != nil || !p.needsStep(state) {
		return err
	}
	copied := *state
	state.step = startStep(p.Planner, func(planned *selectionPlan) (_ bool, err error) {
		planned.state = copied
		planned.next, planned.grants, err = p.planNextSelection(&planned.state)
		return planned.next != nil, err
	})
	_, stepErr := p.collectStep(state)
	return errors.Join(err, stepErr)
}

// needsStep reports whether anything has changed that can give the subscriber another selection. It reads no log.
func (p *plan) needsStep(state *subscriberState) bool {
	mirror, isMirrored := p.mirrors[state.name.realm()]
	switch {
	case state.current.Backfill != nil || len(state.needs) > 0:
		return true
	case state.scope.hasPrefix(p.own.realm + "/"):
		return false
	case state.catalogVersion != p.catalog.version || isMirrored && state.mirror != mirror.Log:
		return true
	case !isMirrored:
		return false
	}
	bounds := mirror.findUnexamined(state.examined)
	state.examined = bounds.First - 1
	return bounds.First <= bounds.Last
}

// collectStep clears state.step if that has ended. It adds the step's selection unless the last selection or the policy has changed since its start.
func (p *plan) collectStep(state *subscriberState) (isAdded bool, _ error) {
	ended := state.step
	if !ended.isReady() {
		return false, nil
	}
	planned := ended.result
	isAdded = planned.next != nil && planned.state.current.version == state.current.version && planned.state.policyVersion == state.policyVersion
	planned.state.current = state.current
	*state = planned.state
	p.updateScope(state)
	if isAdded {
		p.addSelection(state, state.current.version, planned.next, planned.grants)
	}
	return isAdded, ended.err
}

// updateScope brings state.scope up to date. It reads no log.
func (p *plan) updateScope(state *subscriberState) {
	if p.isCurrent(state) {
		return
	}
	realm := state.name.realm()
	state.policyVersion, state.scopeFormat = p.policy.version, p.own.Format
	state.scope = scope{Prefixes: p.policy.Rules.ListPrefixes(realm)}
	for _, implied := range []scope{p.own.newSystemScope(state.name), p.own.newRequestScope(realm), {Streams: []string{p.own.realm + subscribersName + realm}}} {
		state.scope = state.scope.unite(implied)
	}
	if p.own.Format >= format.V3 {
		state.scope = state.scope.unite(scope{Prefixes: []string{p.own.realm + realmRecordsName}})
	}
	state.scope.OmitsPages = p.own.Format >= format.V4 && state.scope.hasStream(p.own.realm+replay.CheckpointPagesSuffix) && !state.scope.hasPrefix(p.own.realm+"/")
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
	bounds := mirror.findUnexamined(state.examined)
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
	for streams := slices.Sorted(maps.Keys(state.needs)); len(streams) > 0; streams = streams[1:] {
		stream := streams[0]
		if output, err := p.findUnselectedOutput(state, stream); err != nil {
			return grants, err
		} else if output != "" && !state.needs[output] {
			state.needs[output] = true
			streams = append(streams, output)
		}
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
		// The checkpoint supplies the lost events of a job, but not the outputs of a partition.
		kind, _ := p.own.splitBuildStream(stream)
		if kind != model.KindJob && !granted.Seal && p.own.updateLostStream(stream, p.own.End) {
			continue
		}
		grants[grantStream] = granted
	}
	return grants, nil
}

// findUnselectedOutput returns the output of the instance that the partition with stream keeps in use during a
// rebuild, unless the subscriber gets it already, or else "". A grant of the partition selects only later outputs.
func (p *plan) findUnselectedOutput(state *subscriberState, stream string) (string, error) {
	kind, path := p.own.splitBuildStream(stream)
	if kind != model.KindPartition || p.own.Format < format.V4 || state.scope.hasStream(stream) {
		return "", nil
	}
	reader, name := p.own.newReader(p.own.End), p.own.realm+"/"+path
	head, err := reader.ReadPartition(name)
	if err != nil || head.IsInstance(head.RunID) {
		return "", model.IgnoreLost(err)
	}
	instance, err := reader.ReadInstance(name, head)
	if err != nil || instance.Output == nil || instance.Output.URI != "" {
		return "", err
	}
	output := model.KindOutput.Stream(p.own.realm, instance.RunID)
	if state.current != nil {
		if isSelected, err := state.current.selects(output); isSelected || err != nil {
			return "", err
		}
	}
	return output, nil
}

// addSubscriber adds the first selection of request, or starts to plan it.
func (p *plan) addSubscriber(request Request) error {
	name := request.subscriber()
	if previous := p.firstSteps[name]; previous == nil || previous.isReady() && !p.isCurrent(&previous.result.state) {
		p.firstSteps[name] = startStep(p.Planner, func(planned *selectionPlan) (_ bool, err error) {
			planned.state = *newSubscriberState(name)
			planned.next, planned.grants, err = p.planFirstSelection(&planned.state, request)
			return planned.next != nil, err
		})
	}
	ended := p.firstSteps[name]
	if !ended.isReady() {
		return nil
	}
	delete(p.firstSteps, name)
	if planned := ended.result; planned.next != nil {
		p.addSelection(&planned.state, api.NoStream, planned.next, planned.grants)
	}
	return ended.err
}

// isCurrent reports whether state.scope is up to date.
func (p *plan) isCurrent(state *subscriberState) bool {
	return state.policyVersion == p.policy.version && state.scopeFormat == p.own.Format
}

// planFirstSelection does not modify p. It returns a selection also if the subscriber's log is unreadable.
func (p *plan) planFirstSelection(state *subscriberState, request Request) (_ *selection, grants map[string]api.NewEvent, err error) {
	needsErr := p.updateNeeds(state)
	if grants, err = p.listNewGrants(state); err != nil {
		return nil, nil, err
	}
	if isLost, err := p.own.hasLostUntimedEnd(request); err != nil {
		return nil, nil, err
	} else if isLost {
		request.UntimedEnd, request.NeedsBackfill = 0, true
	}
	first := selection{scope: state.scope, UntimedEnd: request.UntimedEnd, VerbatimEnd: request.VerbatimEnd}
	if request.NeedsBackfill {
		first.Backfill = &backfill{Covered: p.own.newSystemScope(state.name)}
	} else if request.UntimedEnd > 0 {
		if first.Backfill, err = p.planFirstBackfill(state.name, state.scope); err != nil {
			return nil, nil, err
		} else if first.Backfill != nil {
			grants = nil // They follow the backfill.
		}
	}
	state.markExamined(&first, grants)
	return &first, grants, needsErr
}

// planNextSelection returns the next selection with the same scope, or nil if none is due. It does not modify p.
// New grants wait for a backfill, which they would restart.
func (p *plan) planNextSelection(state *subscriberState) (_ *selection, grants map[string]api.NewEvent, err error) {
	needsErr := p.updateNeeds(state)
	current, next := state.current, selection{scope: state.scope, Examined: state.current.Examined}
	if current.Backfill != nil {
		next.Backfill, err = current.planNextRound(p.own)
	} else {
		grants, err = p.listNewGrants(state)
		if err == nil && len(grants) == 0 {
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
	next.sendsGrantedOutput = next.Backfill != nil && state.current != nil && state.current.sendsGrantedOutput && state.current.Backfill != nil
	// Without grants, a running step may own state.needs.
	next.sendsGrantedOutput = next.sendsGrantedOutput || len(grants) > 0 && p.grantsOutput(state, grants)
	for _, stream := range slices.Sorted(maps.Keys(grants)) {
		p.addRecord(stream, api.NoStream, grants[stream])
	}
	if next.Backfill != nil {
		next.Backfill.FirstSlot, p.slotCount = p.firstSlot, max(p.slotCount, next.Backfill.SlotCount)
	}
	next.redactsRecords = p.needsRedactedRecords(&next.scope)
	next.sendsGrantedOutput = next.sendsGrantedOutput && next.redactsRecords
	p.addRecord(p.own.formatSelectionStream(state.name), expected, api.NewEvent{Type: "StreamsSelected", Data: next.encode()})
}

// needsRedactedRecords reports whether the realm can hide the inputs of the records in streams, and has any to hide.
func (p *plan) needsRedactedRecords(streams *scope) bool {
	return p.own.Format >= format.V3 && !streams.hasPrefix(model.KindPartition.Stream(p.own.realm, ""))
}

// isOutdated reports whether the last selection of the subscriber sends other streams or fields than the policy allows.
func (p *plan) isOutdated(state *subscriberState) bool {
	return !state.current.equals(&state.scope) || p.needsRedactedRecords(&state.scope) && !state.current.redactsRecords
}

// grantsOutput reports whether grants has one for an output stream in state.needs.
func (p *plan) grantsOutput(state *subscriberState, grants map[string]api.NewEvent) bool {
	for stream := range state.needs {
		if kind, _ := p.own.splitBuildStream(stream); kind == model.KindOutput && grants[p.own.formatGrantStream(state.name, stream)].Type != "" {
			return true
		}
	}
	return false
}
