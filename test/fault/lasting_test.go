package fault

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

var runsAllLastingFaults = flag.Bool("all-lasting-faults", false, "run every case of TestServiceResumesDuringLastingFaults; needs `unshare -rm`")

const (
	lastingFaultDuration = 30 * time.Second
	// defaultRecoveryTimeout is the time from the start of a fault by which every probe must succeed again.
	defaultRecoveryTimeout = 10 * time.Second
	// maxInterruption bounds one call of a probe and, after the recovery, the time between two of its successes.
	maxInterruption = 4 * time.Second
)

// faultyRoleSets name the nodes that get a fault. Their indexes are those of listNodesByRole.
var faultyRoleSets = []struct {
	name        string
	nodeIndexes []int
}{
	{"leader", []int{0}}, {"link_node", []int{1}}, {"follower", []int{2}},
	{"leader_and_link_node", []int{0, 1}}, {"link_node_and_follower", []int{1, 2}}, {"two_followers", []int{2, 3}},
}

// defaultLastingCases run without -all-lasting-faults.
var defaultLastingCases = []string{
	"restart_loop/link_node_and_follower/site-01",
	"stalled_disk/leader_and_link_node/hq",
	"outbound_partition/leader/site-01",
	"lost_large_messages/follower/hq",
	"lost_large_messages/link_node/site-01",
	"inbound_partition/link_node/hq",
	"inbound_partition/leader_and_link_node/site-01",
}

// The test is not parallel, so that the clients of the random plans do not add to its response times.
func TestServiceResumesDuringLastingFaults(t *testing.T) {
	site := fleet.FormatSiteName(1)
	for _, fault := range lastingFaults {
		for _, roles := range faultyRoleSets {
			for _, realms := range [][2]string{{site, fleet.HQ}, {fleet.HQ, site}} {
				name := fmt.Sprint(fault.name, "/", roles.name, "/", realms[0])
				if *runsAllLastingFaults || slices.Contains(defaultLastingCases, name) {
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						runInChildProcess(t, func() { require.NoError(t, runLastingFault(t, fault, roles.nodeIndexes, realms[0], realms[1])) })
					})
				}
			}
		}
	}
}

// The delay depends on a race, so its absence is no failure. Lost events and crashes are.
func TestKnownIssueBuildsResumeInTimeWhileTheLeaderAndTheLinkNodeLoseLargeMessages(t *testing.T) {
	t.Parallel()
	fault := lastingFaults[slices.IndexFunc(lastingFaults, func(fault lastingFault) bool { return fault.name == "lost_large_messages" })]
	runInChildProcess(t, func() {
		if err := runLastingFault(t, fault, []int{0, 1}, fleet.FormatSiteName(1), fleet.HQ); err != nil {
			t.Logf("expected failure: %v", err)
		} else {
			t.Log("the delay did not exceed its limit in this run")
		}
	})
}

// runLastingFault injects fault into the nodes of faultyRealm that have nodeIndexes in listNodesByRole.
// It returns the interruptions that exceed their limits. Any other violation fails t.
func runLastingFault(t *testing.T, fault lastingFault, nodeIndexes []int, faultyRealm, linkedRealm string) (interruptions error) {
	local := startLastingFleet(t, fault, faultyRealm)
	var faulty, healthy []*fleet.Node
	for index, node := range listNodesByRole(t, local, faultyRealm, linkedRealm) {
		if slices.Contains(nodeIndexes, index) {
			faulty = append(faulty, node)
		} else {
			healthy = append(healthy, node)
		}
	}
	probes := newProbeSet(local, faultyRealm, linkedRealm, healthy)
	sendBulk := newBulkSender(t, probes, local, healthy[0], local.Realm(linkedRealm).Nodes[0])
	require.NoError(t, sendBulk(fault.bytesBefore))
	for _, p := range probes.probes {
		harness.WaitUntil(t, p.send)
	}

	undoSteps, err := fault.injectIntoNodes(t.Context(), local.Realm(faultyRealm), faulty, healthy)
	require.NoError(t, err)
	t.Logf("%s the fault has started", time.Now().UTC().Format("15:04:05.000"))
	var fills errgroup.Group
	fills.Go(func() error { return sendBulk(fault.bytesDuring) })
	probeEnd := probes.runProbes(t, lastingFaultDuration)
	assert.NoError(t, errors.Join(runConcurrently(undoSteps), fills.Wait(), local.CheckCrashes()))
	assert.True(t, slices.ContainsFunc(faulty, func(node *fleet.Node) bool {
		log, err := os.ReadFile(node.LogPath)
		return err == nil && regexp.MustCompile(fault.expectedLogPattern).Match(log)
	}), "no log of a faulty node matches %q", fault.expectedLogPattern)

	recoveryTimeout := defaultRecoveryTimeout
	if slices.Contains(nodeIndexes, 0) {
		recoveryTimeout = max(recoveryTimeout, fault.leaderRecoveryTimeout)
	}
	var longestInterruption time.Duration
	for _, p := range probes.probes {
		longest, err := p.checkInterruptions(recoveryTimeout, probeEnd)
		longestInterruption, interruptions = max(longestInterruption, longest), errors.Join(interruptions, err)
	}
	assert.Greater(t, probeEnd, recoveryTimeout+maxInterruption, "the stalls of the host have left too little time to detect an interruption")
	t.Logf("longest interruption: %.1f s", longestInterruption.Seconds())

	local.WaitForReady(local.ListNodeNames(faultyRealm)...)
	local.WaitForMirror(faultyRealm, linkedRealm)
	local.WaitForMirror(linkedRealm, faultyRealm)
	probes.requireAcknowledgedEvents(t, local.NewNodeClient(faulty[0].Name))
	probes.requireAcknowledgedEvents(t, local.NewClient(linkedRealm))
	return interruptions
}

