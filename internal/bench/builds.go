package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
)

// BuildsOptions configures MeasureBuilds. Counts and rates are per site.
type BuildsOptions struct {
	Host
	Seed uint64 `json:"seed"`
	// Endpoints are nodes of a running realm that has workers. Without them, the benchmark starts a fleet.
	Endpoints []string `json:"endpoints,omitempty"`
	Sites     int      `json:"sites"`
	// HQNodes is 0 for sites without headquarters.
	HQNodes     int `json:"hq_nodes"`
	WorkerCount int `json:"workers"`
	// RunCount runs stay live throughout. Each worker has FreeSlots beyond its share of them.
	RunCount          int          `json:"runs"`
	FreeSlots         int          `json:"free_slots"`
	HeartbeatInterval api.Duration `json:"heartbeat_interval"`
	LeaseTimeout      api.Duration `json:"lease_timeout"`
	// WorkDirectory is where the workers get a directory; empty selects the fleet's. Files that they create on the nodes' filesystem delay its fsyncs.
	WorkDirectory string `json:"work_dir,omitempty"`
	// NoopRunCount runs finish before the steady state.
	NoopRunCount int `json:"noop_runs"`
	// Duration is that of the steady state, to which WantRate and Flap apply.
	Duration api.Duration `json:"duration"`
	WantRate float64      `json:"want_rate"`
	Flap     bool         `json:"flap"`
	// TakeoverCount is how often the leader is killed after the steady state.
	TakeoverCount int `json:"takeovers"`
	// AppendRate is that of application events during the steady state.
	AppendRate float64 `json:"append_rate,omitempty"`
	// Scenario is empty or one of ListBuildScenarios. Size is its count of partitions, wants or
	// subscribers, where 0 selects its default. InputCount is the count of shared inputs.
	Scenario   string `json:"scenario,omitempty"`
	Size       int    `json:"size,omitempty"`
	InputCount int    `json:"inputs"`
}

func (o BuildsOptions) validate() error {
	switch {
	case o.Flap && o.HQNodes == 0:
		return errors.New("--flap needs uplinks, but --hq-nodes is 0")
	case o.TakeoverCount > 0 && o.Nodes < 3:
		return errors.New("--takeovers kills the leader, so --nodes must be at least 3")
	case len(o.Endpoints) > 0 && (o.Flap || o.TakeoverCount > 0):
		return errors.New("--flap and --takeovers apply only to nodes that the benchmark starts; remove them or --endpoint")
	case o.RunCount == 0 && o.NoopRunCount == 0 && o.WantRate == 0 && o.Scenario == "":
		return errors.New("one of --runs, --noop-runs and --want-rate must be positive")
	}
	return errors.Join(
		checkRange("sites", o.Sites, 1, fleet.MaxSiteCount), checkRange("workers", o.WorkerCount, 1, fleet.MaxWorkerCount),
		checkRange("runs", o.RunCount, 0, 10_000), checkRange("free-slots", o.FreeSlots, 1, 10_000),
		checkRange("noop-runs", o.NoopRunCount, 0, api.MaxBackfillPartitions), checkRange("duration", o.Duration, minDuration, maxDuration),
		checkRange("want-rate", o.WantRate, 0, 10_000), checkRange("takeovers", o.TakeoverCount, 0, 1000),
		checkRate("append-rate", o.AppendRate), o.validateScenario(),
	)
}

// buildSite is one site of MeasureBuilds.
type buildSite struct {
	*realm
	options BuildsOptions
	random  *rand.Rand
	// reader is the realm that replays the site's log: headquarters if there is one.
	reader *realm
	// builtCount is the count of partitions that the site has reported as built.
	builtCount int
	// consumedCount is the sum of their inputs, and discoveryCount the count of runs that are expected to report missing inputs.
	consumedCount, discoveryCount int
	scenario                      ScenarioResult
	probes                        []startProbe
	takeovers                     []Takeover
	uplinkCutCount                int
	tally                         RunTally
}

// buildsBenchmark runs each phase at all sites before it starts the next.
type buildsBenchmark struct {
	*run
	// realms are the sites and any headquarters.
	realms                 []*realm
	sites                  []*buildSite
	steadyStart, steadyEnd time.Time
	result                 BuildsResult
}

// MeasureBuilds measures the orchestrator with real workers and job processes.
func MeasureBuilds(ctx context.Context, options BuildsOptions) (BuildsResult, error) {
	options.Size = cmp.Or(options.Size, buildScenarios[options.Scenario].size)
	return execute(ctx, options.Host, options.validate, func(r *run) (BuildsResult, error) {
		b := &buildsBenchmark{run: r, result: BuildsResult{Summary: Summary{Benchmark: "builds"}, Options: options}}
		for _, phase := range []func(BuildsOptions) error{b.openRealms, b.measureWithoutNodeFaults, b.measureTakeovers, b.verifyRuns} {
			if err := phase(options); err != nil {
				return BuildsResult{}, err
			}
		}
		b.result.evaluateGate()
		return b.result, nil
	})
}

// forEachSite calls step concurrently. The first error ends the run.
func (b *buildsBenchmark) forEachSite(step func(*buildSite) error) error {
	var group sync.WaitGroup
	for _, site := range b.sites {
		group.Go(func() {
			if err := step(site); err != nil {
				b.abort(fmt.Errorf("%s: %w", site.name, err))
			}
		})
	}
	group.Wait()
	return context.Cause(b.ctx)
}

