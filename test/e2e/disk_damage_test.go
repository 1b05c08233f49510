package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/client"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/internal/log/eventlog/eventlogtest"
	"github.com/kolvana/realmlog/test/harness"
)

// requireIntactReplicas checks that every node recovers, has the chain hash of its peers, and has hq/progress up to lastVersion.
func (f realmFixture) requireIntactReplicas(lastVersion api.Version) {
	f.t.Helper()
	f.WaitForReady(f.ListNodeNames(fleet.HQ)...)
	for _, node := range f.Realm(fleet.HQ).Nodes {
		page := requireAnswer(f.t, f.NewNodeClient(node.Name).ReadStream, api.ReadStreamRequest{Stream: "hq/progress"})
		require.Len(f.t, page.Events, int(lastVersion)+1, "node %s", node.Name)
		harness.WaitUntil(f.t, func(ctx context.Context) error { return harness.WaitUntilIntact(ctx, node) })
	}
}

// damageAndForceElection calls damage for two killed nodes, and starts them while they and one intact node are the only majority.
func (f realmFixture) damageAndForceElection(damage func(nodeName string)) {
	f.t.Helper()
	names := f.listNamesFromLeader()
	absent, intact, damaged := names[:2], names[2], names[3:]
	f.Kill(damaged...)
	lastVersion := f.requireProgress()
	f.Kill(absent...)
	for _, name := range damaged {
		damage(name)
	}
	f.Restart(damaged...)
	// The client retries for longer than the grace period of recovery.
	reader := f.OpenClient(client.Config{Endpoints: []string{f.Node(damaged[0]).GRPCAddress}, DisableDiscovery: true})
	if page, err := reader.ReadStream(f.t.Context(), api.ReadStreamRequest{Stream: "hq/progress"}); !api.IsTransient(err) {
		require.NoError(f.t, err)
		require.Equal(f.t, lastVersion, page.LastVersion, "the log of %s was outvoted", intact)
	}
	f.Restart(absent...)
	f.requireIntactReplicas(lastVersion)
}

func (f realmFixture) listOwnLogFiles(nodeName, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.Node(nodeName).DataDirectory, "store", "own", pattern))
	require.NoError(f.t, err)
	return paths
}

func (f realmFixture) appendUntilIndexFilesExist() {
	f.t.Helper()
	f.appendSmallEvents("hq/orders", 540_000)
	f.appendMebibytes(compactionMebibytes)
	harness.WaitUntil(f.t, func(context.Context) error {
		for _, name := range f.ListNodeNames(fleet.HQ) {
			if f.listOwnLogFiles(name, "index/*.run") == nil {
				return fmt.Errorf("node %s has no index file", name)
			}
		}
		return nil
	})
}

func TestTwoNodesWithDamagedFilesLoseNothingInAnElection(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]harness.FileDamage{"bit flips": harness.FlipBits, "truncation": harness.TruncateFile, "deletion": harness.DeleteFile} {
		t.Run(name, func(t *testing.T) {
			realm, random := startRealm(t, harness.Options{}), rand.New(rand.NewPCG(1, 1))
			request := newAppendOfIDs("hq/orders", api.AnyVersion, "first")
			original := realm.requireAppend(request)
			realm.appendUntilIndexFilesExist()
			for _, pattern := range []string{`/index/|\.idx$`, `\.seg$|/tail$`, `\.wal$`} {
				realm.damageAndForceElection(func(nodeName string) {
					directory := realm.Node(nodeName).DataDirectory
					paths, err := harness.ListFiles(directory)
					require.NoError(t, err)
					matches := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !regexp.MustCompile(pattern).MatchString(path) })
					require.NotEmpty(t, matches, "%s matches none of %v", pattern, paths)
					t.Logf("damaging %v on %s", matches, nodeName)
					for _, path := range matches {
						require.NoError(t, damageFile(random, filepath.Join(directory, path)))
					}
				})
				realm.requireDuplicateOnEveryNode(request, original)
			}
		})
	}
}