// startLastingFleet starts a site and headquarters with default timeouts. Only faultyRealm has five nodes.
func startLastingFleet(t *testing.T, fault lastingFault, faultyRealm string) *harness.Fleet {
	shape := harness.Shape{Sites: 1, Nodes: 5, HQNodes: 3, Workers: 1}
	if faultyRealm == fleet.HQ {
		shape.Nodes, shape.HQNodes = shape.HQNodes, shape.Nodes
	}
	// With the race detector, the builds of the probes would take several cores per fleet.
	local := harness.Start(t, harness.Options{Shape: shape, ProxyPeers: true, Executable: harness.BuildUninstrumentedBinary(t)})
	if fault.needsSmallDisks {
		mountSmallDisks(t, local)
	}
	for _, realm := range local.Realms() {
		builds := local.NewClient(realm.Name)
		harness.WaitUntil(t, func(ctx context.Context) error {
			_, err := builds.ApplyJobs(ctx, api.ApplyJobsRequest{Jobs: []api.Job{probeJob}})
			return err
		})
	}
	return local
}

// listNodesByRole returns the leader of realm, the node that has the link to linkedRealm, and then the
// other nodes. While the leader has the link, it is restarted, so that the roles are on different nodes.
func listNodesByRole(t *testing.T, local *harness.Fleet, realm, linkedRealm string) (nodes []*fleet.Node) {
	harness.WaitUntil(t, func(context.Context) error {
		local.WaitForReady(local.ListNodeNames(realm)...)
		leader := local.WaitForLeader(realm)
		link := fleet.FindLinkStatus(local.FetchStatus(leader.Name), linkedRealm)
		if !link.Connected {
			return fmt.Errorf("realm %s has no link to %s", realm, linkedRealm)
		}
		if link.Node == leader.Name {
			local.Stop(leader.Name)
			local.Restart(leader.Name)
			return fmt.Errorf("the leader %s has the link to %s", leader.Name, linkedRealm)
		}
		nodes = []*fleet.Node{leader, local.Node(link.Node)}
		return nil
	})
	t.Logf("%s is the leader, and %s has the link", nodes[0].Name, nodes[1].Name)
	for _, node := range local.Realm(realm).Nodes {
		if !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// newBulkSender returns a function that appends byteCount bytes through each of nodes, to the node's own realm.
func newBulkSender(t *testing.T, probes *probeSet, local *harness.Fleet, nodes ...*fleet.Node) func(byteCount int) error {
	const eventBytes = 256 << 10
	writers := map[string]*client.Client{}
	for _, node := range nodes {
		writers[node.Realm] = local.NewNodeClient(node.Name)
	}
	return func(byteCount int) error {
		return callWithTimeout(t.Context(), harness.Timeout, func(ctx context.Context) (err error) {
			for range byteCount / eventBytes {
				for realm, writer := range writers {
					err = errors.Join(err, fleet.Poll(ctx, func() error {
						_, err := probes.appendRandomEvent(ctx, writer, realm, eventBytes)
						return err
					}))
				}
			}
			return err
		})
	}
}
