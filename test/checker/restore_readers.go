package checker

import (
	"fmt"
	"slices"

	"github.com/kolvana/realmlog/api"
)

// readerCheck follows the events that one Reader keeps.
type readerCheck struct {
	*restoreCheck
	reader Reader
	index  int
	// kept is in the order of receipt, and streams has its IDs by version.
	kept    []ReceivedEvent
	streams map[string][]string
	// unsaved has the events that a consumer has processed after the save from which it continued without a refusal.
	unsaved []ReceivedEvent
	// processedIDs has every event that a consumer group has received.
	processedIDs map[string]bool
	// hasFailed suppresses the consequences of the first violation.
	hasFailed bool
}

func (c *readerCheck) rejectReader(promise Promise, format string, arguments ...any) {
	if !c.hasFailed {
		c.addViolation(promise, "reader %d (%s at %s, origin %q): %s", c.index, c.reader.Interface, c.reader.Realm, c.reader.Origin, fmt.Sprintf(format, arguments...))
	}
	c.hasFailed = true
}

func (c *readerCheck) checkStep(step *ReaderStep) {
	for _, event := range step.Events {
		c.checkIdentity(event)
		if c.reader.IsGroup {
			c.receiveGroupEvent(step, event)
		} else {
			c.receiveEvent(step, event)
		}
	}
	c.addCount(c.reader.Interface+":received_events", len(step.Events))
	if step.Error != nil {
		c.addCount(c.reader.Interface+":"+string(step.Error.Code), 1)
		c.checkError(step)
	}
	if step.KeptCount != nil {
		c.replaceKept(c.kept[:min(*step.KeptCount, len(c.kept))])
		c.unsaved = nil
	} else if step.LastSaved != nil {
		c.returnToSave(step)
	}
}

// returnToSave lets a consumer receive the events after its save again. It must have been told if one of them is lost.
func (c *readerCheck) returnToSave(step *ReaderStep) {
	count := 1 + slices.IndexFunc(c.kept, func(event ReceivedEvent) bool { return event.ID == step.LastSaved.ID })
	c.unsaved = append(c.unsaved, c.kept[count:]...)
	if step.ConfirmsRestore {
		c.unsaved = nil
	}
	c.replaceKept(c.kept[:count])
}

func (c *readerCheck) replaceKept(kept []ReceivedEvent) {
	c.kept = kept
	clear(c.streams)
	for _, event := range kept {
		c.streams[event.Stream] = append(c.streams[event.Stream], event.ID)
	}
}

func (c *readerCheck) receiveEvent(step *ReaderStep, event ReceivedEvent) {
	ids, sent := c.streams[event.Stream], c.appends[event.ID]
	switch {
	case sent != nil && !slices.Contains(c.reader.Chains, event.Stream):
		c.rejectReader(PromiseExports, "at %v it received %+v, which it must not get", step.Return, event)
	case int(event.Version) > len(ids):
		c.rejectReader(PromiseSubscription, "at %v it received %+v after a gap from version %d", step.Return, event, len(ids))
	case int(event.Version) < len(ids) && ids[event.Version] == event.ID:
		c.rejectReader(PromiseSubscription, "at %v it received %+v again", step.Return, event)
	case int(event.Version) < len(ids) || sent != nil && !c.extendsChain(ids, event.ID):
		c.rejectReader(PromiseOneHistory, "at %v it received %+v after %d events of that stream in another history", step.Return, event, len(ids))
	default:
		c.kept, c.streams[event.Stream] = append(c.kept, event), append(ids, event.ID)
	}
}

// receiveGroupEvent permits repeats. The first event of a stream after a refusal keeps its predecessors, which the group must have processed.
func (c *readerCheck) receiveGroupEvent(step *ReaderStep, event ReceivedEvent) {
	ids := c.streams[event.Stream]
	if len(ids) == 0 {
		for sent := c.appends[event.ID]; sent != nil && c.processedIDs[sent.Predecessor.ID]; sent = c.appends[sent.Predecessor.ID] {
			ids = append(ids, sent.Predecessor.ID)
		}
		slices.Reverse(ids)
		c.streams[event.Stream] = ids
	}
	c.processedIDs[event.ID] = true
	if int(event.Version) >= len(ids) || ids[event.Version] != event.ID {
		c.receiveEvent(step, event)
	}
}

func (c *readerCheck) checkError(step *ReaderStep) {
	followsRestore := slices.ContainsFunc(c.manifest.Restores, func(restore Restore) bool { return restore.Start < step.Return })
	switch {
	case slices.Contains(restoreFaultCodes, step.Error.Code):
	case step.Error.Code != api.CodeFailedPrecondition || !followsRestore:
		c.rejectReader(PromiseErrorCodes, "at %v a valid request got the error %s: %v", step.Return, step.Error.Code, step.Error)
	case !c.reader.IsExact:
	case step.Error.Lost == nil:
		c.rejectReader(PromiseResumption, "at %v the refusal names no lost range: %v", step.Return, step.Error)
	case !slices.ContainsFunc(c.kept, c.isLost) && !c.hasOutdatedRestore():
		c.rejectReader(PromiseResumption, "at %v it was refused although none of its events is lost: %v", step.Return, step.Error)
	}
}

func (c *readerCheck) checkFinalState() {
	processed := slices.Concat(c.kept, c.unsaved)
	if index := slices.IndexFunc(processed, c.isLost); index >= 0 {
		c.rejectReader(PromiseOneHistory, "it was never told that %+v is lost", processed[index])
	}
	for _, chain := range c.reader.Chains {
		if len(c.streams[chain]) != len(c.finalIDs[chain]) {
			c.rejectReader(PromiseDelivery, "it has %d of the %d events of %s", len(c.streams[chain]), len(c.finalIDs[chain]), chain)
		}
	}
}
