// Package scheduler decides what to append next for a realm's builds. It starts
// no goroutine, reads no clock and is deterministic.
package scheduler

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Defaults of Config.
const (
	DefaultHeartbeatInterval = 5 * time.Second
	DefaultLeaseTimeout      = 30 * time.Second
)

const (
	maxPollInterval = 250 * time.Millisecond
	// pollToleranceDivisor makes a poll due that fraction of the interval early. The driver's ticks
	// have fixed times, so after one that was handled late the next is less than an interval away.
	pollToleranceDivisor = 8
	// maxRoundDecisions bounds the decisions of one kind in a round.
	maxRoundDecisions   = 512
	maxImmediateRetries = 8
	transientRetryDelay = 250 * time.Millisecond
	permanentRetryDelay = 5 * time.Second
	// fencedDelay lets a deposed node learn that it is not the leader before it starts another epoch.
	fencedDelay = 500 * time.Millisecond
)

// Config configures a Scheduler.
type Config struct {
	Node string
	// Nonce is unique to this Scheduler, and is part of the IDs that it generates.
	Nonce string
	// A zero duration selects the default.
	HeartbeatInterval, LeaseTimeout time.Duration
	// TrustedRealms are path.Match patterns of the realms whose jobs are imported.
	TrustedRealms []string
}

// WithDefaults returns the configuration with both durations set. If only one
// is given, the other keeps the ratio of the defaults where its own default would not fit.
func (c Config) WithDefaults() Config {
	const ratio = DefaultLeaseTimeout / DefaultHeartbeatInterval
	c.LeaseTimeout = cmp.Or(c.LeaseTimeout, max(DefaultLeaseTimeout, ratio*c.HeartbeatInterval))
	c.HeartbeatInterval = cmp.Or(c.HeartbeatInterval, min(DefaultHeartbeatInterval, c.LeaseTimeout/ratio))
	return c
}

// Environment is what a round may observe besides the State.
type Environment struct {
	// RealmTime is the realm clock. It drives schedules, retry delays and want expiry, as described at model.Timeline.
	RealmTime time.Time
	// Monotonic counts from any earlier instant, and drives leases.
	Monotonic time.Duration
	// Reader must be at least as current as the State.
	Reader       model.Reader
	ListStreams  func(api.ListStreamsRequest) (api.StreamList, error)
	ReadTopology func() (model.Topology, error)
	ReadEvents   func(api.ReadEventsRequest) (api.EventPage, error)
	// CheckSources starts or polls a check that the events of filters, from which a partition is built, are readable. Nil means always.
	CheckSources func(partition string, filters []api.Filter) (isComplete bool, _ error)
	// AreExported reports whether another realm has been sent the local partitions. Nil means always.
	// Its error has api.CodePermissionDenied if that realm may not have one of them.
	AreExported func(realm string, partitions []string) (bool, error)
	// HidesLineage reports whether one of realms may get the local partition, but not every other one. Nil means never.
	HidesLineage func(realms []string, partition string) (bool, error)
}

// Decision is one atomic append.
type Decision struct {
	*model.Batch
	// key is what to examine again once the outcome is known.
	key model.Key
	// onCommit is optional.
	onCommit func()
}

// Keys of the decisions that concern no part of the State.
var (
	epochKey   = model.Key{Kind: model.KindScheduler, Name: "epoch"}
	clockKey   = model.Key{Kind: model.KindScheduler, Name: "clock"}
	trustKey   = model.Key{Kind: model.KindScheduler, Name: "trust"}
	relayedKey = model.Key{Kind: model.KindScheduler, Name: "relayed"}
)

