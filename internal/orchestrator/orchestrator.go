// Package orchestrator runs a realm's builds on one node. It folds the realm's
// build streams, drives the scheduler while the node leads, and implements api.Builds.
package orchestrator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/orchestrator/scheduler"
)

const (
	// followerFoldDelay batches the fold on a node that does not schedule.
	followerFoldDelay     = 250 * time.Millisecond
	transientErrorDelay   = 100 * time.Millisecond
	permanentErrorDelay   = 10 * time.Second
	minLeaseTimeout       = 100 * time.Millisecond
	minHeartbeatsPerLease = 2
)

// Config configures an Orchestrator.
type Config struct {
	// Store is this node's own. A stale read must see what an earlier read has seen.
	Store       api.Store
	Realm, Node string
	// Leadership reports whether this node should schedule, and returns a channel that is closed when that may have changed.
	Leadership func() (isLeader bool, changed <-chan struct{})
	// Now returns the median of the nodes' clocks.
	Now func() time.Time
	// GenerateNonce returns the unique part of the IDs of a new scheduler. The default is model.GenerateNonce.
	GenerateNonce func() string
	// HeartbeatInterval, LeaseTimeout, TrustedRealms and Upstreams are as in scheduler.Config.
	HeartbeatInterval, LeaseTimeout time.Duration
	TrustedRealms, Upstreams        []string
	// AreExported and HidesLineage are as in scheduler.Environment.
	AreExported  func(realm string, partitions []string) (bool, error)
	HidesLineage func(realms []string, partition string) (bool, error)
	// AwaitsOutput and LacksOutput are as in scheduler.Environment.
	AwaitsOutput, LacksOutput func(input model.Input) bool
	// VerifyOutput returns nil if the realm has every chunk of the local output input, and api.CodeNotFound if it has lost one. Nil means always.
	VerifyOutput func(ctx context.Context, input model.Input) error
	// ListAbandonedRanges is as in scheduler.Environment.
	ListAbandonedRanges func() []api.LostRange
	// ReadView returns the current view of Store. If it is nil, every read counts as local, and every mirror that has grown as changed.
	ReadView func() StoreView
	// DeclareOrigin makes the node list origin among its mirrors before that has connected. It may be nil.
	DeclareOrigin func(origin string)
	// ReadBuildState returns the last position that retention has deleted, and the encoded model.Checkpoint of that prefix. It may be nil.
	ReadBuildState func() (api.Position, []byte, error)
	// ReadListStart returns the position from which lists of the own realm include ended items, or 0. It may be nil.
	ReadListStart func() api.Position
	// FS and Directory hold a checkpoint, which is derived and may be deleted.
	FS        vfs.FS
	Directory string
}

// Orchestrator implements api.Builds on any node.
type Orchestrator struct {
	config Config
	fold   *fold
	// sourceChecker is guarded by the lock of fold.
	sourceChecker sourceChecker
	outputChecker outputChecker
	// fetches has the background reads of every scheduler.
	fetches sync.WaitGroup
	// createdAt is the origin of the scheduler's monotonic time.
	createdAt time.Time
	awaited   awaitedRealms
	progress  progressCache
}

var _ api.Builds = (*Orchestrator)(nil)

// New returns an Orchestrator. It does no I/O.
func New(config Config) *Orchestrator {
	if config.GenerateNonce == nil {
		config.GenerateNonce = model.GenerateNonce
	}
	return &Orchestrator{
		config: config, fold: &fold{config: config, lock: semaphore.NewWeighted(1)}, createdAt: time.Now(),
		sourceChecker: sourceChecker{store: config.Store, checks: make(map[string]sourceCheck)},
		outputChecker: outputChecker{verifyOutput: config.VerifyOutput, checks: make(map[api.Instance]outputCheck)},
	}
}

func (o *Orchestrator) newSchedulerConfig() scheduler.Config {
	return scheduler.Config{
		Node: o.config.Node, Nonce: o.config.GenerateNonce(), TrustedRealms: o.config.TrustedRealms, Upstreams: o.config.Upstreams,
		RedactionKey:      o.config.GenerateNonce() + o.config.GenerateNonce(),
		HeartbeatInterval: o.config.HeartbeatInterval, LeaseTimeout: o.config.LeaseTimeout,
	}.WithDefaults()
}

// Run blocks until ctx is done. Only an invalid configuration is an error: a
// fault in builds must not stop the node's store.
func (o *Orchestrator) Run(ctx context.Context) error {
	if timing := o.newSchedulerConfig(); timing.HeartbeatInterval <= 0 || timing.LeaseTimeout < max(minLeaseTimeout, minHeartbeatsPerLease*timing.HeartbeatInterval) {
		return fmt.Errorf("lease_timeout %s must be at least %s and at least %d times a positive heartbeat_interval, which is %s",
			timing.LeaseTimeout, minLeaseTimeout, minHeartbeatsPerLease, timing.HeartbeatInterval)
	}
	var group sync.WaitGroup
	group.Go(func() { repeatStep(ctx, o.followLog) })
	repeatStep(ctx, o.scheduleWhileLeader)
	o.sourceChecker.group.Wait()
	o.outputChecker.group.Wait()
	o.fetches.Wait()
	group.Wait()
	return nil
}

// repeatStep calls step until ctx is done, with a delay after an error.
func repeatStep(ctx context.Context, step func(context.Context) error) {
	for ctx.Err() == nil {
		switch err := step(ctx); {
		case api.IsTransient(err):
			_ = notify.Sleep(ctx, transientErrorDelay)
		case err != nil && ctx.Err() == nil:
			slog.Error("builds are suspended on this node", "error", err)
			_ = notify.Sleep(ctx, permanentErrorDelay)
		}
	}
}

