package system

import (
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/consensus"
	"github.com/kolvana/realmlog/internal/consensus/core"
	"github.com/kolvana/realmlog/internal/log/index"
	"github.com/kolvana/realmlog/internal/log/indexedlog"
	"github.com/kolvana/realmlog/internal/log/wal"
	"github.com/kolvana/realmlog/internal/objectstore/objectstoretest"
	"github.com/kolvana/realmlog/internal/shipping/plan"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
	"github.com/kolvana/realmlog/test/simulation"
)

const (
	// recoveryTimeout bounds the virtual time that a repaired realm may need.
	recoveryTimeout = 90 * time.Second
	pollInterval    = 250 * time.Millisecond
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	// The live heap of a run is small, so without this untouched allocation the collector would run all the time.
	ballast := make([]byte, 128<<20)
	m.Run()
	runtime.KeepAlive(ballast)
}

// fleet is one run: realms, the network between them, and their clients.
type fleet struct {
	*simulation.Scheduler
	t      *testing.T
	logger *slog.Logger
	// realms[0] is headquarters.
	realms        []*realm
	uplinks       []uplink
	uplinkNetwork *simulation.Network
	// absentSite, unless nil, has yet to be connected for the first time.
	absentSite *realm
	// answerLossProbability is the share of answers that do not reach their client.
	answerLossProbability float64
	// keepsPreviousFormat is true if a realm never gets the newest format. It rebuilds no
	// stale instance, so jobs then have no sources or optional inputs.
	keepsPreviousFormat bool

	lastID int
	// counts says how often each mechanism and outcome occurred.
	counts map[string]int
	// trace covers each committed entry and each answer, with its time.
	trace hash.Hash64
}

// uplink has the realm that dials and the realm that accepts.
type uplink [2]*realm

// realm is a simulation.Realm of servers, with what its nodes must agree on.
type realm struct {
	*simulation.Realm
	fleet          *fleet
	name           string
	policy         plan.Policy
	resources      indexedlog.ResourceOptions
	maxWindowBytes int
	minFreeBytes   uint64
	// hasOnlyLeaderUploads disables the fault in which a former leader writes to the archive.
	hasOnlyLeaderUploads bool
	// unmountsArchive lets the store be empty for a part of some uploads.
	unmountsArchive bool
	// mountPointObjects, unless nil, is what such a store has instead.
	mountPointObjects *objectstoretest.Memory
	// keepsArchived disables releases, and suppliesNoCopy hides the own log from server.readLinked.
	keepsArchived, suppliesNoCopy bool
	// objects is nil without an archive.
	objects *objectstoretest.Memory
	placementState
	retention

	// filteredRealms get only a part of the log. Once exportsAllOptional is set, nodes boot with equal exports.
	filteredRealms     []*realm
	exportsAllOptional bool

	faults *simulation.Faults
	// hasRollbacks is true if a disk may have gone back without a trace.
	hasRollbacks bool
	// servers has the last boot of each node.
	servers map[*simulation.Node]*server
	// rebuildingNodes have lost data and have not yet reported whole mirrors.
	rebuildingNodes map[*simulation.Node]bool
	// damagedNodes may have a damaged file in their store.
	damagedNodes map[*simulation.Node]bool

	// replacedLogs has the events of each history that a restore has ended.
	replacedLogs []machinetest.Branch

	history     *history
	builds      *builds
	sentAppends [][]api.StreamAppend
	// watermarks has the highest applied watermark of each origin.
	watermarks  map[string]api.Position
	mergedOrder map[api.Cursor]mergedEvent
}

func newFleet(t *testing.T, seed uint64) *fleet {
	f := newUncheckedFleet(t, seed)
	simulation.ReportViolation(t, f.Scheduler, seed)
	return f
}

// newUncheckedFleet returns a fleet whose violations do not fail t by themselves.
func newUncheckedFleet(t *testing.T, seed uint64) *fleet {
	f := &fleet{Scheduler: simulation.NewScheduler(seed), t: t, counts: map[string]int{}, trace: fnv.New64a()}
	f.logger, f.uplinkNetwork = simulation.NewLogger(t, f.Scheduler), simulation.NewNetwork(f.Scheduler)
	f.uplinkNetwork.Latency = simulation.DrawItem(f.Scheduler, 25*time.Millisecond, 300*time.Millisecond)
	return f
}

// addRealm adds stopped nodes whose thresholds are so small that each mechanism runs within seconds.
func (f *fleet) addRealm(name string, nodeCount int) *realm {
	everyRealm := []string{"*"}
	r := &realm{
		fleet: f, name: name, policy: plan.Policy{Realm: name, Relays: []plan.Relay{{Realms: everyRealm, Read: everyRealm, Append: everyRealm}}},
		maxWindowBytes: simulation.DrawItem(f.Scheduler, 16<<10, 1<<20), minFreeBytes: simulation.DrawItem[uint64](f.Scheduler, 0, reserveBytes),
		resources: indexedlog.ResourceOptions{
			ReadConcurrency: 1, BlockCacheBytes: simulation.DrawItem[int64](f.Scheduler, 1<<20, 0, 0), SegmentBytes: simulation.DrawItem[int64](f.Scheduler, 1, 40<<10),
			Index: index.ResourceOptions{MemtableEvents: simulation.DrawItem(f.Scheduler, 16, 200), HeadCacheBytes: 64 << 10, PageCacheBytes: 64 << 10, MaxOpenFiles: 4, NewIDKey: index.IDKey{1}},
		},
		servers: map[*simulation.Node]*server{},
	}
	r.Realm = &simulation.Realm{Scheduler: f.Scheduler, Network: simulation.NewNetwork(f.Scheduler), NewMachine: r.bootServer, Config: consensus.Config{
		Realm: name, Logger: f.logger, CheckpointEntries: simulation.DrawItem(f.Scheduler, 8, 40, 1000), WAL: wal.Options{MinFileBytes: 4 << 10, MaxFileBytes: 32 << 10},
	}}
	r.AddNodes(nodeCount)
	r.resetModel()
	f.realms = append(f.realms, r)
	return r
}

