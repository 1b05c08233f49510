// Package traffic sends a random mix of requests to running realms, through each
// client interface, and records them as a history for package checker.
package traffic

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/auth/login"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/hoststall"
)

const (
	// maxConcurrentCalls bounds the calls in progress of one loop.
	maxConcurrentCalls = 1024
	// maxConcurrentRealms bounds the realms that are prepared or read at once.
	maxConcurrentRealms = 24
	// deadlineMargin allows for a node or a connection that notices the deadline of a call before its context does.
	deadlineMargin = 50 * time.Millisecond
)

// Config describes a run.
type Config struct {
	Workload
	// HTTPAddresses has the HOST:PORT of every node, of one or more realms.
	HTTPAddresses []string
	// StandbyHTTPAddresses has those of the standby of headquarters, for Session.SwitchDataCentres. It requires Chains.
	StandbyHTTPAddresses []string
	// KafkaAddresses has, by realm, the brokers from which a consumer reads. Only whole mirrors are checked, and TLS must be off.
	KafkaAddresses map[string][]string
	// Links is the topology, if the caller records link faults.
	Links []checker.Link
	// Exports, HasRetention and HasAllFaults are as in checker.Manifest.
	Exports                    map[string][]string
	HasRetention, HasAllFaults bool
	// PriorityPrefixes is as in checker.Manifest.
	PriorityPrefixes map[string][]string
	// Directory receives the history.
	Directory string
	// Scope is the path element after the realm in all names. Empty selects a new one.
	Scope string
	// Admin authenticates a user without restrictions. The zero value selects plain connections.
	Admin login.Settings
	// Extended is a second load, if its rate is positive.
	Extended ExtendedWorkload
	// Chains, if its Executable is set, replaces the groups and subscribers with a load that continues across restores.
	Chains ChainWorkload
	// ReportProgress, unless nil, is called after each step that follows the load.
	ReportProgress func(step string)
}

// Session is a running, recorded load. Methods other than Finish are safe for concurrent use.
type Session struct {
	workload        Workload
	extended        ExtendedWorkload
	chains          chainLoad
	admin           login.Settings
	credentials     login.Credentials
	history         *checker.Writer
	realms          []*realm
	realmsByName    map[string]*realm
	hqForwards      *rate.Limiter
	lastOperationID atomic.Uint64
	reportProgress  func(step string)
	cancelLoops     context.CancelFunc
	loops           sync.WaitGroup

	// manifestMutex guards manifest.Faults.
	manifestMutex sync.Mutex
	manifest      checker.Manifest

	standbyHTTPAddresses []string
	groupCoverage        groupCoverage
	// hostStalls is nil without Config.HasAllFaults.
	hostStalls *hoststall.Monitor
}

func newSession(config Config) (s *Session, err error) {
	s = &Session{
		workload: config.Workload, extended: config.Extended, admin: config.Admin, realmsByName: map[string]*realm{},
		hqForwards: rate.NewLimiter(cmp.Or(rate.Limit(config.HQForwardsPerSecond), rate.Inf), 1), reportProgress: config.ReportProgress,
	}
	s.chains.ChainWorkload, s.standbyHTTPAddresses = config.Chains, config.StandbyHTTPAddresses
	if s.reportProgress == nil {
		s.reportProgress = func(string) {}
	}
	s.credentials, err = login.Load(config.Admin)
	return s, err
}

// Start waits until all nodes are ready, and starts the load. The parameter ctx covers the start only.
func Start(ctx context.Context, config Config) (*Session, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	s, err := newSession(config)
	if err != nil {
		return nil, err
	}
	s.manifest = checker.Manifest{
		Scope: cmp.Or(config.Scope, "check-"+strconv.FormatInt(time.Now().UnixMicro(), 36)), Links: config.Links, Exports: config.Exports, HasRetention: config.HasRetention,
		HTTPAddresses: config.HTTPAddresses, GrantedPrefixes: config.Extended.GrantedPrefixes, HasAllFaults: config.HasAllFaults, PriorityPrefixes: config.PriorityPrefixes,
	}
	if s.history, err = checker.NewWriter(config.Directory); err != nil {
		return nil, err
	}
	if err = s.connectRealms(ctx, config.HTTPAddresses); err == nil && s.hasBuilds() {
		err = s.visitRealms(ctx, s.applyJobs)
	}
	if err != nil {
		s.closeClients()
		return nil, err
	}
	for _, local := range s.realms {
		s.manifest.Realms = append(s.manifest.Realms, local.Realm)
	}
	config.assignWorkloads(s.realms)
	ctx, s.cancelLoops = context.WithCancel(context.WithoutCancel(ctx))
	s.manifest.Start = time.Now()
	seeds := rand.New(rand.NewPCG(config.Seed, 0))
	if s.hasChains() {
		s.startChainLoad(ctx, seeds)
		return s, nil
	}
	if config.HasAllFaults {
		if s.hostStalls, err = hoststall.Start(config.Directory, s.manifest.Start); err != nil {
			s.cancelLoops()
			s.closeClients()
			return nil, err
		}
		s.loops.Go(func() { s.recordCPUShortages(ctx) })
	}
	if err := s.startKafkaConsumers(ctx, config.KafkaAddresses); err != nil {
		s.cancelLoops()
		s.closeClients()
		return nil, err
	}
	for _, local := range s.realms {
		s.startOpenLoop(ctx, DeriveRandom(seeds), local, local.workload.OperationsPerSecond, s.sendStoreRequest)
		s.startOpenLoop(ctx, DeriveRandom(seeds), local, local.workload.OperationsPerSecond/20, s.readStatus)
		if s.hasBuilds() {
			s.startOpenLoop(ctx, DeriveRandom(seeds), local, config.BuildRequestsPerSecond, s.sendBuildRequest)
		}
		s.startSubscribers(ctx, seeds, local)
	}
	s.startExtendedLoad(ctx, seeds)
	s.startConsumerGroups(ctx, seeds)
	s.startLongReplays(ctx, seeds)
	return s, nil
}