// followLog waits for a build event and folds it. Every node does so, which makes a takeover independent of history.
func (o *Orchestrator) followLog(ctx context.Context) error {
	if err := o.fold.awaitEvent(ctx); err != nil {
		return err
	}
	if isLeader, changed := o.config.Leadership(); !isLeader {
		select {
		case <-time.After(followerFoldDelay):
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}

func (o *Orchestrator) scheduleWhileLeader(ctx context.Context) (err error) {
	defer model.RecoverPanic(&err)
	isLeader, leadershipChanged := o.config.Leadership()
	if !isLeader {
		select {
		case <-leadershipChanged:
		case <-ctx.Done():
		}
		return nil
	}
	var planner *scheduler.Scheduler
	if err := o.fold.withState(ctx, func(state *model.State) {
		planner = scheduler.New(o.newSchedulerConfig(), state)
	}); err != nil {
		return err
	}
	defer o.fold.withLock(planner.Close)
	fetchContext, cancelFetches := context.WithCancel(ctx)
	defer cancelFetches()
	prefetcher := newPrefetcher(fetchContext, &o.fetches)
	var pollTimer <-chan time.Time
	for ; isLeader; isLeader, leadershipChanged = o.config.Leadership() {
		stateChanged, err := o.runRound(ctx, planner, prefetcher)
		err = errors.Join(err, ctx.Err())
		if err != nil {
			return err
		}
		if stateChanged == nil {
			continue
		}
		if pollTimer == nil {
			// The lease clock counts from the commit of the epoch, which precedes the first idle round. A whole
			// interval from there, unlike a shared tick, lets a scheduler that is soon replaced advance it by that much.
			pollTimer = time.After(planner.PollInterval())
		}
		select {
		case <-stateChanged:
		case <-prefetcher.wakeup:
		case <-pollTimer:
			pollTimer = notify.AfterTick(planner.PollInterval())
		case <-leadershipChanged:
		case <-ctx.Done():
		}
	}
	return nil
}

// runRound plans and appends one round. If there was nothing to do, it returns a channel that the next event closes.
func (o *Orchestrator) runRound(ctx context.Context, planner *scheduler.Scheduler, prefetcher *prefetcher) (stateChanged <-chan struct{}, err error) {
	var decisions []*scheduler.Decision
	var stateErr error
	err = o.fold.withState(ctx, func(state *model.State) {
		if !planner.Observes(state) {
			stateErr = api.Errorf(api.CodeUnavailable, "the build state was replaced, because retention had passed it")
			return
		}
		decisions = planner.Plan(o.newEnvironment(ctx, prefetcher, state.Position))
		if len(decisions) == 0 && !planner.HasBacklog() {
			stateChanged = o.fold.applied.Changed()
		}
	})
	results, errs := make([][]api.AppendResult, len(decisions)), make([]error, len(decisions))
	var group sync.WaitGroup
	for index, decision := range decisions {
		group.Go(func() { results[index], errs[index] = model.AppendPastSeals(ctx, o.config.Store, decision.Appends()) })
	}
	group.Wait()
	o.fold.withLock(func() {
		for index, decision := range decisions {
			planner.Complete(decision, results[index], errs[index], time.Since(o.createdAt))
		}
	})
	return stateChanged, errors.Join(err, stateErr)
}

// newEnvironment starts a round of a State at position.
func (o *Orchestrator) newEnvironment(ctx context.Context, prefetcher *prefetcher, position api.Position) scheduler.Environment {
	reader := &roundReader{ctx: ctx, store: o.config.Store, realm: o.config.Realm, prefetcher: prefetcher}
	environment := scheduler.Environment{
		RealmTime: o.config.Now(), Monotonic: time.Since(o.createdAt),
		Reader: reader.readStream, ReadEvents: reader.readEvents,
		AreExported: o.config.AreExported, HidesLineage: o.config.HidesLineage, AwaitsOutput: o.config.AwaitsOutput, LacksOutput: o.config.LacksOutput,
		ListAbandonedRanges: o.config.ListAbandonedRanges,
		CheckSources: func(partition string, filters []api.Filter) (bool, error) {
			return o.sourceChecker.pollCheck(ctx, partition, filters)
		},
		ListStreams: func(request api.ListStreamsRequest) (api.StreamList, error) {
			return o.config.Store.ListStreams(ctx, request)
		},
		ReadTopology: func() (model.Topology, error) { return o.readStaleTopology(ctx) },
	}
	if o.config.VerifyOutput != nil {
		environment.CheckOutput = func(input model.Input, required, current api.Position) scheduler.OutputState {
			return o.outputChecker.pollCheck(ctx, input, required, current)
		}
	}
	if o.config.ReadView != nil {
		reader.view, environment.Prefetcher = o.config.ReadView(), prefetcher
		// The view that describes the mirrors follows the topology of the round.
		prefetcher.startRound(position, environment.Monotonic, func() map[string]event.MirrorProgress { return o.config.ReadView().DescribeMirrors() })
	}
	return environment
}

func (o *Orchestrator) readStaleTopology(ctx context.Context) (model.Topology, error) {
	status, err := api.ReadStatus(ctx, o.config.Store, api.StatusRequest{Health: api.HealthOmitted})
	return model.NewTopology(status), err
}