// Scheduler works in rounds. The driver applies new events to the State up to
// the end of an append, calls Plan, appends the decisions in any order or
// concurrently, and calls Complete for each. Plan returns nothing until the
// State includes the whole previous round, so no decision is ever in flight
// while the next is made.
//
// Correctness does not depend on there being one Scheduler. Each decision is
// conditional on the scheduler's epoch and on the streams that it was derived
// from. After an unknown outcome the scheduler starts a new epoch, which fences
// the append if it has not committed.
type Scheduler struct {
	config Config
	state  *model.State

	epoch           api.Version
	hasEpoch        bool
	needsEpoch      bool
	sequence        int
	inFlightCount   int
	awaitedPosition api.Position
	retries         map[model.Key]retry
	clock           clockSample
	// rebuildTimers is keyed by stale partition, and renewalAges by worker.
	rebuildTimers    map[string]*rebuildTimer
	renewalAges      map[string]time.Duration
	lastRenewalCheck time.Duration
	// backlogs is keyed by origin. It outlives an epoch, because it cannot be derived from the State.
	backlogs map[string]*backlog
	// remoteReservations is keyed by local partition. nextReservation is the monotonic time of this realm's next ones.
	remoteReservations map[string]reservation
	nextReservation    time.Duration
	// unreported has the partitions whose hidden ancestors may not have been sent, and reporting those that the last round has examined.
	// reportedRuns has the run IDs of the inputs for which they have been sent.
	unreported, reporting keyQueue
	reportedRuns          *simplelru.LRU[string, struct{}]
	// unreportedJobs has the changed jobs whose constant inputs are not in unreported yet.
	unreportedJobs keyQueue
	plan

	environment Environment
	decisions   []*Decision
	// decided has the keys of decisions. None is examined again in this round, because the State does not include them.
	decided map[model.Key]bool
	// budget is what remains of roundBudget.
	budget     int
	hasBacklog bool
}

// plan is derived from the State, and is rebuilt in each epoch.
type plan struct {
	// dirty keys move to pending or decidedWants at the start of a round.
	dirty        keyQueue
	pending      keyedHeap[demand]
	decidedWants keyedHeap[*model.Rank]
	vertices     map[string]*vertex
	// recursiveInputCount counts the vertices with isRecursiveInput.
	recursiveInputCount int
	// unneeded has inputs that no partition waits for. unresolved has partitions whose missing inputs could not be determined yet.
	unneeded    keyQueue
	unresolved  map[string]bool
	localHeads  *simplelru.LRU[string, model.PartitionHead]
	remoteHeads map[string]model.PartitionHead
	// failureHistories caches the results of readFailureHistory for one round, by input.
	failureHistories map[string]failureHistory
	// deferredFailures has the partitions whose target has a model.DeferredFailure.
	deferredFailures map[string]bool

	timers   keyedHeap[time.Time]
	ready    readyQueues
	leases   leaseTracker
	topology model.Topology
	nextPoll time.Duration
	// retraction is nil unless ticks have fired early, here or in a realm that has requested inputs.
	retraction *retraction
	// hasJobChange is true if every partition must be evaluated again.
	hasJobChange bool
	// comparedCatalogs has, by origin, the last catalog event that needed no import.
	comparedCatalogs map[string]model.ImportCursor
	// sharedOrigins caches the results of isSharedOrigin for one poll.
	sharedOrigins map[string]bool
	// audits and deliveryTimers are keyed by origin. auditedCount counts the instances that the audits of this round have examined.
	audits         map[string]*audit
	auditedCount   int
	deliveryTimers map[string]deliveryTimer
	barrier        taintBarrier
	// rescans is keyed by origin.
	rescans map[string]*outboxRescan
	// retiredInputs has the instances for which taintConsumersOfRetiredRealms has created a taint.
	retiredInputs map[api.Instance]bool
	// retiredBackfills starts again when a realm is closed.
	retiredBackfills backfillScan
	// retirementScan starts again when the mirrored or retired realms change.
	retirementScan retirementScan
	// remoteDeadlines has the IDs of the wants with a TTL for other realms' partitions.
	remoteDeadlines keyedHeap[time.Time]
	// loggedTaintConflict is the last repeated conflict of a taint that was logged.
	loggedTaintConflict string

	search                      staleSearch
	isSearchDue, hasDueRebuilds bool
	// searchedPosition is the position up to which every late event has its mark.
	searchedPosition api.Position
	// unsearchedJobs has, by the key of a job whose search has failed, the position that applies instead.
	unsearchedJobs map[string]api.Position
	// staleWaiters have a want that findCurrentEnd has delayed. They are examined again after each pass of the search and at each poll.
	staleWaiters keyQueue
	// jobsWithInvalidTimes have had an event without their time_field logged.
	jobsWithInvalidTimes map[string]bool
	uncheckedWatches     []string
	// watchReadCount counts the partitions that checkInputWatches has read in this poll.
	watchReadCount int
	cyclicInputs   map[cyclicInput]bool
	// omittedInputs caches the results of listWatchedInputs that need a read.
	omittedInputs map[*model.InputWatch][]string
}

