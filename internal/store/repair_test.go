package store

import (
	"bufio"
	"bytes"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/event"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/internal/store/machine"
	"github.com/kolvana/realmlog/internal/store/machine/machinetest"
)

// damageLog flips one bit at the given fraction of the first segment in a directory of the store.
func (n *testNode) damageLog(directory string, fraction float64) {
	t := n.realm.t
	names, err := n.disk.List(n.buildPath(directory))
	require.NoError(t, err)
	path := n.buildPath(directory, names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".seg") })])
	data, err := vfs.ReadFile(n.disk, path)
	require.NoError(t, err)
	eventlogtest.FlipBit(t, n.disk, path, int(fraction*float64(len(data))))
}

// startDamagedRealm returns a realm in which each node has a different damaged
// block in its own log and in a mirror, and the events from before the damage.
func startDamagedRealm(t *testing.T, scrubInterval time.Duration) (*testRealm, []api.Event) {
	realm := startRealm(t, func(config *Config) {
		useFrequentCheckpoints(config)
		config.ScrubInterval = scrubInterval
		// Indexes that are on disk keep a restart from reading the damaged blocks.
		config.Resources.Index.MemtableEvents = 256
	})
	mirrorOrigin(machinetest.NewRealm(t, "site", 6000), realm.nodes...)
	realm.nodes[0].appendBatches("event", 60)
	realm.waitUntilEqual()
	expected := realm.nodes[0].replay(api.ReadEventsRequest{})
	for _, node := range realm.nodes {
		require.NoError(t, node.shutDown())
	}
	for index, node := range realm.nodes {
		node.damageLog(machine.OwnDirectory, 0.05+0.1*float64(index))
		node.damageLog(filepath.Join(machine.MirrorsDirectory, "site.0"), 0.05+0.1*float64(index))
		node.start()
	}
	return realm, expected
}

func TestScrubberRepairsDifferentBlockOnEachNode(t *testing.T) {
	t.Parallel()
	realm, expected := startDamagedRealm(t, 100*time.Millisecond)
	for _, node := range realm.nodes {
		waitUntil(t, "both logs are repaired", func() bool { return node.RepairedRanges() >= 2 })
		require.Equal(t, expected, node.replay(api.ReadEventsRequest{}))
	}
}

func TestReadsAndAppendsRepairTheBlocksThatTheyNeed(t *testing.T) {
	t.Parallel()
	realm, expected := startDamagedRealm(t, time.Hour)
	require.True(t, realm.nodes[0].appendEvent("hq/batch-0", "event-0-0").Duplicate)
	for _, node := range realm.nodes {
		require.Equal(t, expected, node.replay(api.ReadEventsRequest{}))
		waitUntil(t, "the repairs are counted", func() bool { return node.RepairedRanges() >= 2 })
	}
}

func TestVerifyRepairsAndComparesEveryLog(t *testing.T) {
	t.Parallel()
	realm, _ := startDamagedRealm(t, time.Hour)
	for _, node := range realm.nodes {
		var report api.VerifyReport
		realm.retryIfStalled(func() bool {
			var err error
			report, err = node.Verify(t.Context())
			require.NoError(t, err)
			return len(report.Problems) == 0
		})
		require.Empty(t, report.Problems)
		require.EqualValues(t, 2, node.RepairedRanges())
	}
	realm.nodes[4].requireAgreeingPeers(t.Context(), 3, "hq-1", "hq-2", "hq-3", "hq-4")
}

func TestNodeThatDivergesFromTheMajorityStopsAndIsRebuilt(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, func(config *Config) {
		useFrequentCheckpoints(config)
		config.ComparisonInterval = time.Hour
	})
	faulty, intact := realm.nodes[0], realm.nodes[1]
	intact.appendBatches("event", 20)
	realm.waitUntilEqual()
	expected := intact.replay(api.ReadEventsRequest{})
	faulty.restart(func() {})
	realm.waitUntilEqual()
	altered := expected[len(expected)-1]
	altered.Data = []byte("a flipped bit in memory")
	require.NoError(t, faulty.OwnLog().Truncate(altered.Position-1))
	require.NoError(t, faulty.OwnLog().Append([]api.Event{altered}))

	for _, node := range []*testNode{intact, faulty} {
		logs, err := node.machine.View().OpenLogs()
		require.NoError(t, err)
		var report api.VerifyReport
		var isDiverged bool
		realm.retryIfStalled(func() bool {
			report, err = node.Verify(t.Context())
			require.NoError(t, err)
			isDiverged = node.checkDivergence(t.Context(), logs[0]) != nil
			return len(report.Problems) > 0 && (isDiverged || node != faulty)
		})
		require.NotEmpty(t, report.Problems)
		require.Contains(t, report.Problems[0], "other chain hashes")
		require.Equal(t, node == faulty, isDiverged)
	}

	// Behind a checkpoint, the altered event survives a restart. No periodic comparison runs.
	intact.appendBatches("later", 40)
	realm.waitUntilEqual()
	expected = intact.replay(api.ReadEventsRequest{})
	faulty.copyDiskWithCheckpoint(altered.Position + 1)
	realm.retryIfStalled(func() bool {
		// A node that boots compares its logs only with another node that leads.
		waitUntil(t, "another node leads", func() bool {
			return faulty.consensus.TransferLeadership(t.Context()) == nil && faulty.Status().State == api.StateFollower
		})
		faulty.restart(func() {})
		waitUntil(t, "the node stops or is confirmed", func() bool { return faulty.lifetime.Err() != nil || faulty.consensus.Status().Confirmed })
		return faulty.lifetime.Err() != nil
	})
	faulty.requireDiverged()
	require.False(t, faulty.consensus.Status().Confirmed)
	faulty.start()
	require.Equal(t, expected, faulty.replay(api.ReadEventsRequest{}))
	names, err := faulty.disk.List(faulty.buildPath())
	require.NoError(t, err)
	require.Regexp(t, "^diverged-", names[0])
}

