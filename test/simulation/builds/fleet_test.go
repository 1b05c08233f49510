package builds

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/test/simulation"
)

// proposalPollInterval is how often the simulation looks for the appends that a timer of an orchestrator has caused.
const proposalPollInterval = 50 * time.Millisecond

// fleet is one run of the simulation.
type fleet struct {
	*simulation.Scheduler
	t          *testing.T
	ctx        context.Context
	goroutines sync.WaitGroup
	startedAt  time.Time
	features   []feature
	// realms starts with headquarters.
	realms []*realm
	links  []*link

	// jobs has the definitions that clients have last chosen, inputs first. definitions has all, by formatDefinitionKey.
	jobs        []*job
	definitions map[string]*job
	partitions  []partitionName
	// scheduledJobs are a separate pipeline, which no client uses.
	scheduledJobs []*job
	// runs, wantRequests and taintRequests are keyed by ID.
	runs                 map[string]*run
	wantRequests         map[string]*wantRequest
	taintRequests        map[string]*taintRequest
	taintsWithoutRebuild []*taint
	// backfills has, by ID, what the realm of a backfill knew when that was created.
	backfills map[string]snapshot
	// replacedHistories has the global snapshot from before each restore.
	replacedHistories []snapshot
	factCount         int
	// retiredSites has each site that has ever been retired.
	retiredSites []string

	hasFaults, hasHadCut, hasHadClockError            bool
	slowCommitProbability, partialDeliveryProbability float64
	calls                                             []*clientCall
	// pendingWakeups are broadcast by runOrchestrators.
	pendingWakeups []*notify.Broadcaster

	// replacedIDs is described at replaceRandomIDs.
	replacedIDs map[string]string
	lastID      int
	trace       []traceLine
	counts      map[string]int
	// isKnownIssue leaves a violation to the caller of runFleet.
	isKnownIssue bool
}

// traceLine is formatted only if the run fails.
type traceLine struct {
	time      time.Duration
	format    string
	arguments []any
}

// runFleet runs scenario in a new bubble, and fails t with the trace if it finds a violation.
func runFleet(t *testing.T, seed uint64, scenario func(*fleet)) (f *fleet) {
	synctest.Test(t, func(t *testing.T) {
		// The phase of the schedulers' polls would otherwise differ between processes.
		time.Sleep(time.Until(notify.NextTick(time.Now(), time.Hour)))
		ctx, stop := context.WithCancel(t.Context())
		f = &fleet{
			Scheduler: simulation.NewScheduler(seed), t: t, ctx: ctx, startedAt: time.Now(), counts: map[string]int{},
			definitions: map[string]*job{}, runs: map[string]*run{}, replacedIDs: map[string]string{}, backfills: map[string]snapshot{},
			wantRequests: map[string]*wantRequest{}, taintRequests: map[string]*taintRequest{},
		}
		defer func() {
			stop()
			f.goroutines.Wait()
			for _, r := range f.realms {
				_ = r.store.machine.Close()
			}
			isUnexpected := f.Err() != nil && !f.isKnownIssue
			if isUnexpected || t.Failed() || simulation.IsTracing() {
				_, _ = t.Output().Write([]byte(f.formatTrace()))
			}
			if isUnexpected {
				t.Errorf("seed %d %v: %v", seed, f.features, f.Err())
			}
		}()
		scenario(f)
	})
	return f
}

// drawTopology starts headquarters and its sites.
func (f *fleet) drawTopology() {
	exported := simulation.DrawItem(f.Scheduler, headquarters+"/", model.KindPartition.Stream(headquarters, ""))
	policy := plan.Policy{}
	if !f.isActive(featureHiddenLineage) {
		policy.Exports = api.PrefixRules{{Realms: []string{allSites}, Prefixes: []string{exported}}}
	}
	hq := f.addRealm(headquarters, policy)
	hq.recordExports()
	for index := 0; f.isActive(featureSites) && (index == 0 || index < 3 && f.DrawBool(0.4/float64(index))); index++ {
		f.addLink(f.addRealm(fmt.Sprint("site-", index+1), plan.Policy{Uplinks: []plan.Uplink{{Realm: headquarters}}}))
	}
	f.slowCommitProbability = simulation.DrawItem(f.Scheduler, 0, 0.02, 0.1)
	f.partialDeliveryProbability = simulation.DrawItem(f.Scheduler, 0, 0.2, 0.7)
	for _, r := range f.realms {
		r.registerWorker()
		r.startNode()
		for _, m := range r.mirrors {
			f.repeat(simulation.DrawItem(f.Scheduler, 50*time.Millisecond, 200*time.Millisecond), m.advance)
		}
	}
	f.repeat(100*time.Millisecond, hq.recordExports)
	f.repeat(proposalPollInterval, func() {})
}