// retry counts the consecutive failures of a key until the monotonic time resetAt.
type retry struct {
	failureCount int
	resetAt      time.Duration
}

// New returns a Scheduler that observes state until Close.
func New(config Config, state *model.State) *Scheduler {
	s := &Scheduler{config: config.WithDefaults(), state: state, retries: make(map[model.Key]retry), decided: make(map[model.Key]bool)}
	s.rebuildTimers, s.backlogs = make(map[string]*rebuildTimer), make(map[string]*backlog)
	s.remoteReservations = make(map[string]reservation)
	s.reportedRuns, _ = simplelru.NewLRU[string, struct{}](maxReportedRuns, nil) // Only a size below 1 is an error.
	for _, run := range model.SortByCreation(state.Runs) {
		s.queueAncestorReport(run.Partition)
	}
	s.resetPlan(0)
	state.SetObserver(s.markDirty)
	return s
}

// Close detaches the Scheduler from its State.
func (s *Scheduler) Close() { s.state.SetObserver(nil) }

// PollInterval returns how often Plan must be called when no event arrives.
func (s *Scheduler) PollInterval() time.Duration {
	return min(maxPollInterval, s.computeClockInterval())
}

// HasBacklog reports whether the last round left work that the next Plan can do at once.
func (s *Scheduler) HasBacklog() bool { return s.hasBacklog }

// Plan returns the decisions of the next round.
func (s *Scheduler) Plan(environment Environment) []*Decision {
	s.hasBacklog = false
	if s.inFlightCount > 0 || s.state.Position < s.awaitedPosition {
		return nil
	}
	s.environment, s.decisions = environment, nil
	clear(s.decided)
	s.resetRetries()
	if s.hasEpoch && s.state.Epoch != s.epoch {
		s.hasEpoch = false
		s.retries[epochKey] = retry{maxImmediateRetries, environment.Monotonic + fencedDelay}
	}
	if s.hasEpoch || !s.needsEpoch {
		s.planRound()
	}
	if !s.hasEpoch {
		s.planEpoch()
	}
	s.inFlightCount = len(s.decisions)
	return s.decisions
}

// planEpoch replaces the round by the start of an epoch. A realm that has no builds appends nothing.
func (s *Scheduler) planEpoch() {
	s.needsEpoch = s.needsEpoch || len(s.decisions)+len(s.state.Jobs)+len(s.state.Runs)+len(s.state.RevokedRuns) > 0
	s.decisions = nil
	if s.needsEpoch && !s.isDelayed(epochKey) {
		s.epoch = s.state.Epoch
		s.addDecision(epochKey).Add(s.state.NameEpochStream(), s.epoch, model.TypeEpochStarted, model.EpochStarted{Node: s.config.Node})
	}
}

