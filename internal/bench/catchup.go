package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
)

// coresPerFill is the cores that the nodes and the generator of one site use while it builds its backlog.
const coresPerFill = 8

// CatchupScenario is the part of the options that all machines of one measurement share.
type CatchupScenario struct {
	SiteCount int `json:"sites"`
	// Workload.StreamCount, History.EventCount and Rate are means per site.
	load.Workload
	load.History
	Rate   float64 `json:"rate"`
	HQRate float64 `json:"hq_rate"`
	// ForwardedRate is the appends per second that each site forwards to headquarters while it catches up.
	ForwardedRate float64 `json:"forwarded_rate"`
	// SiteSkew scales rate and streams linearly from 1+SiteSkew at the first
	// site to 1-SiteSkew at the last. BacklogSkew does that for the backlog.
	SiteSkew          float64      `json:"site_skew"`
	BacklogSkew       float64      `json:"backlog_skew,omitempty"`
	LinkMbitPerSecond float64      `json:"link_mbit_s"`
	RTT               api.Duration `json:"rtt"`
	Jitter            api.Duration `json:"jitter,omitempty"`
	// RunCount is the live runs per site, which WorkerCount workers per site execute.
	RunCount    int `json:"runs"`
	WorkerCount int `json:"workers"`
	// ConsumerCount consumers follow the merged order, in a role of their own.
	ConsumerCount int `json:"consumers,omitempty"`
	// ShardBy, unless it is empty, makes the consumers the members of one group.
	ShardBy api.ShardKey `json:"shard_by,omitempty"`
	// HQStorageNodes is the count of nodes of headquarters that do not vote.
	HQStorageNodes int `json:"hq_storage_nodes,omitempty"`
	// Warmup and Baseline precede the heal. SteadyState follows the end of the slowest site's catch-up.
	Warmup      api.Duration `json:"warmup"`
	Baseline    api.Duration `json:"baseline"`
	SteadyState api.Duration `json:"steady_state"`
	// Faults begin FaultDelay after the heal.
	Faults     []string     `json:"faults,omitempty"`
	FaultDelay api.Duration `json:"fault_delay"`
}

// CatchupOptions configures MeasureCatchup, MeasureCatchupSite and MeasureCatchupHQ.
type CatchupOptions struct {
	Host
	Scenario CatchupScenario
	// HQNodes and HQNodeCores describe the headquarters that MeasureCatchup starts.
	HQNodes, HQNodeCores int
	// HQEndpoints and HQLinkAddresses locate a running headquarters.
	HQEndpoints, HQLinkAddresses []string
	// SiteNumber is the site of MeasureCatchupSite, from 1.
	SiteNumber int
	// LocalConsumerCount, unless it is 0, is how many of Scenario.ConsumerCount run in MeasureCatchupConsumers.
	LocalConsumerCount int
	// HealAt is when the uplinks heal. If it is zero, they heal once all sites have built their backlogs.
	HealAt time.Time
}

func (s CatchupScenario) validate() error {
	return errors.Join(
		s.Validate(),
		validateHistory(s.History),
		checkRange("events", s.EventCount, 1, maxEventCount),
		checkRange("sites", s.SiteCount, 1, fleet.MaxSiteCount),
		checkRange("hq-storage-nodes", s.HQStorageNodes, 0, fleet.MaxStorageNodeCount),
		checkRate("rate", s.Rate), checkRate("hq-rate", s.HQRate), checkRate("forwarded-rate", s.ForwardedRate),
		checkRange("site-skew", s.SiteSkew, 0, 0.9), checkRange("backlog-skew", s.BacklogSkew, 0, 1),
		s.newLinkSettings().Validate(),
		checkRange("runs", s.RunCount, 0, 10_000), checkRange("workers", s.WorkerCount, 1, fleet.MaxWorkerCount),
		checkRange("warmup", s.Warmup, 0, maxDuration), checkRange("baseline", s.Baseline, minDuration, maxDuration),
		checkRange("steady-state", s.SteadyState, 0, maxDuration), checkRange("fault-delay", s.FaultDelay, 0, maxDuration),
		checkChoices("faults", []string{FaultHQLeader, FaultHQFollower, FaultHQSlow, FaultFlap, FaultSiteLeaders}, s.Faults...),
	)
}

func (s CatchupScenario) newLinkSettings() linkproxy.Settings {
	return linkproxy.Settings{
		State:                 linkproxy.StateCut,
		UploadMbitPerSecond:   s.LinkMbitPerSecond,
		DownloadMbitPerSecond: s.LinkMbitPerSecond,
		RTTMilliseconds:       divide(s.RTT, time.Millisecond),
		JitterMilliseconds:    divide(s.Jitter, time.Millisecond),
	}
}

// computeSiteWeight returns the factor by which skew scales a site. The mean over all sites is 1.
func (s CatchupScenario) computeSiteWeight(siteNumber int, skew float64) float64 {
	if s.SiteCount == 1 {
		return 1
	}
	return 1 + skew*(1-2*float64(siteNumber-1)/float64(s.SiteCount-1))
}