// after schedules action, which runs while every goroutine of the orchestrators is blocked.
func (f *fleet) after(delay time.Duration, action func()) {
	f.After(delay, func() {
		f.runOrchestrators()
		time.Sleep(f.Now() - time.Since(f.startedAt))
		f.runOrchestrators()
		f.collectWork()
		action()
		f.runOrchestrators()
		f.collectWork()
	})
}

// runOrchestrators wakes the reads that wait for a change, and returns once every goroutine is blocked.
// A wake-up at the change itself would let an orchestrator race with the rest of the action.
func (f *fleet) runOrchestrators() {
	for _, changed := range f.pendingWakeups {
		changed.Broadcast()
	}
	f.pendingWakeups = nil
	synctest.Wait()
}

// repeat is after at random intervals, until stop is called.
func (f *fleet) repeat(meanInterval time.Duration, action func()) (stop func()) {
	isStopped := false
	var scheduleNext func()
	scheduleNext = func() {
		f.after(f.DrawDuration(2*meanInterval), func() {
			if !isStopped {
				action()
				scheduleNext()
			}
		})
	}
	scheduleNext()
	return func() { isStopped = true }
}

// collectWork handles what the goroutines have produced.
func (f *fleet) collectWork() {
	for _, r := range f.realms {
		if count := r.store.readCount.Swap(0); count > maxInstantReads {
			f.reportViolation("busy_loop", "%s has made %d reads while nothing has changed", r.name, count)
		}
		r.scheduleProposals()
		r.checkEndedWants()
	}
	f.collectAnswers()
}

func (f *fleet) generateID(prefix string) string {
	f.lastID++
	return fmt.Sprint(prefix, f.lastID)
}

func (f *fleet) drawRealm() *realm { return simulation.DrawItem(f.Scheduler, f.realms...) }

func (f *fleet) drawLink() *link { return simulation.DrawItem(f.Scheduler, f.links...) }

func (f *fleet) findRealm(name string) *realm {
	return f.realms[slices.IndexFunc(f.realms, func(r *realm) bool { return r.name == name })]
}

func (f *fleet) logf(format string, arguments ...any) {
	f.trace = append(f.trace, traceLine{f.Now(), format, arguments})
}

func (r *realm) logEvent(event api.Event) {
	switch event.Type {
	case model.TypeRunStarted, model.TypeLeaseClockAdvanced, model.TypeAssignmentCreated, model.TypeAssignmentRevoked,
		model.TypeOutputChunk, model.TypeLogChunk, model.TypeCatalogPublished, model.TypeOpenItemsListed, model.TypeRunScheduled,
		model.TypeInstanceConsumed:
	case model.TypeRunSucceeded, model.TypeJobDefined, model.TypeJobDefinedV2, model.TypeJobImported, model.TypeCanaryDefined:
		r.logf("%s@%d %s %s", r.name, event.Position, event.Type, strings.TrimPrefix(event.Stream, model.StreamPrefix(r.name)))
	default:
		r.logf("%s@%d %s %s %s", r.name, event.Position, event.Type, strings.TrimPrefix(event.Stream, model.StreamPrefix(r.name)), event.Data)
	}
}

func (f *fleet) formatTrace() string {
	var text strings.Builder
	for _, line := range f.trace {
		fmt.Fprintf(&text, "%8.3f %s\n", line.time.Seconds(), fmt.Sprintf(line.format, line.arguments...))
	}
	return text.String()
}
