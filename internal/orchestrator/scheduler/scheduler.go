// Package scheduler decides what to append next for a realm's builds. It starts
// no goroutine, reads no clock and is deterministic.
package scheduler

import (
	"cmp"
	"maps"
	"slices"
	"time"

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
	// RedactionKey is random and secret. The names of hidden partitions derive from it.
	RedactionKey string
	// A zero duration selects the default.
	HeartbeatInterval, LeaseTimeout time.Duration
	// TrustedRealms are path.Match patterns of the realms whose jobs are imported.
	TrustedRealms []string
	// Upstreams is as in model.Facts.
	Upstreams []string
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
	// Prefetcher is nil if no read is ever pending.
	Prefetcher Prefetcher
	// ListAbandonedRanges returns the events that resolved forks have removed from the mirrors. Nil means none.
	ListAbandonedRanges func() []api.LostRange
	// CheckSources starts or polls a check that the events of filters, from which a partition is built, are readable. Nil means always.
	CheckSources func(partition string, filters []api.Filter) (isComplete bool, _ error)
	// AreExported reports whether another realm has been sent the local partitions. Nil means always.
	// Its error has api.CodePermissionDenied if that realm may not have one of them.
	AreExported func(realm string, partitions []string) (bool, error)
	// AwaitsOutput reports whether the realm has yet to fetch the chunks of input, and has that done. Nil means never.
	// LacksOutput starts no fetch, and is also true after one has failed. It is nil if AwaitsOutput is.
	AwaitsOutput, LacksOutput func(input model.Input) bool
	// CheckOutput starts or polls a check that the realm has every chunk of the local output input. Nil means OutputStored.
	// The result OutputStored is that of a check that has started at or after the position required. The State is at current.
	CheckOutput func(input model.Input, required, current api.Position) OutputState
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
	*schedulerCore
	needsEpoch      bool
	inFlightCount   int
	awaitedPosition api.Position

	// Each part owns its state, which startParts derives from the State in each epoch.
	lineage  *lineageTracker
	leases   *leaseScheduler
	ticks    *tickScheduler
	imports  *importScheduler
	searcher *staleSearcher
	rebuilds *rebuildScheduler
	wants    *wantScheduler
	// These cannot be derived from the State, so they outlive an epoch.
	clock         clockSample
	renewals      renewalTracker
	backlogs      *backlogTracker
	rebuildTimers rebuildTimers
}

// New returns a Scheduler that observes state until Close.
func New(config Config, state *model.State) *Scheduler {
	s := &Scheduler{backlogs: newBacklogTracker(), rebuildTimers: rebuildTimers{}}
	s.schedulerCore = &schedulerCore{
		config: config.WithDefaults(), state: state, markDirty: s.observeChange,
		retries: make(map[model.Key]retry), decided: make(map[model.Key]bool),
	}
	s.ancestors = newAncestorReporter(s.schedulerCore)
	s.startParts(0)
	state.SetObserver(s.observeChange)
	return s
}

// Close detaches the Scheduler from its State.
func (s *Scheduler) Close() { s.state.SetObserver(nil) }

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
		s.addDecision(epochKey).Add(s.state.NameEpochStream(), s.epoch, model.TypeEpochStarted, model.EpochStarted{Node: s.config.Node, ExaminesNewSources: true})
	}
}

func (s *Scheduler) planRound() {
	isPollDue := s.environment.Monotonic >= s.nextPoll
	s.resumeSteps()
	if isPollDue {
		s.nextPoll = s.environment.Monotonic + s.PollInterval() - s.PollInterval()/pollToleranceDivisor
		if topology, err := s.environment.ReadTopology(); err == nil {
			s.setTopology(topology)
		}
	}
	if s.ticks.planClock() || s.ticks.planClockRepair() {
		s.nextPoll = 0
		s.leases.planLeases()
		return
	}
	changesJobs := s.imports.planImports(isPollDue)
	if isPollDue {
		s.lineage.refreshedPosition = 0
		s.lineage.hasOutdatedFacts = s.lineage.hasOutdatedFacts || s.lineage.deliveries.hasChanged()
		s.ticks.planSchedules()
		s.publishQuarantines()
		s.publishOpenItems()
		s.leases.expireRegistrations()
		s.imports.announceDeadlines()
		s.wants.sourceProbes.prune(s.state)
		s.imports.failWantsOfRetiredRealms()
		s.attemptStep(retiredBackfillsKey, s.imports.failBackfillsOfRetiredRealms)
	}
	s.leases.planLeases()
	s.planTaint()
	if changesJobs {
		return
	}
	s.planBackfills(isPollDue)
	s.ancestors.planReports()
	if s.lineage.recordRetirements() {
		s.rebuilds.restartArrivalScan()
	}
	s.lineage.startRound()
	s.rebuilds.planStaleInstances(isPollDue)
	if isPollDue && s.hasEpoch {
		s.attemptStep(outputScanKey, s.wants.scanInheritedOutputs)
	}
	s.wants.evaluateChanges()
	s.wants.planRuns()
	s.hasBacklog = s.hasBacklog || s.wants.hasPendingPartitions() || s.dirty.Len()+s.wants.decidedWants.Len()+s.lineage.unfinished.Len() > 0
}