func (s CatchupScenario) newFleetOptions(siteCount int) fleet.Options {
	options := fleet.Options{Shape: fleet.Shape{Sites: siteCount}}
	if s.RunCount > 0 {
		options.Workers = min(s.WorkerCount, s.RunCount)
		options.WorkerSlots = (s.RunCount + options.Workers - 1) / options.Workers
	}
	return options
}

// catchup is one machine's share of a catch-up measurement.
//
// The measurement has one role per site, one for the load at headquarters and one for the consumers.
// Roles share nothing but a stream at headquarters, in which sites announce their
// progress, so the same code runs in one process or on one machine per role:
//
//  1. Each site cuts its uplink, builds its backlog, starts its runs and announces that it is ready.
//  2. The commit time of the last announcement fixes the time of the heal. Live
//     load starts, and its latency is measured during Baseline before the heal.
//  3. All uplinks heal. A site announces when headquarters has served the last
//     event that the site had at the heal, and again when every node there has indexed it.
//  4. After the last such announcement, live load continues for SteadyState.
//  5. Each site reads some of its streams and all its events at headquarters, and compares them with its acknowledgements.
type catchup struct {
	*run
	options   CatchupOptions
	scenario  CatchupScenario
	hq        *realm
	barrier   *barrier
	fillSlots chan struct{}
	// listRunningHQNodes returns a client for each node of headquarters that answered at its first call.
	listRunningHQNodes func() []*client.Client
}

func newCatchup(r *run, options CatchupOptions, hq *realm) *catchup {
	return &catchup{
		run:                r,
		options:            options,
		scenario:           options.Scenario,
		hq:                 hq,
		barrier:            startBarrier(hq, options.Scenario.SiteCount),
		fillSlots:          make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerFill, 1)),
		listRunningHQNodes: sync.OnceValue(hq.connectRunningNodes),
	}
}

// MeasureCatchup runs the whole measurement on this machine. It starts
// headquarters too, unless options.HQEndpoints locates one.
func MeasureCatchup(ctx context.Context, options CatchupOptions) (CatchupPart, error) {
	return measureCatchupRoles(ctx, options, catchupRoles{firstSiteNumber: 1, siteCount: options.Scenario.SiteCount, includesHQ: true, includesConsumers: true})
}

// MeasureCatchupSite runs the nodes, workers, uplink and load of one site against a running headquarters.
func MeasureCatchupSite(ctx context.Context, options CatchupOptions) (CatchupPart, error) {
	if err := checkRange("site-number", options.SiteNumber, 1, options.Scenario.SiteCount); err != nil {
		return CatchupPart{}, err
	}
	return measureCatchupRoles(ctx, options, catchupRoles{firstSiteNumber: options.SiteNumber, siteCount: 1})
}

// MeasureCatchupHQ runs the live load of a running headquarters.
func MeasureCatchupHQ(ctx context.Context, options CatchupOptions) (CatchupPart, error) {
	return measureCatchupRoles(ctx, options, catchupRoles{includesHQ: true})
}

// MeasureCatchupConsumers runs the consumers of a running headquarters.
func MeasureCatchupConsumers(ctx context.Context, options CatchupOptions) (CatchupPart, error) {
	if err := checkRange("local-consumers", options.LocalConsumerCount, 0, options.Scenario.ConsumerCount); err != nil {
		return CatchupPart{}, err
	}
	return measureCatchupRoles(ctx, options, catchupRoles{includesConsumers: true})
}

// catchupRoles selects the roles of one process.
type catchupRoles struct {
	firstSiteNumber, siteCount    int
	includesHQ, includesConsumers bool
}

func (o CatchupOptions) validate(localSiteCount int, includesHQ bool) error {
	isHQExternal := len(o.HQEndpoints) > 0
	switch hqFaultCount := o.Scenario.countHQFaults(); {
	case !isHQExternal && (localSiteCount == 0 || !includesHQ || len(o.HQLinkAddresses) > 0):
		return errors.New("pass --hq-hosts, or --endpoint and --hq-links, to locate headquarters")
	case isHQExternal && localSiteCount > 0 && len(o.HQLinkAddresses) == 0:
		return errors.New("--endpoint requires --hq-links, the link addresses of headquarters")
	case hqFaultCount > 0 && !isHQExternal && o.HQNodes <= 2*hqFaultCount:
		return fmt.Errorf("--faults kills %d nodes of headquarters, which leaves --hq-nodes %d without a majority", hqFaultCount, o.HQNodes)
	case slices.Contains(o.Scenario.Faults, FaultSiteLeaders) && o.Nodes < 3:
		return fmt.Errorf("--faults %s leaves --nodes %d without a majority", FaultSiteLeaders, o.Nodes)
	}
	return o.Scenario.validate()
}

