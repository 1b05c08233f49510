package checker

import (
	"errors"
	"slices"
	"strings"

	"github.com/kolvana/realmlog/api"
)

// restoreCheck checks a history with chains.
type restoreCheck struct {
	*historyCheck
	// finalIDs has the event IDs of each stream in the final logs, by version.
	finalIDs map[string][]string
	// appends is keyed by event ID.
	appends map[string]*ChainAppend
	// identities has the event ID that answers have shown for each number.
	identities map[eventNumber]string
}

type eventNumber struct {
	history  api.HistoryID
	position api.Position
}

func (h *historyCheck) checkRestores() (err error) {
	c := &restoreCheck{historyCheck: h, finalIDs: map[string][]string{}, appends: map[string]*ChainAppend{}, identities: map[eventNumber]string{}}
	for _, realm := range h.manifest.Realms {
		err = errors.Join(err,
			readSection(h.directory, realm.Name, SectionChains, func(sent *ChainAppend) { c.appends[sent.Event.ID] = sent }),
			c.checkFinalLog(realm.Name))
	}
	for _, sent := range c.appends {
		c.checkChainAppend(sent)
	}
	readers := make([]readerCheck, len(h.manifest.Readers))
	for index, reader := range h.manifest.Readers {
		readers[index] = readerCheck{restoreCheck: c, reader: reader, index: index, streams: map[string][]string{}, processedIDs: map[string]bool{}}
	}
	for _, realm := range h.manifest.Realms {
		err = errors.Join(err, readSection(h.directory, realm.Name, SectionReaders, func(step *ReaderStep) { readers[step.Reader].checkStep(step) }))
	}
	for index := range readers {
		readers[index].checkFinalState()
	}
	for _, copied := range h.manifest.CopiedOutputs {
		if copied.Output != copied.InputOutput {
			c.addViolation(PromiseCurrentInputs, "a partition stays built from an instance that its owner no longer has: %+v", copied)
		}
	}
	c.addCount("copied_outputs", len(h.manifest.CopiedOutputs))
	for _, restore := range h.manifest.Restores {
		if restore.EndedHistory != 0 {
			c.addCount("promotions", 1)
		} else {
			c.addCount("restores", 1)
		}
	}
	return errors.Join(err, h.checkJobProcesses())
}

func (c *restoreCheck) checkFinalLog(realm string) error {
	_, err := c.loadOrigin(realm, func(event *LogEvent) {
		if event.Type == ChainEventType && !c.extendsChain(c.finalIDs[event.Stream], event.ID) {
			c.addViolation(PromiseOneHistory, "the final log has %+v after another event than its append expected: %+v", *event, c.appends[event.ID])
		}
		c.finalIDs[event.Stream] = append(c.finalIDs[event.Stream], formatUniqueID(event.ID, event.Type, event.Time))
	})
	return err
}

// extendsChain reports whether id was sent with the last of earlierIDs as its predecessor.
func (c *restoreCheck) extendsChain(earlierIDs []string, id string) bool {
	sent := c.appends[id]
	return sent != nil && int(sent.Event.Version) == len(earlierIDs) && (len(earlierIDs) == 0 || earlierIDs[len(earlierIDs)-1] == sent.Predecessor.ID)
}

func (c *restoreCheck) isLost(event ReceivedEvent) bool {
	ids := c.finalIDs[event.Stream]
	return event.Version >= 0 && (int(event.Version) >= len(ids) || ids[event.Version] != event.ID)
}

// hasOutdatedRestore reports whether an event of the final log may have counted as lost for a time.
func (c *restoreCheck) hasOutdatedRestore() bool {
	return slices.ContainsFunc(c.manifest.Restores, func(restore Restore) bool { return restore.IsOutdated })
}

func (c *restoreCheck) checkIdentity(event ReceivedEvent) {
	number := eventNumber{event.History, event.Position}
	if other, isKnown := c.identities[number]; isKnown && other != event.ID && event.History != 0 {
		c.addViolation(PromiseOneHistory, "the history and position of %+v also name event %q", event, other)
	}
	c.identities[number] = event.ID
}

func (c *restoreCheck) checkChainAppend(sent *ChainAppend) {
	outcome := "ok"
	origin, _ := api.SplitStream(sent.Event.Stream)
	mayLoseEvent := func(restore Restore) bool {
		isOfOtherHistory := restore.EndedHistory != 0 && sent.Event.History != 0 && sent.Event.History != restore.EndedHistory
		return restore.Realm == origin && !isOfOtherHistory && sent.Call < restore.End && sent.Event.Position > restore.RequiredPosition
	}
	if sent.Error != nil {
		outcome = string(sent.Error.Code)
		c.checkChainError(sent)
	} else {
		c.checkIdentity(sent.Event)
		clientKind, _, _ := strings.Cut(sent.Client, " ")
		c.addCount(clientKind+":chain_append", 1)
	}
	if sent.Error == nil && c.isLost(sent.Event) {
		outcome = "lost"
		if !slices.ContainsFunc(c.manifest.Restores, mayLoseEvent) {
			c.addViolation(PromiseDurability, "the final log lacks an acknowledged event that every later restore had to keep: %+v", *sent)
		}
	}
	c.addCount("chain_append/"+outcome, 1)
}

func (c *restoreCheck) checkChainError(sent *ChainAppend) {
	switch code := sent.Error.Code; {
	case code != api.CodeOutcomeUnknown && !c.isLost(sent.Event):
		c.addViolation(PromiseRefusal, "the final log has the event of %+v, which was refused: %v", *sent, sent.Error)
	case code == api.CodeFailedPrecondition:
		if !c.isLost(sent.Predecessor) && !c.hasOutdatedRestore() {
			c.addViolation(PromiseResumption, "%+v expects an event that was never lost: %v", *sent, sent.Error)
		}
	case code != api.CodeWrongExpectedVersion && !slices.Contains(restoreFaultCodes, code):
		c.addViolation(PromiseErrorCodes, "%+v got the error %s: %v", *sent, code, sent.Error)
	}
}

// restoreFaultCodes allows for a restored realm that has not met its origins yet.
var restoreFaultCodes = append([]api.Code{api.CodeUnknownRealm}, faultCodes...)
