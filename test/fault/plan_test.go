package fault

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/internal/base/notify"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/fleet/linkproxy"
	"github.com/kolvana/realmlog/internal/node"
	"github.com/kolvana/realmlog/test/checker"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// Classes of faults. Only classOutage takes the majority from a realm.
const (
	classKill      = "kill"
	classPause     = "pause"
	classDisk      = "disk"
	classPartition = "partition"
	classOutage    = "outage"
	classClock     = "clock"
	classWorker    = "worker"
	classLink      = "link"
	classDuplicate = "duplicate"
	classMember    = "member"
	classRestore   = "restore"
	classPromotion = "promotion"
	classRevoke    = "revoke"
	classFull      = "full"
)

// faultClasses are the default of TestSoak. A further class would change the plan of each seed.
var faultClasses = []string{classKill, classPause, classDisk, classPartition, classOutage, classClock, classWorker, classLink}

const (
	heartbeatInterval = 500 * time.Millisecond
	leaseTimeout      = 5 * time.Second
)

// plan describes one run.
type plan struct {
	traffic.Workload
	harness.Shape
	faultClasses      []string
	diskFaults        diskFaultSet
	hasRandomTopology bool
	// killsOnlyLastCopies makes killLastCopy the only episode of node faults.
	killsOnlyLastCopies bool
	// exportsHalf restricts the exports of headquarters. It requires a fleet without workers.
	exportsHalf bool
	// hasPriority gives a part of the streams of the sites priority.
	hasPriority bool
	// placesMirrors keeps every mirror of headquarters on three nodes, however short it is.
	placesMirrors bool
	// hasRetention gives headquarters an archive, and every node a small budget.
	hasRetention bool
	// packsArchive stores packed groups in that archive.
	packsArchive bool
	// hasGroupsAndPositions is as in traffic.ChainWorkload.
	hasGroupsAndPositions bool
	// hasKafkaConsumer reads all partitions of headquarters.
	hasKafkaConsumer bool
	// commitInterval is the commit_interval of every node.
	commitInterval time.Duration
	// nodeCores is as in harness.Options.
	nodeCores int
	// extendedRate, if positive, enables TLS and a traffic.ExtendedWorkload of that rate.
	extendedRate float64
	// previousExecutable, if set, starts the fleet. The comma-separated upgradedRealms, or all, get a rolling upgrade.
	previousExecutable, upgradedRealms string

	duration, faultInterval, linkOutage, settleTimeout, idleDuration time.Duration
}

func (p plan) hasClass(class string) bool { return slices.Contains(p.faultClasses, class) }

// hasChains reports whether events can be lost, so that the load must be a traffic.ChainWorkload.
func (p plan) hasChains() bool { return p.hasClass(classRestore) || p.hasClass(classPromotion) }

// injector injects the faults of a plan. Its methods run on several goroutines, so they return errors.
type injector struct {
	plan
	t       *testing.T
	local   *harness.Fleet
	session *traffic.Session
	links   []checker.Link
	// executable is the binary of the checkout.
	executable string
	// realmLocks has, by realm, the lock that an episode of node faults or a restore holds.
	realmLocks map[string]*sync.Mutex
	// lacksDeletions is written by watchDeletions.
	lacksDeletions atomic.Bool
}

// faultSource injects one fault and ends it. Each source is called repeatedly on a goroutine of its own.
type faultSource func(ctx context.Context, random *rand.Rand) error

