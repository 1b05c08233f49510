package fault

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

var usesLoopDevices = flag.Bool("loop-devices", false, "run the tests that mount ext4 images; they need root and e2fsprogs")

func runTool(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// startWithImage returns a realm of three nodes, one of which has its data directory in the ext4 file image.
func startWithImage(t *testing.T) (local *harness.Fleet, node *fleet.Node, image string) {
	if !*usesLoopDevices {
		t.Skip("requires -loop-devices")
	}
	t.Parallel()
	local = harness.Start(t, harness.Options{Shape: harness.Shape{HQNodes: 3}})
	node, image = local.Nodes()[2], filepath.Join(t.TempDir(), "image")
	local.Wipe(node.Name)
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	runTool(t, "mkfs.ext4", "-q", "-b", "4096", image, "400M")
	runTool(t, "mount", "-o", "loop", image, node.DataDirectory)
	t.Cleanup(func() { _ = unix.Unmount(node.DataDirectory, unix.MNT_DETACH) })
	local.Restart(node.Name)
	requireOrder(t, local.NewNodeClient(node.Name), "first", api.NoStream)
	return local, node, image
}

func TestNodeRecoversFromCorruptInodesOfExt4(t *testing.T) {
	local, node, image := startWithImage(t)
	for _, path := range []string{"raft/wal/0000000000000001.wal", "raft/identity", "raft/wal/progress", "raft/wal", "store/own", "store/merge"} {
		for command, expected := range map[string]error{"clri %s": unix.EUCLEAN, "set_inode_field %s checksum 1": unix.EBADMSG} {
			local.Kill(node.Name)
			runTool(t, "umount", node.DataDirectory)
			// With -n, debugfs does not update the checksum.
			runTool(t, "debugfs", map[error]string{unix.EUCLEAN: "-w", unix.EBADMSG: "-nw"}[expected], "-R", fmt.Sprintf(command, path), image)
			runTool(t, "mount", "-o", "loop", image, node.DataDirectory)
			_, err := os.Stat(filepath.Join(node.DataDirectory, path))
			require.ErrorIs(t, err, expected)

			local.Restart(node.Name)
			local.WaitForReady(node.Name)
			requireOrderIDs(t, local, []string{node.Name}, "first")
			require.NoError(t, harness.WaitUntilIntact(t.Context(), node))
		}
	}
}

// A copy of a mounted image has what a power loss would leave, without the timestamps that are not in the journal yet.
func TestPowerLossOfExt4IsNotTakenForACopy(t *testing.T) {
	local, node, image := startWithImage(t)
	for round := range 20 {
		order, store := newOrderAppend(fmt.Sprint(round), api.AnyVersion), local.NewNodeClient(node.Name)
		order.Events[0].Data = make([]byte, round%5*80_000)
		harness.WaitUntil(t, func(ctx context.Context) error {
			_, err := store.Append(ctx, order)
			return err
		})
		local.Kill(node.Name)
		runTool(t, "cp", image, image+".crashed")
		runTool(t, "umount", node.DataDirectory)
		require.NoError(t, os.Rename(image+".crashed", image))
		runTool(t, "mount", "-o", "loop", image, node.DataDirectory)
		local.Restart(node.Name)
		local.WaitForReady(node.Name)
	}
	log, err := os.ReadFile(filepath.Join(local.Directory(), "logs", node.Name+".log"))
	require.NoError(t, errors.Join(err, harness.WaitUntilIntact(t.Context(), node)))
	require.NotRegexp(t, "may have lost|WAL is damaged", string(log))
}