func (s *Scheduler) planRound() {
	isPollDue := s.environment.Monotonic >= s.nextPoll
	changesJobs := false
	if isPollDue {
		s.nextPoll = s.environment.Monotonic + s.PollInterval() - s.PollInterval()/pollToleranceDivisor
		if topology, err := s.environment.ReadTopology(); err == nil {
			s.setTopology(topology)
		}
	}
	if s.planClock() {
		s.nextPoll = 0
		s.planLeases()
		return
	}
	if isPollDue {
		changesJobs = s.planImports()
		s.importSkippedAncestors()
		s.planSchedules()
		s.publishQuarantines()
		s.publishOpenItems()
		s.expireRegistrations()
		s.announceDeadlines()
		s.expireConfirmations()
		s.expireRemoteReservations()
		s.attemptStep(reservationKey, s.reserveRemoteInputs)
		s.failWantsOfRetiredRealms()
		s.attemptStep(retiredBackfillsKey, s.failBackfillsOfRetiredRealms)
	}
	s.planLeases()
	s.planTaint()
	if changesJobs {
		return
	}
	s.planBackfills(isPollDue)
	s.planAncestorReports()
	s.resumeLineageChecks(isPollDue)
	s.planStaleInstances(isPollDue)
	s.evaluateChanges()
	s.planRuns()
	if isPollDue {
		s.taintConsumersOfRetiredRealms()
	}
	s.hasBacklog = s.hasBacklog || s.hasPendingPartitions() || s.dirty.Len()+s.decidedWants.Len()+s.barrier.unfinished.Len() > 0
}

// Complete reports the outcome of a decision's append at the monotonic time now.
func (s *Scheduler) Complete(decision *Decision, results []api.AppendResult, err error, now time.Duration) {
	s.inFlightCount--
	s.environment.Monotonic = now
	if err != nil {
		s.hasEpoch = s.hasEpoch && api.CodeOf(err) != api.CodeOutcomeUnknown
		s.recordFailure(decision.key, err)
		if decision.key == retractionKey {
			s.retraction = nil
		}
		return
	}
	for _, result := range results {
		s.awaitedPosition = max(s.awaitedPosition, result.Position)
	}
	delete(s.retries, decision.key)
	if decision.onCommit != nil {
		decision.onCommit()
	}
	switch decision.key {
	case epochKey:
		s.epoch, s.hasEpoch = results[0].LastVersion, true
		clear(s.retries)
		s.resetPlan(now)
	case clockKey:
		s.leases.clockStart = now
	default:
		s.markDirty(decision.key)
	}
}

func (s *Scheduler) resetPlan(now time.Duration) {
	localHeads, _ := simplelru.NewLRU[string, model.PartitionHead](maxCachedHeads, nil) // Only a size below 1 is an error.
	s.plan = plan{
		pending:          keyedHeap[demand]{compare: compareDemands},
		decidedWants:     keyedHeap[*model.Rank]{compare: (*model.Rank).CompareRoots},
		vertices:         make(map[string]*vertex),
		unresolved:       make(map[string]bool),
		deferredFailures: make(map[string]bool),
		failureHistories: make(map[string]failureHistory),
		localHeads:       localHeads,
		remoteHeads:      make(map[string]model.PartitionHead),
		timers:           keyedHeap[time.Time]{compare: time.Time.Compare},
		leases:           leaseTracker{clockStart: now, needsScan: true},
		comparedCatalogs: make(map[string]model.ImportCursor),
		retiredInputs:    make(map[api.Instance]bool),
		audits:           make(map[string]*audit),
		rescans:          make(map[string]*outboxRescan),
		deliveryTimers:   make(map[string]deliveryTimer),
		remoteDeadlines:  keyedHeap[time.Time]{compare: time.Time.Compare},

		jobsWithInvalidTimes: make(map[string]bool),
		unsearchedJobs:       make(map[string]api.Position),
		cyclicInputs:         make(map[cyclicInput]bool),
		omittedInputs:        make(map[*model.InputWatch][]string),
	}
	s.markAllDirty()
}