// resetModel prepares the checks of r for empty disks.
func (r *realm) resetModel() {
	r.faults = &simulation.Faults{Realm: r.Realm, MaxLossCount: (len(r.Nodes) - 1) / 2, IsRebuilding: func(node *simulation.Node) bool { return r.rebuildingNodes[node] }}
	r.builds = newBuilds(r)
	r.history = &history{
		fleet: r.fleet, realm: r.name, onAppend: r.builds.observeAppend, streams: map[string][]api.Position{},
		positionsByID: map[[2]string]api.Position{}, attempts: map[string]*attempt{}, entryHashes: map[consensus.RaftIndex]uint32{},
	}
	r.rebuildingNodes, r.damagedNodes = map[*simulation.Node]bool{}, map[*simulation.Node]bool{}
	r.watermarks, r.mergedOrder = map[string]api.Position{}, map[api.Cursor]mergedEvent{}
}

// addUplink must precede bootstrapRealms.
func (f *fleet) addUplink(dialer, acceptor *realm, mirrors ...string) {
	added := plan.Uplink{Realm: acceptor.name, Mirrors: mirrors}
	for _, node := range acceptor.Nodes {
		added.Addresses = append(added.Addresses, node.Name)
	}
	dialer.policy.Uplinks = append(dialer.policy.Uplinks, added)
	f.uplinks = append(f.uplinks, uplink{dialer, acceptor})
}

func (f *fleet) bootstrapRealms() {
	for _, r := range f.realms {
		r.faults.RepairAll()
		r.waitUntil("the realm is founded", func() bool {
			r.Nodes[0].Step(func(c *core.Core) { c.Bootstrap(nil) })
			return r.Nodes[0].Status().Bootstrapped
		})
	}
	for _, r := range f.realms {
		r.repairNodes()
	}
}

func (f *fleet) findRealm(name string) *realm {
	return f.realms[slices.IndexFunc(f.realms, func(r *realm) bool { return r.name == name })]
}

func (f *fleet) generateID() string {
	f.lastID++
	return "id" + strconv.Itoa(f.lastID)
}

func (f *fleet) recordTrace(values ...any) { _, _ = fmt.Fprintln(f.trace, int64(f.Now()), values) }

func (f *fleet) stopOnViolation() {
	if f.Err() != nil {
		f.t.FailNow()
	}
}

func (r *realm) isLinkedTo(other *realm) bool {
	return slices.Contains(r.fleet.uplinks, uplink{r, other}) || slices.Contains(r.fleet.uplinks, uplink{other, r})
}

// findServer returns nil while node is down.
func (r *realm) findServer(node *simulation.Node) *server {
	if node.IsRunning() {
		return r.servers[node]
	}
	return nil
}

func (r *realm) drawServer() *server {
	return r.findServer(simulation.DrawItem(r.Scheduler, r.Nodes...))
}

// waitUntil runs until condition holds, which it evaluates once per pollInterval. A timeout is a violation.
func (r *realm) waitUntil(description string, condition func() bool) {
	r.waitWithTimeout(recoveryTimeout, description, condition)
}

func (r *realm) waitWithTimeout(timeout time.Duration, description string, condition func() bool) {
	var pollTime time.Duration
	r.Require(timeout, description, func() bool {
		if r.fleet.Now() < pollTime {
			return false
		}
		pollTime = r.fleet.Now() + pollInterval
		return condition()
	})
	r.fleet.stopOnViolation()
}

// repairNodes ends all faults within the realm and runs until every node serves and has whole mirrors.
func (r *realm) repairNodes() {
	defer r.fleet.Repeat(time.Second, r.faults.RepairAll)()
	r.WaitUntilServing(recoveryTimeout, r.Nodes)
	r.waitUntil("watermark durability: every node has whole mirrors", func() bool { return !slices.ContainsFunc(r.Nodes, r.faults.HasLostData) })
}

// mapEnds returns findEnd of each realm, by name.
func (f *fleet) mapEnds(findEnd func(origin *realm) api.Position) map[string]api.Position {
	ends := map[string]api.Position{}
	for _, origin := range f.realms {
		ends[origin.name] = findEnd(origin)
	}
	return ends
}

// requireReplay runs until one of nodes has replayed the merged order, with each origin up to its entry in ends.
func (r *realm) requireReplay(timeout time.Duration, ends map[string]api.Position, nodes ...*simulation.Node) {
	r.waitWithTimeout(timeout, fmt.Sprintf("delivery: one of %d nodes from %s replays %v", len(nodes), nodes[0].Name, ends), func() bool {
		return slices.ContainsFunc(nodes, func(node *simulation.Node) bool {
			return node.IsResponsive() && r.servers[node].replaysEverything(ends)
		})
	})
}

// findCommittedEnd returns the end of the log of origin if r must have it, and otherwise 0.
func (r *realm) findCommittedEnd(origin *realm) api.Position {
	if origin == r || r.isLinkedTo(origin) || r.policy.IsRelayed(origin.name) {
		return origin.history.end()
	}
	return 0
}
