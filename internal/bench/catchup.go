package bench

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/bench/load"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
)

// coresPerFill is the cores that the nodes and the generator of one site use while it builds its backlog.
const coresPerFill = 8

// CatchupScenario is the part of the options that all machines of one measurement share.
type CatchupScenario struct {
	SiteCount int `json:"sites"`
	EmulationScenario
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
	// HQExports are the stream prefixes of headquarters that a site receives. Nil selects all.
	HQExports []string `json:"hq_exports,omitempty"`
	// PriorityBytes of payload in a priority stream end the backlog of each real site.
	PriorityBytes int `json:"priority_bytes,omitempty"`
	// ArchiveURL, unless it is empty, is the archive of headquarters.
	ArchiveURL string `json:"archive,omitempty"`
	// WantRate is the wants per second for a trivial job at headquarters.
	WantRate float64 `json:"want_rate,omitempty"`
	// OmitsSiteReads spares headquarters the reads with which each real site measures its series and its freshness.
	OmitsSiteReads bool `json:"no_site_reads,omitempty"`
	// Idle is measured before the cut, with all sites connected and without events.
	Idle api.Duration `json:"idle,omitempty"`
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
	// EmulatorNumber is the emulator of MeasureCatchupEmulator, from 1.
	EmulatorNumber int
	// ProfileDirectory, unless it is empty, gets profiles of the nodes of headquarters that this process starts.
	ProfileDirectory string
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
		checkRange("sites", s.SiteCount, 1-min(max(s.EmulatedSiteCount, 0), 1), fleet.MaxSiteCount),
		s.validateEmulation(), checkRange("priority-bytes", s.PriorityBytes, 0, api.MaxAppendBytes-api.MaxEventBytes),
		checkRange("want-rate", s.WantRate, 0, maxConcurrentProbes), checkRange("idle", s.Idle, 0, maxDuration),
		checkRange("hq-storage-nodes", s.HQStorageNodes, 0, fleet.MaxStorageNodeCount),
		checkRate("rate", s.Rate), checkRate("hq-rate", s.HQRate), checkRate("forwarded-rate", s.ForwardedRate),
		checkRange("site-skew", s.SiteSkew, 0, 0.9), checkRange("backlog-skew", s.BacklogSkew, 0, 1),
		s.newLinkSettings().Validate(),
		checkRange("runs", s.RunCount, 0, 10_000), checkRange("workers", s.WorkerCount, 1, fleet.MaxWorkerCount),
		checkRange("warmup", s.Warmup, 0, maxDuration), checkRange("baseline", s.Baseline, minDuration, maxDuration),
		checkRange("steady-state", s.SteadyState, 0, maxDuration), checkRange("fault-delay", s.FaultDelay, 0, maxDuration),
		checkChoices("faults", []string{FaultHQLeader, FaultHQFollower, FaultHQSlow, FaultHQSlowDisk, FaultFlap, FaultSiteLeaders}, s.Faults...),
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
func computeSiteWeight(siteNumber, siteCount int, skew float64) float64 {
	if siteCount == 1 {
		return 1
	}
	return 1 + skew*(1-2*float64(siteNumber-1)/float64(siteCount-1))
}

func (s CatchupScenario) newFleetOptions(siteCount int) fleet.Options {
	options := fleet.Options{Shape: fleet.Shape{Sites: siteCount}, HQExports: s.HQExports, ConfigureNode: s.configureHQ}
	if s.RunCount > 0 && siteCount > 0 {
		options.Workers = min(s.WorkerCount, s.RunCount)
		options.WorkerSlots = (s.RunCount + options.Workers - 1) / options.Workers
	}
	return options
}

// configureHQ keeps the default interval between restore points, which fleet.Options.ArchiveURL would shorten.
func (s CatchupScenario) configureHQ(config *node.Config) {
	if config.Realm == fleet.HQ {
		config.Archive.URL = s.ArchiveURL
		config.Priority = s.listPriorityRules()
	}
}

// catchup is one machine's share of a catch-up measurement.
//
// The measurement has one role per real site and per emulator, one for the load at headquarters and one for the consumers.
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
	// healAt and consumedCount are set by the role of the consumers.
	consumedCount atomic.Int64
	healAt        atomic.Pointer[time.Time]
}

func newCatchup(r *run, options CatchupOptions, hq *realm) *catchup {
	return &catchup{
		run:                r,
		options:            options,
		scenario:           options.Scenario,
		hq:                 hq,
		barrier:            startBarrier(hq, options.Scenario.SiteCount+options.Scenario.countEmulators()),
		fillSlots:          make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerFill, 1)),
		listRunningHQNodes: sync.OnceValue(hq.connectRunningNodes),
	}
}

