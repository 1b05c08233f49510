package system

import (
	"errors"
	"reflect"
	"slices"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/replay"
)

// maxPlannedEvents keeps the check of a plan within one ordinary page.
const maxPlannedEvents = 60

var errNotFetched = errors.New("no node has answered the fetch")

// checkPlan plans the merged order after start on this node, fetches its runs from
// any node that answers, and compares the result with an ordinary page.
func (c readCheck) checkPlan(start api.EventPage) error {
	plan, err := c.view.PlanReplay(replay.PlanRequest{Replay: api.ReadEventsRequest{Token: start.Token, Stale: c.isStale}, MaxEvents: maxPlannedEvents})
	if err != nil || len(plan.Runs) == 0 {
		return err
	}
	var planned []api.Event
	for runs := plan.Runs; len(runs) > 0; {
		groups, err := c.fetchRuns(plan.Logs, runs)
		if errors.Is(err, errNotFetched) {
			return nil
		}
		for index := 0; err == nil && index < len(groups); index++ {
			var events []api.Event
			events, err = decodeRun(groups[index], plan.Logs[runs[index].LogIndex], runs[index])
			planned = append(planned, events...)
		}
		if err != nil {
			return err
		}
		c.counts["further_groups"] += len(groups) - 1
		runs = runs[len(groups):]
	}
	page, err := c.readMergedPage(start.Cursor, maxPlannedEvents, map[string]api.Position{})
	if err != nil {
		return err
	}
	isBeyondEither := func(stored api.Event) bool { return stored.Cursor > min(page.Cursor, plan.Cursor) }
	planned, expected := slices.DeleteFunc(planned, isBeyondEither), slices.DeleteFunc(page.Events, isBeyondEither)
	if !slices.EqualFunc(planned, expected, func(a, b api.Event) bool { return reflect.DeepEqual(a, b) }) {
		c.Failf("merged order: the plan of node %s after cursor %d yields %d events that differ from the %d of a page", c.node.Name, start.Cursor, len(planned), len(expected))
	}
	c.counts["verified_plans"]++
	return nil
}

// fetchRuns returns the groups of the leading runs, from one call. It starts at a node that depends on the runs, so that it draws no random number.
func (c readCheck) fetchRuns(logs []replay.Log, runs []replay.Run) ([]replay.Group, error) {
	var ranges []replay.FetchRequest
	for _, run := range runs {
		log := logs[run.LogIndex]
		ranges = append(ranges, replay.FetchRequest{Log: log.Name, First: run.First, Last: run.Last, History: log.Lineage.FindHistory(run.Last)})
	}
	request := ranges[0]
	request.Encodings, request.Further = []replay.Encoding{replay.EncodingBlocks, replay.EncodingSelection}, ranges[1:]
	for offset := range c.realm.Nodes {
		source := c.realm.servers[c.realm.Nodes[(int(runs[0].FirstCursor%1024)+offset)%len(c.realm.Nodes)]]
		if source == nil || !source.node.IsRunning() || source.node.Status().Damaged || source.View().Position() == 0 {
			continue
		}
		group, err := source.View().FetchGroup(request, nil)
		if code := api.CodeOf(err); isCausedByFault(err) || code == api.CodeUnavailable || code == api.CodeUnknownRealm {
			c.counts["refused_fetches"]++
			continue
		}
		return append([]replay.Group{group}, group.Further...), err
	}
	return nil, errNotFetched
}

func decodeRun(group replay.Group, log replay.Log, run replay.Run) ([]api.Event, error) {
	events, err := group.DecodeEvents()
	events = slices.DeleteFunc(events, func(stored api.Event) bool {
		return stored.Position < run.First || stored.Position > run.Last || stored.Stream == event.PlaceholderStream
	})
	log.Lineage.AssignHistories(events)
	for index := range events {
		events[index].Cursor = run.FindCursor(events[index].Position)
	}
	event.RestoreResent(events)
	return events, err
}
