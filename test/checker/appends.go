package checker

import (
	"slices"
	"time"

	"github.com/kolvana/realmlog/api"
)

const countAcknowledgedEvents = "acknowledged_events"

// checkAcknowledgement checks an acknowledged append against the final log and earlier answers.
func (c *originCheck) checkAcknowledgement(operation *Operation) {
	request := operation.Append
	if !c.topology.hasRoute(operation.Realm, c.origin, operation.Call, operation.Return) {
		c.rejectOperation(PromiseOwnership, operation, "acknowledged while %s was unreachable", c.origin)
	}
	lastPosition, isStored := c.findAcknowledgedEvents(request, !operation.IsKurrentDB)
	if !isStored {
		c.rejectOperation(PromiseDurability, operation, "the final log lacks the events at their acknowledged versions and positions")
		return
	}
	if c.log.eventAt(lastPosition).operationID == operation.ID {
		if observed := c.findObservedPosition(c.origin, operation); lastPosition <= observed {
			c.rejectOperation(PromiseLinearizability, operation, "position %d was visible before the call", observed)
		}
		c.acknowledgementTimes = append(c.acknowledgementTimes, operation.Return)
		c.addCount(countAcknowledgedEvents, request.countEvents())
	}
	c.observePosition(c.origin, lastPosition, operation)
}

func (c *originCheck) findAcknowledgedEvents(request *Append, hasPositions bool) (lastPosition api.Position, isStored bool) {
	if len(request.Results) != len(request.Streams) {
		return 0, false
	}
	for index, part := range request.Streams {
		result := request.Results[index]
		if len(part.Events) == 0 {
			continue
		}
		if result.Stream != part.Stream || int(result.LastVersion-result.FirstVersion)+1 != len(part.Events) ||
			!c.log.hasEventsAt(part, result.FirstVersion) || hasPositions && c.log.streams[part.Stream][result.LastVersion] != result.Position {
			return 0, false
		}
		lastPosition = max(lastPosition, c.log.streams[part.Stream][result.LastVersion])
	}
	return lastPosition, lastPosition > 0
}

func (c *originCheck) checkWant(operation *Operation) {
	_, isStored := c.log.streams[c.origin+"/build/want/"+operation.WantID]
	if operation.Error == nil && !isStored {
		c.rejectOperation(PromiseDurability, operation, "the final log lacks the acknowledged want")
	} else if operation.isRefused() && isStored {
		c.rejectOperation(PromiseRefusal, operation, "the final log has the refused want")
	}
}

// checkGroup attributes each stored event of a complete group to its operation, and checks linearizability.
func (c *originCheck) checkGroup(group string) {
	positionsByOperation := map[uint64][]api.Position{}
	for _, stream := range c.log.groups[group] {
		for _, position := range c.log.streams[stream] {
			operationID := c.log.eventAt(position).operationID
			positionsByOperation[operationID] = append(positionsByOperation[operationID], position)
		}
	}
	model := groupModel{log: &c.log, streams: c.log.groups[group], writers: map[api.Position]*Operation{}, versionsByID: map[string]map[string]int{}}
	for _, operation := range c.openGroups[group] {
		isLinearizable := operation.Append != nil || operation.Realm == c.origin && !operation.Read.Stale
		if positions := positionsByOperation[operation.ID]; positions != nil && operation.Append != nil {
			c.checkWrite(operation, positions)
			delete(positionsByOperation, operation.ID)
			model.writers[positions[0]] = operation
		} else if operation.isConflict() || operation.Error == nil && isLinearizable {
			model.observers = append(model.observers, operation)
		}
	}
	delete(c.openGroups, group)
	if len(positionsByOperation) > 0 || len(model.streams) > GroupStreamCount {
		c.addViolation(PromiseNoPhantom, "streams %v have events that no operation sent; positions by operation ID: %v", model.streams, positionsByOperation)
	} else if err := model.checkLinearizability(); err != nil {
		c.addViolation(PromiseLinearizability, "group %s: %v", group, err)
	}
}

// checkWrite checks an append whose events are at positions.
func (c *originCheck) checkWrite(operation *Operation, positions []api.Position) {
	first, last := slices.Min(positions), slices.Max(positions)
	if operation.isRefused() {
		c.rejectOperation(PromiseRefusal, operation, "the refused append wrote positions %v", positions)
	}
	startsAppend := first == 1 || c.log.endsAppend[first-2]
	if len(positions) != operation.Append.countEvents() || int(last-first)+1 != len(positions) || !startsAppend || c.log.findAppendEnd(first) != last {
		c.rejectOperation(PromiseAtomicity, operation, "positions %v are not one whole append", positions)
	}
	commitTime := time.UnixMicro(c.log.attributes[last-1].commitMicroseconds)
	elapsed := commitTime.Sub(c.manifest.Start)
	if elapsed < operation.Call-c.limits.MaxClockError || operation.Error == nil && elapsed > operation.Return+c.limits.MaxClockError {
		c.rejectOperation(PromiseCommitTime, operation, "commit time %v is over %v from the call", commitTime.UTC(), c.limits.MaxClockError)
	}
}
