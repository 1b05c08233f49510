package checker

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
)

// Limits are the tolerances of the checks that involve time.
type Limits struct {
	// MaxUnavailability bounds the time without an acknowledgement while a realm has a majority.
	MaxUnavailability time.Duration
	// MaxClockError bounds the distance of a commit time from its operation, on the recorder's clock.
	MaxClockError time.Duration
	// MaxRefusalDelay bounds an append to a realm to which there has been no route for MaxLinkDetection.
	MaxRefusalDelay, MaxLinkDetection time.Duration
	// MaxRecovery bounds the time after the end of a fault in which it may cause a refusal.
	MaxRecovery time.Duration
}

// DefaultLimits allow for a loaded host.
var DefaultLimits = Limits{
	MaxUnavailability: time.Minute, MaxClockError: 10 * time.Second, MaxRefusalDelay: 3 * time.Second, MaxLinkDetection: 10 * time.Second,
	MaxRecovery: 10 * time.Second,
}

// historyCheck has what the checks of all realms share.
type historyCheck struct {
	*Report
	directory string
	manifest  Manifest
	limits    Limits
	topology  topology
	exported  exportedPrefixes
	logs      map[string]*realmLog
}

// Check checks the history in directory. An error means that it is unreadable.
func Check(directory string, limits Limits) (*Report, error) {
	manifest, err := ReadManifest(directory)
	if err != nil {
		return nil, err
	}
	if manifest.LacksFinalState {
		return nil, fmt.Errorf("the history in %s lacks the final replays; start its nodes and run realmlog-check -complete", directory)
	}
	if len(manifest.Realms) == 0 {
		return nil, fmt.Errorf("the manifest in %s names no realm", directory)
	}
	c := &historyCheck{
		Report: &Report{Violations: map[Promise][]string{}, Counts: map[string]int{
			"faults": len(manifest.Faults), "cpu_shortages": len(manifest.CPUShortages),
			"host_stall_milliseconds": int(manifest.HostStalls.SumBetween(0, manifest.LoadEnd).Milliseconds()),
		}},
		directory: directory, manifest: manifest, limits: limits, topology: newTopology(manifest), exported: newExportedPrefixes(manifest), logs: map[string]*realmLog{},
	}
	for _, realm := range manifest.Realms {
		c.logs[realm.Name] = &realmLog{}
	}
	if len(manifest.Readers) > 0 {
		return c.Report, c.checkRestores()
	}
	for _, checkRealm := range []func(Realm) error{c.checkOrigin, c.checkMergedOrder, c.checkConsumerGroups} {
		var checks errgroup.Group
		checks.SetLimit(runtime.GOMAXPROCS(0))
		for _, realm := range manifest.Realms {
			checks.Go(func() error { return checkRealm(realm) })
		}
		if err := checks.Wait(); err != nil {
			return nil, err
		}
	}
	if err := c.checkJobProcesses(); err != nil {
		return nil, err
	}
	c.AcknowledgedEventsPerSecond = float64(c.Counts[countAcknowledgedEvents]) / manifest.LoadEnd.Seconds()
	return c.Report, nil
}

// originCheck checks one realm's log and the operations on it.
type originCheck struct {
	*historyCheck
	origin string
	log    indexedLog
	// frontiers has, by reading realm, the positions that answers have shown.
	frontiers map[string]frontier
	// priorityFrontiers has those that reads of priority streams have shown, which only such reads must include.
	priorityFrontiers map[string]frontier
	// earlyResultFrontiers is the same for the build queries for which mayBeEarlyResult is true.
	earlyResultFrontiers map[string]frontier
	// taintedTimes has, by reading realm and run ID, when an answer first said that the run is tainted.
	taintedTimes map[[2]string]time.Duration
	// openGroups has the operations of the groups that are still incomplete.
	openGroups           map[string][]*Operation
	acknowledgementTimes []time.Duration
}

// loadOrigin checks the final log of realm by itself, and passes each event to visit.
func (h *historyCheck) loadOrigin(realm string, visit func(*LogEvent)) (*originCheck, error) {
	c := &originCheck{
		historyCheck: h, origin: realm, log: newIndexedLog(h.logs[realm]),
		frontiers: map[string]frontier{}, priorityFrontiers: map[string]frontier{}, earlyResultFrontiers: map[string]frontier{},
		openGroups: map[string][]*Operation{}, taintedTimes: map[[2]string]time.Duration{},
	}
	runs := newRunCheck(h.Report, realm)
	err := readSection(h.directory, realm, SectionLog, func(event *LogEvent) {
		c.addLogEvent(event)
		runs.checkEvent(event)
		visit(event)
	})
	if err != nil {
		return nil, err
	}
	c.checkWholeLog()
	runs.checkAllEnded(c.scopePrefix())
	return c, nil
}