func runPlan(t *testing.T, p plan) *checker.Report {
	t.Logf("seed %d, fleet %+v, faults %v", p.Seed, p.Shape, p.faultClasses)
	random := rand.New(rand.NewPCG(p.Seed, 1))
	p.HasStandby = p.hasClass(classPromotion)
	options := harness.Options{
		Shape: p.Shape, HeartbeatInterval: heartbeatInterval, LeaseTimeout: leaseTimeout, NodeCores: p.nodeCores, SharesMemory: true, Kafka: p.hasKafkaConsumer,
		ProxyPeers: p.hasClass(classPartition) || p.hasClass(classWorker) || p.hasClass(classRevoke),
	}
	if p.hasRandomTopology && !p.hasChains() {
		options.DirectLinks, options.Mirrors = generateTopology(random, p.Sites)
		t.Logf("direct links %+v, mirrors through headquarters %v", options.DirectLinks, options.Mirrors)
	}
	if p.Workers == 0 {
		p.BuildRequestsPerSecond = 0
	}
	config := traffic.Config{Workload: p.Workload, Links: listLinks(options), HasAllFaults: true}
	if p.exportsHalf {
		configureExports(&options, &config)
	}
	if p.hasPriority {
		configurePriority(&options, &config)
	}
	if p.hasRetention {
		configureRetention(t, &options, &config, p.packsArchive)
	}
	if p.extendedRate > 0 {
		options.CertificateDirectory = configureExtendedLoad(t, p, &config)
	}
	i := &injector{plan: p, t: t, links: config.Links, executable: harness.BuildBinary(t)}
	if p.hasChains() {
		i.configureRestores(&options, &config)
	}
	i.startFleet(options)
	directory := i.startSession(config)
	if p.LongReplayers > 0 {
		i.duration += i.session.Elapsed() // The session has appended their backlog.
	}

	stopUsageLog := i.startUsageLog()
	err := i.recordHistory(random)
	stopUsageLog()
	require.NoError(t, err)
	if p.idleDuration > 0 {
		i.logProgress("idle: " + measureIdleUsage(t, i.local, p.idleDuration).String())
	}
	if p.hasRetention {
		i.requireDeletions()
	}
	// The check gets the cores and the memory of the nodes.
	i.local.Close(0)
	if p.exportsHalf {
		i.requireOnlyExportsStored(options.HQExports)
	}
	if p.hasChains() {
		i.requireOnlyExportedChainsStored()
	}
	report, err := checker.Check(directory, checker.DefaultLimits)
	require.NoError(t, err)
	i.logProgress("the history is checked")
	require.NoError(t, report.Err())
	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	t.Logf("seed %d: %s", p.Seed, encoded)
	return report
}

func (i *injector) startFleet(options harness.Options) {
	options.Executable = cmp.Or(i.previousExecutable, i.executable)
	if i.placesMirrors {
		addNodeEditor(&options, func(config *node.Config) { config.MinPlacedEvents = 1 })
	}
	if i.commitInterval > 0 {
		addNodeEditor(&options, func(config *node.Config) { config.CommitInterval = i.commitInterval })
	}
	i.local = harness.Start(i.t, options)
	if i.hasClass(classFull) {
		require.False(i.t, i.hasClass(classDisk) || i.hasClass(classMember), "class %q excludes those that remove data directories", classFull)
		mountSmallDisks(i.t, i.local)
	}
}

// addNodeEditor makes options call editConfig before its earlier ConfigureNode.
func addNodeEditor(options *harness.Options, editConfig func(*node.Config)) {
	configureOthers := options.ConfigureNode
	options.ConfigureNode = func(config *node.Config) {
		editConfig(config)
		if configureOthers != nil {
			configureOthers(config)
		}
	}
}

func (i *injector) recordHistory(random *rand.Rand) error {
	faultError := i.runWithSchedules(func() error { return i.runSources(random) })
	for index := 0; i.hasRetention && index < i.Sites; index++ {
		// Each node's final replay reads nearly all events through the uplink, whose round trip may still be 600 ms.
		i.local.SetLink(i.local.Sites()[index].Name, linkproxy.Settings{State: linkproxy.StateUp})
	}
	ctx, cancel := context.WithCancel(i.t.Context())
	defer cancel()
	if faultError != nil {
		// A fault may still be active, so the fleet cannot settle.
		cancel()
	}
	return errors.Join(faultError, i.session.CompleteHistory(ctx, i.settleTimeout), i.local.CheckCrashes())
}

func (i *injector) logProgress(step string) {
	i.t.Logf("after %v: %s", i.session.Elapsed().Round(time.Second), step)
}

// startSession returns the directory of the history.
func (i *injector) startSession(config traffic.Config) string {
	directory, err := os.MkdirTemp("", "realmlog-history-")
	require.NoError(i.t, err)
	i.t.Cleanup(func() {
		if i.t.Failed() {
			i.t.Logf("kept the history of seed %d in %s", i.Seed, directory)
		} else {
			require.NoError(i.t, os.RemoveAll(directory))
		}
	})
	i.t.Logf("fleet in %s, history in %s", i.local.Directory(), directory)
	config.Directory, config.ReportProgress = directory, i.logProgress
	for _, node := range i.local.Nodes() {
		if node.Realm == fleet.Standby {
			config.StandbyHTTPAddresses = append(config.StandbyHTTPAddresses, node.HTTPAddress)
			continue
		}
		config.HTTPAddresses = append(config.HTTPAddresses, node.HTTPAddress)
		if i.hasKafkaConsumer && fleet.ExtractRealmName(node.Name) == fleet.HQ {
			config.KafkaAddresses = map[string][]string{fleet.HQ: append(config.KafkaAddresses[fleet.HQ], node.KafkaAddress)}
		}
	}
	require.NoError(i.t, callWithTimeout(i.t.Context(), i.settleTimeout, func(ctx context.Context) error {
		i.session, err = traffic.Start(ctx, config)
		return err
	}))
	return directory
}