// DeriveRandom returns a generator for another goroutine.
func DeriveRandom(parent *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(parent.Uint64(), 0)) }

// ChooseItem returns a random element of items.
func ChooseItem[Item any](random *rand.Rand, items ...Item) Item {
	return items[random.IntN(len(items))]
}

// startOpenLoop calls send at a fixed rate until ctx ends, whether or not earlier calls have returned.
func (s *Session) startOpenLoop(ctx context.Context, seeds *rand.Rand, local *realm, callsPerSecond float64, send func(context.Context, *rand.Rand, *realm)) {
	s.loops.Go(func() {
		var calls errgroup.Group
		calls.SetLimit(maxConcurrentCalls)
		for limiter := rate.NewLimiter(rate.Limit(callsPerSecond), 1+int(callsPerSecond/20)); limiter.Wait(ctx) == nil; {
			random := DeriveRandom(seeds)
			calls.Go(func() error {
				send(ctx, random, local)
				return nil
			})
		}
		_ = calls.Wait()
	})
}

func (s *Session) visitRealms(ctx context.Context, visit func(context.Context, *realm) error) error {
	visits, ctx := errgroup.WithContext(ctx)
	visits.SetLimit(maxConcurrentRealms)
	for _, local := range s.realms {
		visits.Go(func() error {
			if err := visit(ctx, local); err != nil {
				return fmt.Errorf("realm %s: %w", local.Name, err)
			}
			return nil
		})
	}
	return visits.Wait()
}

// Elapsed returns the current time of the history.
func (s *Session) Elapsed() time.Duration { return time.Since(s.manifest.Start) }

// SumHostStalls returns how long the host has stalled since the given time of the history.
func (s *Session) SumHostStalls(since time.Duration) time.Duration {
	if s.hostStalls == nil {
		return 0
	}
	return s.hostStalls.ListStalls().SumBetween(since, s.Elapsed())
}

// RecordFault adds a fault that has ended to the history.
func (s *Session) RecordFault(fault checker.Fault) {
	s.manifestMutex.Lock()
	defer s.manifestMutex.Unlock()
	s.manifest.Faults = append(s.manifest.Faults, fault)
}

// WaitForAcknowledgement returns once the named realm has acknowledged new events that were sent after the call.
func (s *Session) WaitForAcknowledgement(ctx context.Context, realmName string) error {
	return s.WaitForAcknowledgementWithin(ctx, realmName, math.MaxInt64)
}

// WaitForAcknowledgementWithin is WaitForAcknowledgement with a timeout toward which the stalls of the host do not count.
func (s *Session) WaitForAcknowledgementWithin(ctx context.Context, realmName string, timeout time.Duration) error {
	start := s.Elapsed()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return fleet.Poll(ctx, func() error {
		if time.Duration(s.realmsByName[realmName].acknowledgedCallTime.Load()) >= start {
			return nil
		}
		elapsed, stalled := s.Elapsed()-start, s.SumHostStalls(start)
		if elapsed-stalled > timeout {
			cancel()
		}
		return fmt.Errorf("realm %s has acknowledged no append for %v, of which the host stalled for %v", realmName, elapsed, stalled)
	})
}

// beginOperation returns the record of a call that starts now.
func (s *Session) beginOperation(local *realm, clientName string) *checker.Operation {
	return &checker.Operation{ID: s.lastOperationID.Add(1), Realm: local.Name, Client: clientName, Call: s.Elapsed()}
}

// beginCall is beginOperation for a call through target.
func (s *Session) beginCall(local *realm, target endpoint) *checker.Operation {
	operation := s.beginOperation(local, target.name)
	operation.IsRestricted, operation.IsKurrentDB, operation.HasTextError = target.traits.IsRestricted, target.traits.IsKurrentDB, target.traits.HasTextError
	return operation
}

// endOperation records a call on the log of origin or, if origin is empty, on the merged order.
func (s *Session) endOperation(ctx context.Context, operation *checker.Operation, origin string, err error) {
	operation.Return = s.Elapsed()
	if err != nil {
		deadline, hasDeadline := ctx.Deadline()
		operation.Error = api.AsError(err, api.CodeInternal)
		operation.IsAbandoned = ctx.Err() != nil || hasDeadline && time.Until(deadline) < deadlineMargin
	}
	switch {
	case origin != "":
		s.history.Write(origin, checker.SectionOperations, operation)
	case operation.Replay.FinalNode != "":
		s.history.Write(operation.Realm, checker.SectionFinalReplays, operation)
	default:
		s.history.Write(operation.Realm, checker.SectionMerged, operation)
	}
}
