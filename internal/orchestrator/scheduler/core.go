package scheduler

import (
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// schedulerCore is what every part of the Scheduler shares: the inputs of the current round, and its decisions.
type schedulerCore struct {
	config      Config
	state       *model.State
	environment Environment
	topology    model.Topology
	// topologyPosition is that of the State when topology was read.
	topologyPosition api.Position
	// backlogSamples is keyed by linked realm.
	backlogSamples map[string]backlogSample
	// mirrorSamples is keyed by origin. laggingMirrors is sorted.
	mirrorSamples  map[string]mirrorSample
	laggingMirrors []string
	// nextPoll is a monotonic time.
	nextPoll time.Duration

	epoch    api.Version
	hasEpoch bool
	sequence int
	retries  map[model.Key]retry
	// loggedTaintConflict is the last repeated conflict of a taint that was logged.
	loggedTaintConflict string
	followedRuns        followedRuns
	// awaitedOutputs has, by local partition and then by input, the instances whose chunks its next run has waited for, oldest first.
	awaitedOutputs map[string]map[string][]awaitedOutput
	// publishedJobs has, by origin, the definitions for this realm in the last catalog that importJobs has read.
	publishedJobs map[string]model.JobSet

	decisions []*Decision
	// decided has the keys of decisions. None is examined again in this round, because the State does not include them.
	decided map[model.Key]bool
	// budget is what remains of roundBudget.
	budget     int
	hasBacklog bool

	// markDirty tells the parts of the Scheduler about a change.
	markDirty func(model.Key)
	// dirty has the wants and partitions to examine in the next round.
	dirty keyQueue
	// staleWaiters wait for a fact that is polled. They become dirty after each pass of the search and at each poll.
	staleWaiters keyQueue
	ancestors    *ancestorReporter
}

// retry counts the consecutive failures of a key until the monotonic time resetAt.
type retry struct {
	failureCount int
	resetAt      time.Duration
}

// PollInterval returns how often Plan must be called when no event arrives.
func (s *schedulerCore) PollInterval() time.Duration {
	return min(maxPollInterval, s.computeClockInterval())
}

func (s *schedulerCore) markAllDirty() {
	for _, want := range model.SortByCreation(s.state.Wants) {
		if want.Outcome != nil || want.NeedsDeadlineMessage(s.state.Realm) {
			s.markDirty(model.Key{Kind: model.KindWant, Name: want.ID})
		}
		s.dirty.push(model.Key{Kind: model.KindPartition, Name: want.Partition})
	}
	for _, run := range model.SortByCreation(s.state.Runs) {
		s.dirty.push(model.Key{Kind: model.KindPartition, Name: run.Partition})
	}
}

func (s *schedulerCore) generateID() string {
	s.sequence++
	return s.config.Nonce + "-" + strconv.Itoa(s.sequence)
}

// newDecision returns a decision without events. The epoch is the first stream of its append.
func (s *schedulerCore) newDecision(key model.Key) *Decision {
	batch := model.NewBatch(s.state.Realm, s.generateID())
	batch.RealmTime = s.environment.RealmTime
	batch.Require(s.state.NameEpochStream(), s.epoch)
	return &Decision{Batch: batch, key: key}
}

// addDecision adds an empty decision to the round.
func (s *schedulerCore) addDecision(key model.Key) *model.Batch {
	decision := s.newDecision(key)
	s.decided[key] = true
	s.decisions = append(s.decisions, decision)
	return decision.Batch
}

// addJobDecision is addDecision for one that is derived from the jobs. Each change by a client advances the catalog.
func (s *schedulerCore) addJobDecision(key model.Key) *model.Batch {
	batch := s.addDecision(key)
	batch.Require(model.CatalogStream(s.state.Realm), s.state.CatalogVersion)
	return batch
}

// addUnlessEmpty adds a result of newDecision to the round, and reports whether it had events.
func (s *schedulerCore) addUnlessEmpty(decision *Decision) (isAdded bool) {
	if len(decision.Appends()) == 1 {
		return false
	}
	s.decisions = append(s.decisions, decision)
	return true
}

// countOpen returns the count of open wants, taints or backfills, including those that this round creates.
func (s *schedulerCore) countOpen(kind model.Kind) int { return s.countOpenFor(kind, "") }

// countOpenFor is countOpen for the requests that follow from the one with the local ID id. See model.State.CountOpenFor.
func (s *schedulerCore) countOpenFor(kind model.Kind, id string) int {
	requester, _, isImported := model.SplitImportedID(id)
	if !isImported {
		requester = s.state.Realm
	}
	count := s.state.CountOpenFor(kind, requester)
	for _, decision := range s.decisions {
		count += decision.CountRequests(kind)
	}
	return count
}

// attemptStep calls step unless key is delayed, and discards its decisions if a read fails.
// It returns the count of decisions, and whether step succeeded.
func (s *schedulerCore) attemptStep(key model.Key, step func() error) (decisionCount int, succeeded bool) {
	if s.isDelayed(key) {
		return 0, false
	}
	previousCount := len(s.decisions)
	var err error
	s.trackReads(key, func() { err = runStep(step) })
	if err != nil {
		s.decisions = s.decisions[:previousCount]
		s.recordFailure(key, err)
		return 0, false
	}
	return len(s.decisions) - previousCount, true
}

func runStep(step func() error) (err error) {
	defer model.RecoverPanic(&err)
	return step()
}

func (s *schedulerCore) isDelayed(key model.Key) bool {
	return s.retries[key].failureCount >= maxImmediateRetries
}

func (s *schedulerCore) recordFailure(key model.Key, err error) {
	next := retry{maxImmediateRetries, s.environment.Monotonic + transientRetryDelay}
	switch {
	case model.IsPending(err):
		return // See Scheduler.resumeSteps.
	case model.IsConflict(err):
		next.failureCount = s.retries[key].failureCount + 1
		s.markDirty(key)
		if key.Kind == model.KindTaint && next.failureCount == maxImmediateRetries && err.Error() != s.loggedTaintConflict {
			s.loggedTaintConflict = err.Error()
			slog.Warn("the step of a taint keeps conflicting", "realm", s.state.Realm, "taint", key.Name, "error", err)
		}
	case !api.IsTransient(err) && api.CodeOf(err) != api.CodeOutcomeUnknown:
		next.resetAt = s.environment.Monotonic + permanentRetryDelay
		slog.Warn("scheduler step failed", "realm", s.state.Realm, "kind", key.Kind, "name", key.Name, "error", err)
	}
	s.retries[key] = next
}

func (s *schedulerCore) resetRetries() {
	for _, key := range slices.SortedFunc(maps.Keys(s.retries), model.Key.Compare) {
		if s.environment.Monotonic >= s.retries[key].resetAt {
			delete(s.retries, key)
			s.markDirty(key)
		}
	}
}

func (s *schedulerCore) computeClockInterval() time.Duration {
	return s.config.LeaseTimeout / clockTicksPerLease
}

// revokeRun adds the decision that ends run, if its stream has the expected version.
func (s *schedulerCore) revokeRun(key model.Key, run *model.Run, expected api.Version, outcome model.RunOutcome) (*model.Batch, error) {
	batch := s.addDecision(key)
	batch.RevokeRun(run.ID, &run.RunScheduled, expected, outcome)
	return batch, batch.OmitSealedStreams(s.environment.Reader, &run.RunScheduled)
}

func (s *schedulerCore) matchRealms(pattern string) ([]string, error) {
	return s.topology.MatchRealms(s.state.Realm, pattern)
}

func (s *schedulerCore) releaseStaleWaiters() { s.staleWaiters.moveTo(&s.dirty) }