// MeasureCatchup runs the whole measurement on this machine. It starts
// headquarters too, unless options.HQEndpoints locates one.
func MeasureCatchup(ctx context.Context, options CatchupOptions) (CatchupPart, error) {
	return measureCatchupRoles(ctx, options, catchupRoles{
		firstSiteNumber: 1, siteCount: options.Scenario.SiteCount, firstEmulatorNumber: 1, emulatorCount: options.Scenario.countEmulators(),
		includesHQ: true, includesConsumers: true,
	})
}

// MeasureCatchupEmulator runs one share of the emulated sites against a running headquarters.
func MeasureCatchupEmulator(ctx context.Context, options CatchupOptions) (CatchupPart, error) {
	if options.Scenario.EmulatedSiteCount == 0 {
		return CatchupPart{}, errors.New("pass --emulated-sites, the count of sites of all emulators")
	}
	if err := checkRange("emulator-number", options.EmulatorNumber, 1, options.Scenario.EmulatorCount); err != nil {
		return CatchupPart{}, err
	}
	return measureCatchupRoles(ctx, options, catchupRoles{firstEmulatorNumber: options.EmulatorNumber, emulatorCount: 1})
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
	firstSiteNumber, siteCount         int
	firstEmulatorNumber, emulatorCount int
	includesHQ, includesConsumers      bool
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
	if err := o.Scenario.validate(); err != nil || o.Scenario.EmulatedSiteCount == 0 {
		return err
	}
	return checkRange("nodes", o.Nodes, 1, fleet.MaxRealmNodeCount)
}

func measureCatchupRoles(ctx context.Context, options CatchupOptions, selected catchupRoles) (CatchupPart, error) {
	validate := func() error { return options.validate(selected.siteCount+selected.emulatorCount, selected.includesHQ) }
	return execute(ctx, options.Host, validate, func(r *run) (CatchupPart, error) {
		part := CatchupPart{Benchmark: catchupPartName, Scenario: options.Scenario, Sites: make([]SiteCatchup, selected.siteCount)}
		hq, sites, err := startCatchupRealms(r, options, selected)
		if err != nil {
			return part, err
		}
		r.ReportProgress("the nodes of headquarters are at %v", hq.listURLsLeaderFirst())
		c := newCatchup(r, options, hq)
		stopObserving := c.observeLocalHQ(&part)
		var roles sync.WaitGroup
		machine := new(MachineCatchup)
		roles.Go(func() { c.reportFailure("probe", c.measureMachine(machine)) })
		for index, site := range sites {
			part.Sites[index].Machine = machine
			roles.Go(func() {
				c.reportFailure(site.Name, c.runSite(site, selected.firstSiteNumber+index, &part.Sites[index]))
			})
		}
		part.Emulators = make([]EmulatorCatchup, selected.emulatorCount)
		for index := range part.Emulators {
			number := selected.firstEmulatorNumber + index
			roles.Go(func() {
				c.reportFailure(formatEmulatorName(number), c.runEmulator(number, machine, &part.Emulators[index]))
			})
		}
		if selected.includesHQ {
			part.HQ = &RealmCatchup{Machine: machine}
			roles.Go(func() { c.reportFailure(fleet.HQ, c.runHQ(part.HQ, &part.Observations)) })
		}
		if selected.includesConsumers {
			roles.Go(func() { c.reportFailure("consumers", c.runConsumers(&part)) })
		}
		roles.Wait()
		stopObserving()
		if selected.includesHQ {
			part.HQ.Disk = hq.measureDisk(part.countVerifiedEvents())
		}
		return part, nil
	})
}

// observeLocalHQ records part.HQNodes until stop is called, if this process has started headquarters.
func (c *catchup) observeLocalHQ(part *CatchupPart) (stop func()) {
	var stops []func()
	part.HQNodes = make([]NodeHistory, len(c.hq.listLocalNodes()))
	for index, node := range c.hq.listLocalNodes() {
		part.HQNodes[index].SharesCommand = index > 0
		stops = append(stops, c.observeHQNode(node, c.options.ProfileDirectory, &part.HQNodes[index]))
	}
	return func() {
		for _, stopNode := range stops {
			stopNode()
		}
	}
}

// listHQLinkAddresses returns the addresses that emulated sites dial.
func (c *catchup) listHQLinkAddresses() []string {
	addresses := c.options.HQLinkAddresses
	for _, node := range c.hq.listLocalNodes() {
		addresses = append(addresses, node.LinkAddress)
	}
	return addresses
}

