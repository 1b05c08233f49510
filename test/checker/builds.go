package checker

import (
	"slices"
	"strings"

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
// A partition is tainted as soon as a taint reaches its run, also before its stream records that.
func (c *originCheck) checkBuildQuery(operation *Operation) {
	query := operation.BuildQuery
	c.checkTaintIsPermanent(operation)
	taintPosition := c.log.invalidations.positions[query.RunID]
	isTainted := query.State == string(api.PartitionTainted) && taintPosition > 0
	causesState := func(position api.Position) bool {
		eventType := c.log.attributes[position-1].eventType.Value()
		return (isTainted || slices.Contains(statesByLastType[eventType], query.State)) && c.log.partitionRunIDs[position] == query.RunID
	}
	hidden := c.log.streams[query.Stream]
	mayBeEarly := c.mayBeEarlyResult(operation)
	if query.State != "" {
		version := slices.IndexFunc(hidden, causesState)
		if version < 0 {
			c.rejectOperation(PromiseBuildState, operation, "none of the %d events in the final log causes this state", len(hidden))
			return
		}
		if mayBeEarly {
			c.observeEarlyPosition(c.earlyResultFrontiers, hidden[version], operation)
		} else {
			c.observePosition(operation.Realm, hidden[version], operation)
		}
		hidden = slices.DeleteFunc(slices.Clone(hidden[version:]), causesState)
	}
	// Another realm may have made that taint itself, and not have its import yet.
	if isTainted && operation.Realm == c.origin {
		c.observePosition(operation.Realm, taintPosition, operation)
	}
	observed := c.findObservedPosition(operation.Realm, operation)
	if mayBeEarly {
		observed = max(observed, api.Position(c.earlyResultFrontiers[operation.Realm].findValueBefore(operation.Call)))
	}
	if query.State == string(api.PartitionBuilt) && operation.Realm == c.origin && 0 < taintPosition && taintPosition <= observed {
		c.rejectOperation(PromiseBuildState, operation, "the taint at position %d reaches the instance, and %d was visible before the call", taintPosition, observed)
	}
	if len(hidden) > 0 && hidden[0] <= observed {
		c.rejectOperation(PromiseBuildState, operation, "position %d changes the state, and %d was visible before the call", hidden[0], observed)
	}
}

// mayBeEarlyResult reports whether the answer of operation can be ahead of the mirror. A realm that the origin
// dials receives its partitions, and the outcomes of the wants that it has imported, ahead of a backlog.
// A backlog needs a fault or a slow host, during the call or within MaxRecovery before it.
func (c *originCheck) mayBeEarlyResult(operation *Operation) bool {
	_, name := api.SplitStream(operation.BuildQuery.Stream)
	isDialed := len(c.manifest.Links) == 0 || slices.Contains(c.manifest.Links, Link{c.origin, operation.Realm})
	if operation.Realm == c.origin || !isDialed || !strings.HasPrefix(name, "build/partition/") && !strings.HasPrefix(name, "build/want/@") {
		return false
	}
	start := operation.Call - c.limits.MaxRecovery
	return !c.manifest.HasAllFaults || c.wasHostSlow(start, operation.Return) ||
		slices.ContainsFunc(c.manifest.Faults, func(fault Fault) bool { return fault.overlaps(start, operation.Return) })
}

// checkTaintIsPermanent refuses an instance that is built after its realm has answered that it is tainted.
func (c *originCheck) checkTaintIsPermanent(operation *Operation) {
	query := operation.BuildQuery
	key := [2]string{operation.Realm, query.RunID}
	taintedTime, wasTainted := c.taintedTimes[key]
	switch {
	case query.State == string(api.PartitionTainted) && !wasTainted:
		c.taintedTimes[key] = operation.Return
	case query.State == string(api.PartitionBuilt) && wasTainted && taintedTime < operation.Call:
		c.rejectOperation(PromiseBuildState, operation, "an answer at %v has said that this instance is tainted", taintedTime)
	}
}