func measureCatchupRoles(ctx context.Context, options CatchupOptions, selected catchupRoles) (CatchupPart, error) {
	validate := func() error { return options.validate(selected.siteCount, selected.includesHQ) }
	return execute(ctx, options.Host, validate, func(r *run) (CatchupPart, error) {
		part := CatchupPart{Benchmark: catchupPartName, Scenario: options.Scenario, Sites: make([]SiteCatchup, selected.siteCount)}
		hq, sites, err := startCatchupRealms(r, options, selected.firstSiteNumber, selected.siteCount)
		if err != nil {
			return part, err
		}
		r.ReportProgress("the nodes of headquarters are at %v", hq.listURLsLeaderFirst())
		c := newCatchup(r, options, hq)
		var roles sync.WaitGroup
		machine := new(MachineCatchup)
		roles.Go(func() { c.reportFailure("probe", c.measureMachine(machine)) })
		for index, site := range sites {
			part.Sites[index].Machine = machine
			roles.Go(func() {
				c.reportFailure(site.Name, c.runSite(site, selected.firstSiteNumber+index, &part.Sites[index]))
			})
		}
		if selected.includesHQ {
			part.HQ = &RealmCatchup{Machine: machine}
			roles.Go(func() { c.reportFailure(fleet.HQ, c.runHQ(part.HQ)) })
		}
		if selected.includesConsumers {
			roles.Go(func() { c.reportFailure("consumers", c.runConsumers(&part)) })
		}
		roles.Wait()
		if selected.includesHQ {
			part.HQ.Disk = hq.measureDisk(part.countVerifiedEvents())
		}
		return part, nil
	})
}

func startCatchupRealms(r *run, options CatchupOptions, firstSiteNumber, siteCount int) (hq *realm, sites []*fleet.Realm, err error) {
	fleetOptions := options.Scenario.newFleetOptions(siteCount)
	if len(options.HQEndpoints) == 0 {
		fleetOptions.HQNodes, fleetOptions.HQNodeCores = options.HQNodes, options.HQNodeCores
		fleetOptions.HQStorageNodes = options.Scenario.HQStorageNodes
		if err := checkRange("hq-nodes", options.HQNodes, 1, fleet.MaxRealmNodeCount); err != nil {
			return nil, nil, err
		}
	} else {
		fleetOptions.ExternalHQ, fleetOptions.SiteNumberOffset = options.HQLinkAddresses, firstSiteNumber-1
		if hq, err = connectExternalHQ(r, options.HQEndpoints, firstSiteNumber, siteCount); err != nil || siteCount == 0 {
			return hq, nil, err
		}
	}
	local, err := r.startFleet(fleetOptions)
	if err != nil {
		return nil, nil, err
	}
	if hq == nil {
		hq, err = r.connectLocalRealm(local.Realms()[0])
	}
	return hq, local.Sites(), err
}

// connectExternalHQ waits until headquarters is ready. It refuses one that
// already mirrors one of the new sites, because it would see them as forks.
func connectExternalHQ(r *run, endpoints []string, firstSiteNumber, siteCount int) (hq *realm, err error) {
	r.ReportProgress("waiting for headquarters at %v", endpoints)
	if hq, err = r.connectRealm(endpoints, startTimeout); err != nil {
		return nil, err
	}
	if hq.name != fleet.HQ {
		return nil, fmt.Errorf("the realm at %v is %q, expected %q", endpoints, hq.name, fleet.HQ)
	}
	for index := range siteCount {
		name := fleet.FormatSiteName(firstSiteNumber + index)
		if slices.ContainsFunc(hq.start.Mirrors, func(mirror api.MirrorStatus) bool { return mirror.Realm == name }) {
			return nil, fmt.Errorf("headquarters already mirrors a realm %s; start it with empty data directories for each measurement", name)
		}
	}
	return hq, nil
}

// reportFailure ends the run, and those on other machines, if the role for realmName returned an error.
func (c *catchup) reportFailure(realmName string, err error) {
	if err == nil {
		return
	}
	c.abort(fmt.Errorf("%s: %w", realmName, err))
	if c.hq.local == nil {
		c.barrier.announceFailure(realmName, context.Cause(c.ctx))
	}
}

// waitForHealTime returns the time of the heal once it is known and the warmup before it is due.
func (c *catchup) waitForHealTime() (time.Time, error) {
	leadTime := time.Duration(c.scenario.Warmup + c.scenario.Baseline)
	healAt := c.options.HealAt
	if healAt.IsZero() {
		readyAt, err := c.barrier.waitForAllSites(siteReadyType)
		return readyAt.Add(leadTime), err
	}
	if time.Until(healAt) < time.Duration(c.scenario.Baseline) {
		return healAt, fmt.Errorf("the preparation ended at %s, too late for the baseline before --heal-at %s", time.Now().Format(time.RFC3339), healAt.Format(time.RFC3339))
	}
	c.sleepUntil(healAt.Add(-leadTime))
	return healAt, c.ctx.Err()
}