func (b *buildsBenchmark) addSite(site, headquarters *realm, options BuildsOptions) {
	random := rand.New(rand.NewPCG(options.Seed, uint64(len(b.sites))))
	b.sites = append(b.sites, &buildSite{realm: site, options: options, random: random, reader: cmp.Or(headquarters, site)})
	b.realms = append(b.realms, site)
}

func (b *buildsBenchmark) openRealms(options BuildsOptions) error {
	if len(options.Endpoints) == 0 {
		return b.startRealms(options)
	}
	site, err := b.openTarget(Target{Endpoints: options.Endpoints})
	if err != nil {
		return err
	}
	b.addSite(site, nil, options)
	b.addCleanup(b.sites[0].cancelRemainingWork)
	return nil
}

func (b *buildsBenchmark) startRealms(options BuildsOptions) (err error) {
	var workerDirectory string
	if options.WorkDirectory != "" {
		if workerDirectory, err = os.MkdirTemp(options.WorkDirectory, "realmlog-workers-"); err != nil {
			return fmt.Errorf("--work-dir: %w", err)
		}
		b.addCleanup(func() { _ = os.RemoveAll(workerDirectory) })
	}
	local, err := b.startFleet(fleet.Options{
		WorkerDirectory:   workerDirectory,
		Shape:             fleet.Shape{Sites: options.Sites, HQNodes: options.HQNodes, Workers: options.WorkerCount},
		OmitsHQWorkers:    true,
		WorkerSlots:       (options.RunCount+options.WorkerCount-1)/options.WorkerCount + options.FreeSlots,
		HeartbeatInterval: time.Duration(options.HeartbeatInterval),
		LeaseTimeout:      time.Duration(options.LeaseTimeout),
	})
	if err != nil {
		return err
	}
	var headquarters *realm
	if localHQ, notFound := local.FindRealm(fleet.HQ); notFound == nil {
		if headquarters, err = b.connectLocalRealm(localHQ); err != nil {
			return err
		}
		b.realms = append(b.realms, headquarters)
	}
	for _, localSite := range local.Sites() {
		site, err := b.connectLocalRealm(localSite)
		if err != nil {
			return err
		}
		b.addSite(site, headquarters, options)
	}
	return b.forEachSite((*buildSite).applySyncDelay)
}

func (b *buildsBenchmark) sumTerms() (sum uint64) {
	for _, connected := range b.realms {
		sum += connected.fetchTerm()
	}
	return sum
}

func (b *buildsBenchmark) measureWithoutNodeFaults(options BuildsOptions) error {
	initialTermSum := b.sumTerms()
	b.ReportProgress("starting %d runs", len(b.sites)*options.RunCount)
	err := b.forEachSite(func(site *buildSite) error { return errors.Join(site.applyJobs(), site.startRuns(options.RunCount)) })
	if err != nil {
		return err
	}
	if options.NoopRunCount > 0 {
		start := time.Now()
		if err := b.forEachSite((*buildSite).executeNoopRuns); err != nil {
			return err
		}
		b.result.NoopRunsPerSecond = divide(len(b.sites)*options.NoopRunCount, time.Since(start).Seconds())
	}
	if prepare := buildScenarios[options.Scenario].prepare; prepare != nil {
		if err := b.forEachSite(prepare); err != nil {
			return err
		}
	}
	err = b.measureSteadyState(options)
	b.result.Elections = b.sumTerms() - initialTermSum
	return err
}

func (b *buildsBenchmark) measureSteadyState(options BuildsOptions) error {
	b.ReportProgress("measuring %s", cmp.Or(options.Scenario, fmt.Sprint("the steady state for ", options.Duration)))
	var stopMeters []func() *Usage
	for _, site := range b.sites {
		stopMeters = append(stopMeters, site.startUsageMeter())
	}
	b.steadyStart = time.Now()
	b.steadyEnd = b.steadyStart.Add(time.Duration(options.Duration))
	err := b.forEachSite(func(site *buildSite) error { return site.runSteadyState(b.steadyStart, b.steadyEnd) })
	if options.Scenario != "" {
		b.steadyEnd = time.Now()
	}
	for _, stopMeter := range stopMeters {
		if usage := stopMeter(); usage != nil {
			b.result.Server.add(*usage)
		}
	}
	if err != nil {
		return err
	}
	var latencies load.Recorder
	err = b.forEachSite(func(site *buildSite) error { return site.recordStartLatencies(&latencies) })
	b.result.WantToStart = latencies.Summarize()
	return err
}

func (b *buildsBenchmark) measureTakeovers(options BuildsOptions) error {
	for range options.TakeoverCount {
		if err := b.forEachSite((*buildSite).measureTakeover); err != nil {
			return err
		}
	}
	return nil
}

func (b *buildsBenchmark) verifyRuns(BuildsOptions) error {
	b.ReportProgress("canceling the live runs and verifying the logs")
	err := b.forEachSite(func(site *buildSite) error { return site.verifyRuns(b.steadyStart, b.steadyEnd) })
	for _, site := range b.sites {
		b.result.addSite(site)
	}
	b.result.HeartbeatsPerSecond = divide(b.result.Heartbeats, b.steadyEnd.Sub(b.steadyStart).Seconds())
	return err
}
