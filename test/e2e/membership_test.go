package e2e

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// changeMembersDuringFault starts change as injectFault hits the leader, and
// repeats it until the members satisfy isChanged. It then ends the fault.
func (f realmFixture) changeMembersDuringFault(injectFault func(leader string), change func(context.Context) error, isChanged func([]api.Member) bool) {
	f.t.Helper()
	former, firstAttempt := f.WaitForLeader(fleet.HQ), make(chan error, 1)
	go func() { firstAttempt <- change(f.t.Context()) }()
	injectFault(former.Name)
	f.t.Logf("first attempt during the fault of %s: %v", former.Name, <-firstAttempt)
	f.requireProgress()
	harness.WaitUntil(f.t, func(ctx context.Context) error {
		if status, err := f.store.Status(ctx); err != nil || isChanged(status.Members) {
			return err
		}
		return errors.Join(errors.New("the members have not changed"), change(ctx))
	})
	f.BlockPeers(fleet.HQ)
	require.NoError(f.t, former.Start())
}

func TestMembersAreReplacedDuringKillsAndPartitions(t *testing.T) {
	realm := startRealm(t, harness.Options{SpareNodes: 2})
	requirePromises := realm.startCheckedLoad("hq-3", "hq-4", "hq-5")
	faults := []func(string){func(name string) { realm.Kill(name) }, func(name string) { realm.PartitionPeers(fleet.HQ, name) }}
	for index, added := range realm.Realm(fleet.HQ).SpareNodes {
		removed := fleet.FormatNodeName(fleet.HQ, index+1)
		realm.Restart(added.Name)
		realm.changeMembersDuringFault(faults[index],
			func(ctx context.Context) error { return realm.store.AddMember(ctx, added.Member()) },
			func(members []api.Member) bool { return harness.ContainsMember(members, added.Member()) })
		realm.changeMembersDuringFault(faults[1-index],
			func(ctx context.Context) error { return realm.store.RemoveMember(ctx, removed) },
			func(members []api.Member) bool { return !harness.ContainsMember(members, realm.Node(removed).Member()) })
	}
	requirePromises()

	// The removed nodes still run. The new ones are needed for a majority.
	expected := replayOnNode(t, realm.Fleet, "hq-3", api.ReadEventsRequest{})
	realm.Kill("hq-3", "hq-4")
	require.Equal(t, expected, replayOnNode(t, realm.Fleet, "hq-6", api.ReadEventsRequest{}))
	require.Equal(t, expected, replayOnNode(t, realm.Fleet, "hq-7", api.ReadEventsRequest{}))
	realm.requireProgress()
}

func TestNodeRefusesADirectoryThatIsInUseOrBelongsToAnotherRealm(t *testing.T) {
	t.Parallel()
	local := harness.Start(t, harness.Options{Shape: harness.Shape{Sites: 1, Nodes: 1, HQNodes: 1}})
	owner, other, writer := local.Node("hq-1"), local.Node("site-01-1"), newRecordingWriter(t, local, fleet.HQ)
	writer.appendEvents(1000)
	local.Wipe(other.Name)
	require.NoError(t, os.Symlink(owner.DataDirectory, other.DataDirectory))
	requireRefusal := func(expectedMessage string) {
		result := harness.RunCommand(t, "serve", "--config", other.ConfigPath)
		require.NotZero(t, result.ExitCode)
		require.Regexp(t, expectedMessage, result.Stderr)
	}
	requireRefusal("another process")

	local.Stop(owner.Name)
	contents := readAllFiles(t, owner.DataDirectory)
	requireRefusal(`belongs to .*hq`)
	require.True(t, maps.Equal(contents, readAllFiles(t, owner.DataDirectory)), "the refused node changed the directory")
	local.Restart(owner.Name)
	writer.requireMirrored(fleet.HQ)
}

func readAllFiles(t *testing.T, directory string) map[string]string {
	paths, err := harness.ListFiles(directory)
	require.NoError(t, err)
	contents := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(filepath.Join(directory, path))
		require.NoError(t, err)
		contents[path] = string(content)
	}
	return contents
}