// Complete reports the outcome of a decision's append at the monotonic time now.
func (s *Scheduler) Complete(decision *Decision, results []api.AppendResult, err error, now time.Duration) {
	s.inFlightCount--
	s.environment.Monotonic = now
	if err != nil {
		s.hasEpoch = s.hasEpoch && api.CodeOf(err) != api.CodeOutcomeUnknown
		s.recordFailure(decision.key, err)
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
		s.startParts(now)
	case clockKey:
		s.leases.clockStart = now
	default:
		s.markDirty(decision.key)
	}
}

func (s *Scheduler) startParts(now time.Duration) {
	core := s.schedulerCore
	core.topology = model.Topology{}
	core.nextPoll = 0
	core.publishedJobs, core.awaitedOutputs = make(map[string]model.JobSet), make(map[string]map[string][]awaitedOutput)
	s.lineage = newLineageTracker(core)
	s.leases = &leaseScheduler{schedulerCore: core, renewals: &s.renewals, clockStart: now, needsScan: true}
	s.ticks = &tickScheduler{schedulerCore: core, clock: &s.clock}
	s.imports = newImportScheduler(core, s.backlogs, s.ticks, s.lineage)
	s.searcher = &staleSearcher{schedulerCore: core, rebuildTimers: s.rebuildTimers}
	s.rebuilds = &rebuildScheduler{schedulerCore: core, lineage: s.lineage, searcher: s.searcher, rebuildTimers: s.rebuildTimers}
	s.wants = newWantScheduler(core, s.lineage, s.searcher, s.leases, s.backlogs, &s.rebuilds.arrivals)
	s.markAllDirty()
}

// observeChange notes a change. Kinds without a case here are examined in every round or poll.
func (s *Scheduler) observeChange(key model.Key) {
	switch key.Kind {
	case model.KindPartition:
		s.lineage.Forget(key.Name)
		s.dirty.push(key)
	case model.KindWant:
		s.dirty.push(key)
		s.imports.changedWants.push(key)
	case model.KindTaint:
		if key == model.TaintsKey {
			s.lineage.hasOutdatedFacts = true
		}
	case model.KindJob:
		s.ancestors.changedJobs.push(key)
		s.wants.hasJobChange = true
		s.lineage.hasOutdatedFacts = true
		s.rebuilds.restartArrivalScan()
	case model.KindPresence:
		delete(s.renewals.ages, key.Name)
	case model.KindWorker, model.KindScheduler:
		if key == model.ConfirmationsKey {
			s.releaseStaleWaiters()
		} else {
			s.leases.needsScan = true
		}
	}
}

// setTopology clears comparedCatalogs when the format version changes, so that jobs that needed the new version are imported.
// A change of the mirrored or retired realms changes the inputs that a realm pattern matches, so every partition is resolved again.
func (s *Scheduler) setTopology(topology model.Topology) {
	if topology.FormatVersion != s.topology.FormatVersion {
		clear(s.imports.comparedCatalogs)
		clear(s.imports.origins.importedVersions)
	}
	if !slices.Equal(topology.Closed, s.topology.Closed) || !maps.EqualFunc(topology.Statuses, s.topology.Statuses, func(current, previous api.MirrorStatus) bool { return current.Retired == previous.Retired }) {
		s.wants.hasJobChange = true
		s.imports.retiredBackfills = backfillScan{}
		s.lineage.retirements.isLoaded = false
	}
	s.topology = topology
	s.topologyPosition = s.state.Position
	s.sampleLinkBacklogs()
	s.sampleMirrors()
}