func (i *injector) listSources() (sources []faultSource) {
	i.realmLocks = map[string]*sync.Mutex{}
	for _, realm := range i.local.Realms() {
		i.realmLocks[realm.Name] = new(sync.Mutex)
		faults := realmInjector{injector: i, realm: realm, clockRandom: rand.New(rand.NewPCG(i.Seed, uint64(len(sources))))}
		needsUpgrade := i.upgradesRealm(realm.Name)
		sources = append(sources, func(ctx context.Context, random *rand.Rand) error {
			defer i.lockRealm(realm)()
			if needsUpgrade {
				needsUpgrade = false
				return faults.upgradeNodes(ctx)
			}
			return faults.injectNodeFaults(ctx, random)
		})
		if i.hasClass(classClock) && len(realm.Nodes) >= 3 {
			sources = append(sources, faults.stepClock)
		}
		if i.hasClass(classWorker) && len(realm.Workers) > 0 {
			sources = append(sources, faults.excludeRestores(faults.injectWorkerFault))
		}
		if i.hasClass(classRevoke) && len(realm.Workers) > 0 {
			sources = append(sources, faults.excludeRestores(faults.newRevocationSource()))
		}
	}
	if i.hasClass(classDuplicate) && i.Sites > 0 {
		sources = append(sources, i.newDuplicateSource())
	}
	if i.hasClass(classRestore) {
		sources = append(sources, i.newRestoreSource(), i.interruptExport)
	}
	if i.hasClass(classPromotion) {
		sources = append(sources, i.newPromotionSource())
	}
	return sources
}

func (i *injector) lockRealm(realm *fleet.Realm) (unlock func()) {
	i.realmLocks[realm.Name].Lock()
	return i.realmLocks[realm.Name].Unlock
}

// runSources returns once the duration has passed and all faults have ended, or after the first error.
func (i *injector) runSources(seeds *rand.Rand) error {
	group, ctx := errgroup.WithContext(i.t.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	if i.hasRetention {
		watcher.Go(func() { i.watchDeletions(ctx) })
	}
	for _, injectFault := range i.listSources() {
		random := traffic.DeriveRandom(seeds)
		group.Go(func() (err error) {
			for err == nil && i.sleepWithinRun(ctx, chooseDuration(random, i.faultInterval)) {
				err = injectFault(ctx, traffic.DeriveRandom(random))
			}
			return err
		})
	}
	if i.hasClass(classLink) && len(i.links) > 0 {
		group.Go(func() error { return i.rotateLinkFaults(ctx, seeds) })
	}
	return group.Wait()
}

// sleepWithinRun sleeps for duration, or until the run ends, and reports whether another fault may start.
func (i *injector) sleepWithinRun(ctx context.Context, duration time.Duration) bool {
	return notify.Sleep(ctx, min(duration, i.computeRemainingTime())) == nil && i.computeRemainingTime() > 0
}

// computeRemainingTime prolongs the faults and the load, by at most settleTimeout, until consumer groups have had each kind of
// delivery and each realm with retention has deleted events. Both depend on the host's speed: a member receives a page only if
// it outlives the leases of its predecessors, and a file expires only once a later one is full.
// The stalls of the host prolong them too, by as much at most, so that they do not reduce the counts of faults and operations.
func (i *injector) computeRemainingTime() time.Duration {
	remaining := i.duration - i.session.Elapsed() + min(i.session.SumHostStalls(0), i.settleTimeout)
	if i.session.LacksGroupDeliveries() || i.lacksDeletions.Load() {
		remaining += i.settleTimeout
	}
	return remaining
}

// beginFault logs a fault that starts now. The returned function ends it and adds it to the history.
func (i *injector) beginFault(fault checker.Fault, format string, arguments ...any) (endFault func()) {
	fault.Description, fault.Start = fmt.Sprintf(format, arguments...), i.session.Elapsed()
	i.t.Logf("%s %s", time.Now().UTC().Format("15:04:05.000"), fault.Description)
	return func() {
		fault.End = i.session.Elapsed()
		i.session.RecordFault(fault)
	}
}

func chooseDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Float64() * float64(limit))
}

// sleepRandomly sleeps for up to one of limits, or until ctx ends.
func sleepRandomly(ctx context.Context, random *rand.Rand, limits ...time.Duration) {
	_ = notify.Sleep(ctx, chooseDuration(random, traffic.ChooseItem(random, limits...)))
}

func shuffleItems[Item any](random *rand.Rand, items []Item) []Item {
	items = slices.Clone(items)
	random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	return items
}

func callWithTimeout(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}
