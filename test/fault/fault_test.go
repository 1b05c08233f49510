package fault

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

var (
	soakPlan           = plan{Workload: traffic.DefaultWorkload, diskFaults: extendedDiskFaults, hasGroupsAndPositions: true}
	soakFaults         = flag.String("faults", strings.Join(faultClasses, ","), "comma-separated classes of faults; empty injects none")
	soakRequiredCounts = flag.String("required-counts", "", "comma-separated counts of the report that must be positive, such as unroutable_append/owner_unreachable")
)

func init() {
	// With these batches, indexes are flushed to files about every 20 minutes.
	soakPlan.BuildRequestsPerSecond, soakPlan.BatchEvents = 4, 16
	soakPlan.RegisterFlags(flag.CommandLine)
	flag.DurationVar(&soakPlan.duration, "duration", 0, "time during which faults start; 0 skips TestSoak")
	flag.IntVar(&soakPlan.Sites, "sites", 3, "count of sites")
	flag.IntVar(&soakPlan.Nodes, "nodes", 5, "nodes per site")
	flag.IntVar(&soakPlan.HQNodes, "hq-nodes", 5, "nodes of headquarters")
	flag.IntVar(&soakPlan.HQStorageNodes, "hq-storage-nodes", 0, "storage nodes of headquarters")
	flag.BoolVar(&soakPlan.placesMirrors, "place-mirrors", false, "keep even the short mirrors of headquarters on three nodes")
	flag.BoolVar(&soakPlan.hasRetention, "retention", false, "archive, and delete on every node what is archived; use it with large batches")
	flag.BoolVar(&soakPlan.packsArchive, "pack-archive", false, "store packed groups in the archive of -retention")
	flag.BoolVar(&soakPlan.exportsHalf, "export-half", false, "export half of the streams of headquarters; requires -workers 0 and no -extended-rate")
	flag.BoolVar(&soakPlan.hasPriority, "priority", false, "give priority to a part of the streams of the sites; use it with link faults and large batches")
	flag.BoolVar(&soakPlan.hasKafkaConsumer, "kafka", false, "read all partitions of headquarters with a Kafka consumer; requires no -extended-rate")
	flag.DurationVar(&soakPlan.commitInterval, "commit-interval", 0, "commit_interval of every node")
	flag.IntVar(&soakPlan.nodeCores, "node-cores", 0, "GOMAXPROCS of a site node; 0 derives it from the size of the fleet")
	flag.IntVar(&soakPlan.Workers, "workers", 2, "workers per realm; 0 disables builds")
	flag.Float64Var(&soakPlan.extendedRate, "extended-rate", 0, "further requests per second and realm, of all forms and through all interfaces; above 0 it enables TLS")
	flag.StringVar(&soakPlan.previousExecutable, "upgrade-from", "", "absolute path of an earlier binary that starts the fleet; realms need 3 nodes or more")
	flag.StringVar(&soakPlan.upgradedRealms, "upgrade-realms", "", "comma-separated realms that are upgraded from that binary; empty means all")
	flag.BoolVar(&soakPlan.hasRandomTopology, "random-topology", true, "add random links and mirrors between sites")
	flag.DurationVar(&soakPlan.faultInterval, "fault-interval", 4*time.Second, "longest time between two faults of one realm")
	flag.DurationVar(&soakPlan.linkOutage, "link-outage", 40*time.Second, "longest outage of a link")
	flag.DurationVar(&soakPlan.idleDuration, "idle", 0, "time without load after the final replays; the usage of its last third is logged")
	flag.DurationVar(&soakPlan.settleTimeout, "settle-timeout", 5*time.Minute, "time for all nodes to be ready and current, before and after the load")
}

func TestSoak(t *testing.T) {
	if soakPlan.duration == 0 {
		t.Skip("requires -duration")
	}
	p := soakPlan
	p.Seed, p.faultClasses = cmp.Or(p.Seed, uint64(rand.Uint32())), strings.Fields(strings.ReplaceAll(*soakFaults, ",", " "))
	require.Subset(t, append([]string{classDuplicate, classMember, classRestore, classPromotion, classRevoke, classFull, classStall}, faultClasses...), p.faultClasses, "-faults has an unknown class")
	counts := runPlan(t, p).Counts
	for name := range strings.FieldsFuncSeq(*soakRequiredCounts, func(separator rune) bool { return separator == ',' }) {
		require.Positive(t, counts[name], name)
	}
}

func newShortPlan(seed uint64, shape harness.Shape, classes ...string) plan {
	workload := traffic.DefaultWorkload
	workload.Seed, workload.OperationsPerSecond, workload.BuildRequestsPerSecond = seed, 150/float64(shape.Sites+1), 3
	return plan{
		Workload: workload, Shape: shape, faultClasses: classes, diskFaults: extendedDiskFaults,
		duration: 20 * time.Second, faultInterval: time.Second, linkOutage: 6 * time.Second, settleTimeout: harness.Timeout,
	}
}

// requireCounts runs p in a process of its own, and requires that its history has operations of each of the named kinds.
func requireCounts(t *testing.T, p plan, countNames ...string) {
	runInChildProcess(t, func() {
		counts := runPlan(t, p).Counts
		for _, name := range countNames {
			require.Positive(t, counts[name], name)
		}
	})
}

// requireCoverage is requireCounts with the kinds that every plan with the default load has.
func requireCoverage(t *testing.T, p plan, countNames ...string) {
	requireCounts(t, p, append(countNames, "faults", "append/ok", "read/ok", "replay/ok", "subscription/ok")...)
}

func TestPromisesHoldUnderProcessAndClockFaults(t *testing.T) {
	t.Parallel()
	p := newShortPlan(1, harness.Shape{HQNodes: 5}, classKill, classPause, classOutage, classClock)
	requireCoverage(t, p, "append/duplicate", "append/wrong_expected_version", "append/event_id_conflict", "append/outcome_unknown")
}