func (h *historyCheck) checkOrigin(realm Realm) error {
	c, err := h.loadOrigin(realm.Name, func(*LogEvent) {})
	if err != nil {
		return err
	}
	if err := readSection(h.directory, realm.Name, SectionOperations, c.checkOperation); err != nil {
		return err
	}
	for group := range c.openGroups {
		c.checkGroup(group)
	}
	c.checkAvailability()
	return nil
}

func (c *originCheck) scopePrefix() string { return c.origin + "/" + c.manifest.Scope + "/" }

func (c *originCheck) checkOperation(operation *Operation) {
	c.checkOutcome(operation, operation.Realm != c.origin)
	if operation.Append != nil && operation.Realm != c.origin {
		c.checkRefusalDelay(operation)
	}
	switch {
	case operation.WantID != "":
		c.checkWant(operation)
	case operation.Error != nil:
	case operation.Append != nil:
		c.checkAcknowledgement(operation)
	case operation.Read != nil:
		c.checkRead(operation)
	case operation.Replay != nil:
		c.checkReplay(operation)
	case operation.Listing != nil:
		c.checkListing(operation)
	case operation.BuildQuery != nil:
		c.checkBuildQuery(operation)
	case operation.ConfirmedPosition > 0:
		c.checkConfirmation(operation)
	}
	if group := operation.Group; group != "" {
		if c.openGroups[group] = append(c.openGroups[group], operation); len(c.openGroups[group]) == GroupOperationCount {
			c.checkGroup(group)
		}
	}
}

var (
	// faultCodes are the errors that a fault may cause for a valid request.
	faultCodes = []api.Code{api.CodeUnavailable, api.CodeOverloaded, api.CodeOwnerUnreachable, api.CodeDiskFull, api.CodeOutcomeUnknown}
	// conflictCodes are the refusals that depend on stored events.
	conflictCodes = []api.Code{api.CodeWrongExpectedVersion, api.CodeEventIDConflict, api.CodeStreamSealed, api.CodeEventIDExpired}
)

// checkOutcome counts operation and checks its error code.
func (h *historyCheck) checkOutcome(operation *Operation, isRemote bool) {
	kind, outcome := operation.describeKind(), api.Code("ok")
	if isRemote {
		kind = "remote_" + kind
	}
	isPermitted := h.isPermitted(operation)
	if !isPermitted {
		h.checkDenial(PromiseAuthorization, operation)
	} else if h.exported.isSelectionHidden(operation) {
		h.checkHiddenSelection(operation)
		isPermitted = false
	}
	h.checkRefusalCause(operation, isRemote)
	if operation.Error != nil {
		outcome = operation.Error.Code
		isExpected := slices.Contains(faultCodes, outcome) || operation.isConflict()
		switch outcome {
		case api.CodeEventIDExpired:
			isExpected = h.manifest.HasRetention
		case api.CodeEventsDeleted:
			isExpected = h.mayLackDeletedEvents(operation)
		}
		if isPermitted && !isExpected {
			h.rejectOperation(PromiseErrorCodes, operation, "a valid request got the error %s", outcome)
		}
	} else if operation.Append != nil && operation.Append.isDuplicate() {
		outcome = "duplicate"
	}
	h.addCount(kind+"/"+string(outcome), 1)
	if clientKind, _, _ := strings.Cut(operation.Client, " "); operation.Error == nil {
		h.addCount(clientKind+":"+operation.describeKind(), 1)
	}
}

func (o *Operation) describeKind() string {
	switch {
	case o.Append != nil:
		return "append"
	case o.Read != nil:
		return "read"
	case o.Listing != nil:
		return "listing"
	case o.BuildQuery != nil:
		return "build_query"
	case o.ConfirmedPosition > 0:
		return "confirmation"
	case o.Replay == nil:
		return "want"
	case o.Replay.Subscription:
		return "subscription"
	case o.Replay.Backward:
		return "backward_replay"
	case o.Replay.Origin == "":
		return "merged_replay"
	}
	return "replay"
}

func (o *Operation) isConflict() bool {
	return o.Append != nil && o.Error != nil && slices.Contains(conflictCodes, o.Error.Code)
}

func (o *Operation) isRefused() bool { return o.Error != nil && o.Error.Code != api.CodeOutcomeUnknown }

func (a *Append) isDuplicate() bool {
	return slices.ContainsFunc(a.Results, func(result api.AppendResult) bool { return result.Duplicate })
}

func (a *Append) countEvents() (eventCount int) {
	for _, part := range a.Streams {
		eventCount += len(part.Events)
	}
	return eventCount
}