func TestDifferentDamagedBlockOnEveryReplicaIsRepaired(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	names := realm.ListNodeNames(fleet.HQ)
	newRecordingWriter(t, realm.Fleet, fleet.HQ).appendEvents(20_000)
	// Behind a checkpoint, the WAL cannot supply the blocks.
	realm.appendMebibytes(compactionMebibytes)
	request := api.ReadEventsRequest{Filter: api.Filter{StreamPrefix: "hq/sensor"}}
	expected := replayOnNode(t, realm.Fleet, names[0], request)
	realm.WaitForMirror(fleet.HQ, fleet.HQ)
	realm.Stop(names...)
	for index, name := range names {
		segments := realm.listOwnLogFiles(name, "*.seg")
		info, err := os.Stat(segments[0])
		require.NoError(t, err)
		eventlogtest.FlipBit(t, &vfs.OS{}, segments[0], int(info.Size())*(index+1)/(len(names)+2))
	}
	realm.Restart(names...)
	for _, name := range names {
		require.True(t, reflect.DeepEqual(expected, replayOnNode(t, realm.Fleet, name, request)), "node %s", name)
	}
	realm.requireIntactReplicas(realm.requireProgress())
	for _, name := range names {
		require.NotEmpty(t, realm.listLogRecords(name, "repaired damaged blocks"), "node %s", name)
	}
}

// replaceDisks gives each named node its directory in copies, or else an empty one.
// A cold start restarts all nodes, the intact ones first, so that none counts as absent.
func (f realmFixture) replaceDisks(nodeNames []string, copies map[string]string, isColdStart bool) {
	f.t.Helper()
	if isColdStart {
		f.Kill(f.ListNodeNames(fleet.HQ)...)
	}
	f.Wipe(nodeNames...)
	for name, directory := range copies {
		f.ReplaceData(name, directory)
	}
	f.BlockPeers(fleet.HQ)
	for _, name := range f.ListNodeNames(fleet.HQ) {
		if !slices.Contains(nodeNames, name) {
			require.NoError(f.t, f.Node(name).Start())
			f.FetchStatus(name)
		}
	}
	f.Restart(nodeNames...)
}

func TestEmptyAndOldDisksDoNotOutvoteTheLastCopyOfAnEvent(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	for _, isColdStart := range []bool{false, true} {
		for _, counts := range []struct{ replaced, old int }{{1, 0}, {1, 1}, {2, 0}, {2, 1}, {2, 2}} {
			t.Logf("cold start %t, disks %+v", isColdStart, counts)
			names, copies := realm.listNamesFromLeader(), map[string]string{}
			for _, name := range names[:counts.old] {
				realm.Pause(name)
				copies[name] = realm.CopyData(name)
				realm.Resume(name)
			}
			realm.PartitionPeers(fleet.HQ, names[3:]...)
			lastVersion := realm.requireProgress()
			realm.replaceDisks(names[:counts.replaced], copies, isColdStart)
			realm.requireIntactReplicas(lastVersion)
		}
	}
}

func TestEmptyOldAndLaggingNodesWaitForTheNodeWithTheLastCopy(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	names := realm.listNamesFromLeader()
	intact, old, empty, lagging := names[0], names[1], names[2], names[3:]
	realm.Kill(lagging...)
	realm.Pause(old)
	oldCopy := realm.CopyData(old)
	realm.Resume(old)
	lastVersion := realm.requireProgress()
	realm.Kill(intact)
	realm.ReplaceData(old, oldCopy)
	realm.Wipe(empty)
	realm.Restart(names[1:]...)
	// The client retries for longer than the grace period of recovery.
	_, err := realm.OpenClient(client.Config{Endpoints: realm.Realm(fleet.HQ).Endpoints()}).ReadStream(t.Context(), api.ReadStreamRequest{Stream: "hq/progress"})
	require.Equal(t, api.CodeUnavailable, api.CodeOf(err), err)
	realm.Restart(intact)
	realm.requireIntactReplicas(lastVersion)
}

func TestOldDisksWithALongerDivergentTailAreOverwritten(t *testing.T) {
	realm := startRealm(t, harness.Options{})
	minority := realm.listNamesFromLeader()[:2]
	former, _ := connectThroughLink(t, realm.Node(minority[0]))
	realm.PartitionPeers(fleet.HQ, minority...)
	// Each abandoned append is an uncommitted entry, until the leader notices the partition.
	for number := range 100 {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		_, err := former.Append(ctx, newNumberedAppend("hq/progress", number))
		cancel()
		require.Error(t, err)
	}
	realm.Kill(minority...)
	copies := map[string]string{minority[0]: realm.CopyData(minority[0]), minority[1]: realm.CopyData(minority[1])}
	for _, isColdStart := range []bool{false, true, false} {
		lastVersion := realm.requireProgress()
		realm.replaceDisks(minority, copies, isColdStart)
		realm.requireIntactReplicas(lastVersion)
	}
	require.EqualValues(t, 3, realm.requireProgress())
}