func (s *Scheduler) markAllDirty() {
	for _, want := range model.SortByCreation(s.state.Wants) {
		if want.Outcome != nil || want.NeedsDeadlineMessage(s.state.Realm) {
			s.dirty.push(model.Key{Kind: model.KindWant, Name: want.ID})
		}
		s.dirty.push(model.Key{Kind: model.KindPartition, Name: want.Partition})
	}
	for _, run := range model.SortByCreation(s.state.Runs) {
		s.dirty.push(model.Key{Kind: model.KindPartition, Name: run.Partition})
	}
}

// markDirty notes a change. Kinds without a case here are examined in every round or poll.
func (s *Scheduler) markDirty(key model.Key) {
	switch key.Kind {
	case model.KindPartition:
		s.localHeads.Remove(key.Name)
		s.dirty.push(key)
	case model.KindWant:
		s.dirty.push(key)
	case model.KindTaint:
		if key == model.TaintsKey {
			s.barrier.check = nil
		}
	case model.KindJob:
		s.hasJobChange = true
		s.unreportedJobs.push(key)
	case model.KindPresence:
		delete(s.renewalAges, key.Name)
	case model.KindWorker, model.KindScheduler:
		s.leases.needsScan = true
	}
}

func (s *Scheduler) generateID() string {
	s.sequence++
	return s.config.Nonce + "-" + strconv.Itoa(s.sequence)
}

// newDecision returns a decision without events. The epoch is the first stream of its append.
func (s *Scheduler) newDecision(key model.Key) *Decision {
	batch := model.NewBatch(s.state.Realm, s.generateID())
	batch.Require(s.state.NameEpochStream(), s.epoch)
	return &Decision{Batch: batch, key: key}
}

// addDecision adds an empty decision to the round.
func (s *Scheduler) addDecision(key model.Key) *model.Batch {
	decision := s.newDecision(key)
	s.decided[key] = true
	s.decisions = append(s.decisions, decision)
	return decision.Batch
}

// addJobDecision is addDecision for one that is derived from the jobs. Each change by a client advances the catalog.
func (s *Scheduler) addJobDecision(key model.Key) *model.Batch {
	batch := s.addDecision(key)
	batch.Require(model.CatalogStream(s.state.Realm), s.state.CatalogVersion)
	return batch
}

// addUnlessEmpty adds a result of newDecision to the round, and reports whether it had events.
func (s *Scheduler) addUnlessEmpty(decision *Decision) (isAdded bool) {
	if len(decision.Appends()) == 1 {
		return false
	}
	s.decisions = append(s.decisions, decision)
	return true
}

// countOpen returns the count of open wants, taints or backfills, including those that this round creates.
func (s *Scheduler) countOpen(kind model.Kind) int { return s.countOpenFor(kind, "") }

// countOpenFor is countOpen for the requests that follow from the one with the local ID id. See model.State.CountOpenFor.
func (s *Scheduler) countOpenFor(kind model.Kind, id string) int {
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
func (s *Scheduler) attemptStep(key model.Key, step func() error) (decisionCount int, succeeded bool) {
	if s.isDelayed(key) {
		return 0, false
	}
	previousCount := len(s.decisions)
	if err := runStep(step); err != nil {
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

func (s *Scheduler) isDelayed(key model.Key) bool {
	return s.retries[key].failureCount >= maxImmediateRetries
}

func (s *Scheduler) recordFailure(key model.Key, err error) {
	next := retry{maxImmediateRetries, s.environment.Monotonic + transientRetryDelay}
	switch {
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

func (s *Scheduler) resetRetries() {
	for _, key := range slices.SortedFunc(maps.Keys(s.retries), model.Key.Compare) {
		if s.environment.Monotonic >= s.retries[key].resetAt {
			delete(s.retries, key)
			s.markDirty(key)
		}
	}
}
