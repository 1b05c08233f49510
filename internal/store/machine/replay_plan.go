package machine

import (
	"cmp"
	"container/heap"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
)

// PlanReplay is replay.Source.PlanReplay without Mirror. The plan has only committed
// events, even with Stale, and fails with ErrMirrorBehind unless this node can read the first.
func (v *View) PlanReplay(request replay.PlanRequest) (_ replay.Plan, err error) {
	defer v.startRead().finishRead(&err)
	if err := ResolveEventsRequest(&request.Replay); err != nil {
		return replay.Plan{}, err
	}
	if request.Replay.Token == "" {
		return replay.Plan{}, api.Errorf(api.CodeInvalidArgument, "a plan needs the token of a page or of the previous plan")
	}
	p := planner{view: v, request: request}
	if request.Replay.Realm == "" {
		err = p.planMerged()
	} else {
		err = p.planRealm()
	}
	return p.Plan, err
}

// planner builds one plan. It starts as a page does, and like a merger works with indexes instead of cursors.
type planner struct {
	replay.Plan
	view    *View
	request replay.PlanRequest
	// window has the indexes of the plan, whose cursors are all higher by offset.
	window window
	offset api.Cursor
}

// selectWindow leaves the window empty unless request.MinEvents lie between after and head.
func (p *planner) selectWindow(after, head api.Cursor, cursors *cursorEncoding) error {
	p.Head = uint64(head)
	if p.Head < p.request.MinHead || head < after {
		return api.Errorf(api.CodeUnavailable, "this node has committed %d events of the replay, and another has %d", head, max(p.request.MinHead, uint64(after)))
	}
	if uint64(head-after) < p.request.MinEvents {
		return nil
	}
	maxEvents := min(cmp.Or(p.request.MaxEvents, replay.MaxPlanEvents), replay.MaxPlanEvents)
	for _, candidate := range cursors.current() {
		if after < candidate.last {
			p.window, p.offset = window{after: after, last: min(head, after+api.Cursor(maxEvents), candidate.last)}, candidate.offset
			break
		}
	}
	return nil
}

// listHolders returns the members that store a prefix of positions, or nil if all do, and the end of that prefix.
func (v *View) listHolders(found *source, positions eventlog.Range) (nodes []string, last api.Position) {
	index := v.state.findHistory(found.name)
	if index < 0 {
		return nil, positions.Last
	}
	mirrored := &v.state.histories[index]
	segment := mirrored.Placement.FindSegment(positions.First, mirrored.Watermark)
	return segment.Nodes, min(positions.Last, segment.End.Position)
}

// addLog adds found to the plan, and returns the last of positions that the plan can have. The first must be readable.
func (p *planner) addLog(found *source, positions eventlog.Range) (api.Position, error) {
	positions.Last = min(positions.Last, found.readable)
	nodes, last := p.view.listHolders(found, positions)
	lineage, err := p.view.loadReaderLineage(found, last)
	p.Logs = append(p.Logs, replay.Log{Name: found.name, Realm: found.realm, Lineage: lineage, Nodes: nodes})
	return last, err
}

// finishPlan sets the cursor at the end of the window, and the token that continues start there.
func (p *planner) finishPlan(start *history.Token) (err error) {
	ends := make([]api.Position, len(p.Logs))
	for _, run := range p.Runs {
		ends[run.LogIndex] = run.Last
	}
	for index, log := range p.Logs {
		start.AdvanceTo(history.Point{Realm: log.Realm, History: log.Lineage.FindHistory(ends[index]), Position: ends[index]})
		err = cmp.Or(err, p.view.markIfFiltered(start, log.Realm))
	}
	p.Cursor = p.offset + p.window.last
	start.Realm, start.History, start.Cursor, start.Offset = p.request.Replay.Realm, p.History, p.Cursor, p.offset
	p.Token = start.Encode()
	return err
}

func (p *planner) planRealm() error {
	r := &realmReplay{view: p.view, request: p.request.Replay}
	err := r.resolveStart()
	if err == nil {
		err = p.selectWindow(r.request.After, api.Cursor(r.found.committed), r.cursors)
	}
	if err != nil || p.window.isEmpty() || !r.request.Filter.SelectsRealm(r.found.realm) || !p.request.Grants.AllowsAny(r.found.name+"/") {
		return err
	}
	first := api.Position(p.window.after + 1)
	if first > r.found.readable {
		return r.found.newBehindError()
	}
	last, err := p.addLog(&r.found, eventlog.Range{First: first, Last: api.Position(p.window.last)})
	if err != nil {
		return err
	}
	p.Runs = []replay.Run{{First: first, Last: last, FirstCursor: p.offset + api.Cursor(first)}}
	p.window.last, p.History = api.Cursor(last), p.Logs[0].Lineage.Latest()
	return p.finishPlan(&r.token)
}

func (p *planner) planMerged() error {
	r := &mergedReplay{view: p.view, order: p.view.newOrder(), request: p.request.Replay}
	err := r.resolveStart()
	if err == nil {
		err = p.selectWindow(r.request.After, r.order.End(), r.cursors)
	}
	if err != nil || p.window.isEmpty() {
		return err
	}
	m := &merger{mergedReplay: r}
	if err := m.openInputs(p.window); err != nil {
		return err
	}
	prefixes := make([]logPrefix, len(m.inputs))
	for index, input := range m.inputs {
		prefixes[index] = logPrefix{input.source, input.last}
	}
	p.view.preloadLineages(prefixes)
	if err := p.addRuns(m); err != nil {
		return err
	}
	if err := r.checkPoints(); err != nil {
		return err
	}
	p.History, err = p.view.ReadOwnHistory()
	return cmp.Or(err, p.finishPlan(&r.token))
}

// addRuns takes the spans of the inputs of m in the order of their cursors. It shortens the window if one does not fit the plan.
func (p *planner) addRuns(m *merger) error {
	type plannedInput struct {
		logIndex int
		last     api.Position
	}
	planned := map[*mergeInput]plannedInput{}
	for len(m.inputs) > 0 && len(p.Runs) < replay.MaxPlanRuns {
		input := m.inputs[0]
		log, isPlanned := planned[input]
		if !isPlanned && !p.request.Grants.AllowsAny(input.realm+"/") {
			heap.Pop(m)
			continue
		}
		if !isPlanned && input.first <= input.readable {
			last, err := p.addLog(&input.source, eventlog.Range{First: input.first, Last: input.last})
			if err != nil {
				return err
			}
			log = plannedInput{len(p.Logs) - 1, last}
			planned[input] = log
		}
		if input.first > log.last && len(p.Runs) == 0 {
			return input.newBehindError()
		}
		if input.first > log.last {
			break
		}
		last := min(input.base+api.Position(input.span.Last), log.last)
		p.Runs = append(p.Runs, replay.Run{LogIndex: log.logIndex, First: input.first, Last: last, FirstCursor: p.offset + input.cursor})
		input.first = last + 1
		if err := m.advanceInput(input); err != nil {
			return err
		}
	}
	if len(m.inputs) > 0 {
		p.window.last = m.inputs[0].cursor - 1
	}
	return nil
}