func TestPromisesHoldUnderPeerPartitions(t *testing.T) {
	t.Parallel()
	requireCoverage(t, newShortPlan(2, harness.Shape{HQNodes: 5}, classPartition))
}

func TestPromisesHoldUnderDiskFaults(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string]diskFaultSet{
		"basic":                basicDiskFaults,
		"extended":             extendedDiskFaults,
		"damaged last record":  {all: []diskFault{damagedLastRecord}, detectable: []diskFault{damagedLastRecord}},
		"old files with times": {all: []diskFault{oldFilesWithTimes}, detectable: []diskFault{oldFilesWithTimes}},
		"device rollback":      {all: []diskFault{deviceRollback}, detectable: detectableDiskFaults},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newShortPlan(3, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 5}, classDisk, classOutage)
			p.diskFaults = faults
			requireCoverage(t, p, "remote_read/ok")
		})
	}
}

// A short plan rarely chooses this episode by itself.
func TestPromisesHoldWhenOnlyOneStoppedNodeHasTheLatestEvents(t *testing.T) {
	t.Parallel()
	p := newShortPlan(15, harness.Shape{HQNodes: 5}, classDisk, classOutage)
	p.killsOnlyLastCopies, p.diskFaults.mayDamageOneDisk = true, false
	requireCoverage(t, p)
}

func TestPromisesHoldUnderWorkerFaults(t *testing.T) {
	t.Parallel()
	requireCoverage(t, newShortPlan(4, harness.Shape{HQNodes: 3, Workers: 3}, classWorker, classKill), "want/ok", "run/RunSucceeded", "run/RunFailed", "job_processes")
}

func TestNoJobsOverlapWhenRunsOfAnIsolatedWorkerAreRevoked(t *testing.T) {
	t.Parallel()
	p := newShortPlan(11, harness.Shape{HQNodes: 3, Workers: 3}, classRevoke, classKill)
	p.BuildRequestsPerSecond, p.OperationsPerSecond = 20, 20
	requireCoverage(t, p, "run/RunSucceeded", "run/RunCanceled", "job_processes")
}

func TestPromisesHoldInANetworkThatIsNeverWhole(t *testing.T) {
	t.Parallel()
	p := newShortPlan(5, harness.Shape{Sites: 3, Nodes: 1, HQNodes: 3, Workers: 1}, classLink, classKill)
	p.hasRandomTopology, p.OperationsPerSecond = true, 60
	requireCoverage(t, p, "remote_append/ok", "remote_read/ok", "run/RunSucceeded")
}

// newExtendedPlan returns a plan that is sized for all cores, so its test must not be parallel.
func newExtendedPlan(seed uint64, shape harness.Shape, classes ...string) plan {
	p := newShortPlan(seed, shape, classes...)
	// A quarter of these requests start a process, so the rate follows the count of cores.
	p.extendedRate, p.linkOutage = min(60, 7*float64(runtime.GOMAXPROCS(0))), 3*time.Second
	return p
}

func TestPromisesHoldThroughEveryInterfaceWithTLS(t *testing.T) {
	for name, faults := range map[string]diskFaultSet{"basic": basicDiskFaults, "extended": extendedDiskFaults} {
		t.Run(name, func(t *testing.T) {
			p := newExtendedPlan(6, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3}, classKill, classDisk, classLink)
			p.diskFaults = faults
			requireCoverage(t, p, "unary:append", "cli:append", "cli:read", "kurrentdb:append", "kurrentdb:read",
				"arrow:merged_replay", "arrow:replay", "restricted_arrow:merged_replay", "restricted_arrow:replay",
				"listing/ok", "backward_replay/ok", "append/permission_denied")
		})
	}
}

func TestBuildQueriesAgreeWithTheLogUnderFaults(t *testing.T) {
	p := newExtendedPlan(10, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 3, Workers: 1}, classKill, classPartition)
	requireCoverage(t, p, "grpc:build_query", "http:build_query", "remote_build_query/ok", "run/RunSucceeded")
}

func TestPromisesHoldWhileMembersAreReplaced(t *testing.T) {
	t.Parallel()
	requireCoverage(t, newShortPlan(7, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, classMember, classOutage), "remote_read/ok")
}

func TestAppendsAcrossASilentLinkAreRefusedPromptly(t *testing.T) {
	t.Parallel()
	p := newShortPlan(8, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3}, classLink)
	p.linkOutage = time.Hour
	requireCoverage(t, p, "unroutable_append/owner_unreachable")
}

// The site's only node gets no fault, so its appends are examined whenever those of headquarters fail.
func TestAppendsAcrossASilentLinkAreRefusedPromptlyDuringOtherFaults(t *testing.T) {
	t.Parallel()
	p := newShortPlan(8, harness.Shape{Sites: 1, Nodes: 1, HQNodes: 5}, classLink, classKill, classPause, classClock)
	p.linkOutage = time.Hour
	requireCoverage(t, p, "unroutable_append/owner_unreachable", "fault_free_append")
}

// The test is not parallel, because a shortage of CPU time explains a refusal.
func TestNothingIsRefusedWithoutAFault(t *testing.T) {
	p := newShortPlan(13, harness.Shape{Sites: 1, Nodes: 3, HQNodes: 3, Workers: 1})
	p.duration = 10 * time.Second
	counts := runPlan(t, p).Counts
	require.Zero(t, counts["faults"])
	for _, name := range []string{"fault_free_append", "fault_free_read", "fault_free_replay", "fault_free_want", "remote_append/ok"} {
		require.Positive(t, counts[name], name)
	}
}
