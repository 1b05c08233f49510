package machine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/log/eventlog"
	"github.com/kolvana/realmlog/internal/log/history"
	"github.com/kolvana/realmlog/internal/replay"
	"github.com/kolvana/realmlog/internal/store/mergelog"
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

// listHolders returns the members that store each part of positions. Those of a part are nil if all do.
func (v *View) listHolders(found *source, positions eventlog.Range) (nodes []string, later []replay.Holders) {
	index := v.state.findHistory(found.name)
	if index < 0 {
		return nil, nil
	}
	mirrored := v.state.histories[index]
	segment := mirrored.Placement.FindSegment(positions.First, mirrored.Watermark)
	for nodes = segment.Nodes; segment.End.Position < positions.Last; {
		first := segment.End.Position + 1
		segment = mirrored.Placement.FindSegment(first, mirrored.Watermark)
		later = append(later, replay.Holders{First: first, Nodes: segment.Nodes})
	}
	return nodes, later
}

// addLog adds found to the plan, and returns the last of positions that the plan can have. The first must be readable.
func (p *planner) addLog(found *source, positions eventlog.Range) (_ api.Position, err error) {
	positions.Last = min(positions.Last, found.readable)
	log := replay.Log{Name: found.name, Realm: found.realm}
	log.Nodes, log.LaterHolders = p.view.listHolders(found, positions)
	log.Lineage, err = p.view.loadReaderLineage(found, positions.Last)
	p.Logs = append(p.Logs, log)
	return positions.Last, err
}

// finishPlan sets the cursor at the end of the window, and advances start to it.
func (p *planner) finishPlan(start *history.Token) (err error) {
	ends := make([]api.Position, len(p.Logs))
	for _, run := range p.Runs {
		ends[run.LogIndex] = run.Last
	}
	// In this order, a token without points grows only at its end.
	indexes := make([]int, len(p.Logs))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Or(strings.Compare(p.Logs[a].Realm, p.Logs[b].Realm), a-b) })
	for _, index := range indexes {
		log := &p.Logs[index]
		start.AdvanceTo(history.Point{Realm: log.Realm, History: log.Lineage.FindHistory(ends[index]), Position: ends[index]})
		err = cmp.Or(err, p.view.markIfFiltered(start, log.Realm))
	}
	p.Cursor = p.offset + p.window.last
	start.Realm, start.History, start.Cursor, start.Offset = p.request.Replay.Realm, p.History, p.Cursor, p.offset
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
	err = p.finishPlan(&r.token)
	p.Token = r.token.Encode()
	return err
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
	if err := cmp.Or(err, p.finishPlan(&r.token)); err != nil {
		return err
	}
	p.Token, err = r.encodeToken(p.window.last)
	return err
}

// addRuns takes the spans of the inputs of m in the order of their cursors. It shortens the window if one does not fit the plan.
func (p *planner) addRuns(m *merger) (err error) {
	type plannedInput struct {
		*mergeInput
		logIndex int
		// plannedEnd is the last position that the plan can have, or 0 before the log is added.
		plannedEnd api.Position
	}
	inputs := make([]plannedInput, int(firstMirrorIndex)+len(p.view.state.histories))
	for _, input := range m.inputs {
		if p.request.Grants.AllowsAny(input.realm + "/") {
			inputs[input.id].mergeInput = input
		}
	}
	visitErr := m.order.VisitSpans(p.window.after, func(id mergelog.Source, span mergelog.Span) bool {
		input := &inputs[id]
		if input.mergeInput == nil || input.first > min(input.base+api.Position(span.Last), input.last) {
			return span.CursorOf(span.Last) < p.window.last
		}
		if input.plannedEnd == 0 && input.first <= input.readable && len(p.Runs) < replay.MaxPlanRuns {
			input.logIndex = len(p.Logs)
			if input.plannedEnd, err = p.addLog(&input.source, eventlog.Range{First: input.first, Last: input.last}); err != nil {
				return false
			}
		}
		spanEnd := min(input.base+api.Position(span.Last), input.last)
		if input.first <= input.plannedEnd && len(p.Runs) < replay.MaxPlanRuns {
			run := replay.Run{LogIndex: input.logIndex, First: input.first, Last: min(spanEnd, input.plannedEnd)}
			run.FirstCursor = p.offset + span.CursorOf(uint64(input.first-input.base))
			p.Runs, input.first = append(p.Runs, run), run.Last+1
		}
		if input.first <= spanEnd {
			p.window.last = span.CursorOf(uint64(input.first-input.base)) - 1
			if len(p.Runs) == 0 {
				err = input.newBehindError()
			}
		}
		return span.CursorOf(span.Last) < p.window.last
	})
	return cmp.Or(err, visitErr)
}