func (n *testNode) requireDiverged() {
	waitUntil(n.realm.t, "the diverged node stops", func() bool { return n.lifetime.Err() != nil })
	require.ErrorIs(n.realm.t, n.shutDown(), ErrDiverged)
}

func TestNodeThatDivergesWhileItRunsStopsWithoutAScrub(t *testing.T) {
	t.Parallel()
	realm := startRealm(t, nil)
	faulty := realm.nodes[0]
	faulty.appendEvent("hq/sensor", "first")
	altered := faulty.replay(api.ReadEventsRequest{})[1]
	altered.Data = []byte("a flipped bit in memory")
	require.NoError(t, faulty.OwnLog().Truncate(altered.Position-1))
	require.NoError(t, faulty.OwnLog().Append([]api.Event{altered}))
	realm.nodes[1].appendEvent("hq/sensor", "second")
	faulty.requireDiverged()
	faulty.start()
	require.Equal(t, realm.nodes[1].replay(api.ReadEventsRequest{}), faulty.replay(api.ReadEventsRequest{}))
}

type unreadableMarkerDisk struct{ vfs.FS }

func (d unreadableMarkerDisk) Stamp(path string) (vfs.Stamp, error) {
	if filepath.Base(path) == divergedMarker {
		return vfs.Stamp{}, syscall.EIO
	}
	return d.FS.Stamp(path)
}

func TestNodeDoesNotStartIfItCannotCheckForTheDivergedMarker(t *testing.T) {
	t.Parallel()
	node := startRealm(t, useFrequentCheckpoints).nodes[0]
	node.restart(func() {
		config, _ := node.newConfig()
		config.FS = unreadableMarkerDisk{config.FS}
		_, err := Open(config)
		require.ErrorIs(t, err, syscall.EIO)
	})
}

func FuzzProbeMessages(f *testing.F) {
	f.Add(probeRequest{logName: "hq", position: 7}.encode())
	f.Add(probeResponse{mark: event.Mark{Position: 7}, isConfirmed: true}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		openFrame := func(payload []byte) *bufio.Reader {
			return bufio.NewReader(bytes.NewReader(frameProbeMessage(payload)))
		}
		if request, err := readProbeMessage(openFrame(payload), decodeProbeRequest); err == nil {
			decoded, _ := readProbeMessage(openFrame(request.encode()), decodeProbeRequest)
			require.Equal(t, request, decoded)
		}
		if response, err := readProbeMessage(openFrame(payload), decodeProbeResponse); err == nil {
			decoded, _ := readProbeMessage(openFrame(response.encode()), decodeProbeResponse)
			require.Equal(t, response, decoded)
		}
	})
}

func TestFailedSyncThatNobodyHandlesEndsTheNode(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	log, err := node.MirrorLog("site")
	require.NoError(t, err)
	require.NoError(t, machinetest.CopyLog(machinetest.NewRealm(t, "site", 5).OwnLog().EventLog(), log, 5))
	node.disk.SetHook(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationSync && strings.Contains(path, machine.MirrorsDirectory) {
			return syscall.EIO
		}
		return nil
	})
	require.ErrorIs(t, log.Truncate(1), syscall.EIO)
	waitUntil(t, "the store stops", func() bool { return node.lifetime.Err() != nil })
	require.ErrorIs(t, node.shutDown(), syscall.EIO)
	node.disk.SetHook(nil)
	node.start()
}

func TestReadErrorOfAFailedFilesystemIsUnavailable(t *testing.T) {
	t.Parallel()
	node := startRealm(t, nil).nodes[0]
	for errno, expected := range map[syscall.Errno]api.Code{syscall.EIO: api.CodeUnavailable, syscall.EINVAL: api.CodeInternal} {
		require.Equal(t, expected, api.CodeOf(node.convertError(t.Context(), &fs.PathError{Op: "open", Path: "segment", Err: errno})))
	}
}