func startCatchupRealms(r *run, options CatchupOptions, selected catchupRoles) (hq *realm, sites []*fleet.Realm, err error) {
	firstSiteNumber, siteCount := selected.firstSiteNumber, selected.siteCount
	fleetOptions := options.Scenario.newFleetOptions(siteCount)
	if len(options.HQEndpoints) == 0 {
		fleetOptions.HQNodes, fleetOptions.HQNodeCores = options.HQNodes, options.HQNodeCores
		fleetOptions.HQStorageNodes = options.Scenario.HQStorageNodes
		if fleetOptions.Environment, err = r.startArchiveMeter(options.Scenario.ArchiveURL); err != nil {
			return nil, nil, err
		}
		if err := checkRange("hq-nodes", options.HQNodes, 1, fleet.MaxRealmNodeCount); err != nil {
			return nil, nil, err
		}
	} else {
		fleetOptions.ExternalHQ, fleetOptions.SiteNumberOffset = options.HQLinkAddresses, firstSiteNumber-1
		if hq, err = connectExternalHQ(r, options.HQEndpoints, selected.listFirstSiteNames(options.Scenario)); err != nil || siteCount == 0 {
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

// listFirstSiteNames returns each real site of the roles, and the first site of each of their emulators.
func (c catchupRoles) listFirstSiteNames(scenario CatchupScenario) (names []string) {
	for index := range c.siteCount {
		names = append(names, fleet.FormatSiteName(c.firstSiteNumber+index))
	}
	for index := range c.emulatorCount {
		names = append(names, scenario.configureEmulatedSite(c.firstEmulatorNumber-1+index).Realm)
	}
	return names
}

// connectExternalHQ waits until headquarters is ready. It refuses one that
// already mirrors one of the new sites, because it would see them as forks.
func connectExternalHQ(r *run, endpoints, siteNames []string) (hq *realm, err error) {
	r.ReportProgress("waiting for headquarters at %v", endpoints)
	if hq, err = r.connectRealm(endpoints, startTimeout); err != nil {
		return nil, err
	}
	if hq.name != fleet.HQ {
		return nil, fmt.Errorf("the realm at %v is %q, expected %q", endpoints, hq.name, fleet.HQ)
	}
	for _, name := range siteNames {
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

// findIdleInterval returns the interval of Idle once its start is known.
func (c *catchup) findIdleInterval() (Interval, error) {
	if c.scenario.Idle == 0 {
		return Interval{}, nil
	}
	connectedAt, err := c.barrier.waitForAllSites(siteConnectedType)
	start := connectedAt.Add(time.Duration(c.scenario.Warmup))
	return Interval{start, start.Add(time.Duration(c.scenario.Idle))}, err
}

// waitWhileIdle announces that the sites of a role are connected, and returns at the end of Idle.
func (c *catchup) waitWhileIdle(roleName string) error {
	if c.scenario.Idle == 0 {
		return nil
	}
	if err := c.barrier.announce(c.ctx, siteConnectedType, roleName, ""); err != nil {
		return err
	}
	idle, err := c.findIdleInterval()
	if err == nil {
		c.sleepUntil(idle.End)
	}
	return err
}

// waitForIndexes returns once every running node of headquarters has indexed the events of origin up to position end.
func (c *catchup) waitForIndexes(origin string, end api.Position, pollInterval time.Duration) error {
	for _, nodeClient := range c.listRunningHQNodes() {
		for {
			page, err := nodeClient.ReadEvents(c.ctx, api.ReadEventsRequest{Realm: origin, Backward: true, Limit: 1, Stale: true})
			if err != nil {
				return fmt.Errorf("wait for the index of position %d of %s at headquarters: %w", end, origin, err)
			}
			if page.Mirror != nil && page.Mirror.Position >= end+api.Position(page.Mirror.UnindexedEvents) {
				break
			}
			c.sleep(api.Duration(pollInterval))
		}
	}
	return nil
}

// repeatWhileShorter calls waitForCurrentEnd until the live events that queued behind a backlog have arrived too.
// Until then, each call is shorter than the previous one.
func repeatWhileShorter(waitForCurrentEnd func() error) error {
	for previousLag := time.Duration(maxDuration); ; {
		start := time.Now()
		err := waitForCurrentEnd()
		lag := time.Since(start)
		if err != nil || lag >= previousLag {
			return err
		}
		previousLag = lag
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
