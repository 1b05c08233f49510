package checker

import (
	"slices"

	"github.com/kolvana/realmlog/api"
)

var openWantStates = []string{string(api.WantPending), string(api.WantWaiting), string(api.WantRunning)}

// statesByLastType has the states that a want, run or partition may have, by the type of its last event.
var statesByLastType = map[string][]string{
	"WantCreated":         openWantStates,
	"WantCancelRequested": openWantStates,
	"WantDeadlinePassed":  openWantStates,
	"WantSatisfied":       {string(api.WantSatisfied)},
	"WantFailed":          {string(api.WantFailed)},
	"WantCanceled":        {string(api.WantCanceled)},
	"WantExpired":         {string(api.WantExpired)},

	typeRunScheduled: {string(api.RunScheduled)},
	typeRunStarted:   {string(api.RunRunning)},
	typeRunHeartbeat: {string(api.RunRunning)},
	typeRunSucceeded: {string(api.RunSucceeded)},
	typeRunFailed:    {string(api.RunFailed)},
	typeRunCanceled:  {string(api.RunCanceled)},

	"PartitionBuilding": {string(api.PartitionBuilding)},
	"PartitionBuilt":    {string(api.PartitionBuilt)},
	"PartitionFailed":   {string(api.PartitionFailed)},
	"PartitionReleased": {string(api.PartitionMissing)},
	"PartitionTainted":  {string(api.PartitionTainted)},
}

// checkBuildQuery checks the answer like a read of the item's stream: an event must
// cause the state, and the event that ends it must not have been visible before the call.
func (c *originCheck) checkBuildQuery(operation *Operation) {
	query := operation.BuildQuery
	causesState := func(position api.Position) bool {
		eventType := c.log.attributes[position-1].eventType.Value()
		return slices.Contains(statesByLastType[eventType], query.State) && c.log.partitionRunIDs[position] == query.RunID
	}
	hidden := c.log.streams[query.Stream]
	if query.State != "" {
		version := slices.IndexFunc(hidden, causesState)
		if version < 0 {
			c.rejectOperation(PromiseBuildState, operation, "none of the %d events in the final log causes this state", len(hidden))
			return
		}
		c.observePosition(operation.Realm, hidden[version], operation)
		hidden = slices.DeleteFunc(slices.Clone(hidden[version:]), causesState)
	}
	if observed := c.findObservedPosition(operation.Realm, operation); len(hidden) > 0 && hidden[0] <= observed {
		c.rejectOperation(PromiseBuildState, operation, "position %d changes the state, and %d was visible before the call", hidden[0], observed)
	}
}
