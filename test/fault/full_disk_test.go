package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/kolvana/realmlog/internal/fleet"
	"github.com/kolvana/realmlog/test/harness"
)

// mountSmallDisks moves the data directory of each node to a tmpfs of its own.
func mountSmallDisks(t *testing.T, local *harness.Fleet) {
	for _, node := range local.Nodes() {
		local.Stop(node.Name)
		copyDirectory := local.CopyData(node.Name)
		require.NoError(t, unix.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, "size=400m,mode=700"), "class %q needs `unshare -rm`", classFull)
		t.Cleanup(func() { require.NoError(t, unix.Unmount(node.DataDirectory, unix.MNT_DETACH)) })
		require.NoError(t, errors.Join(os.CopyFS(node.DataDirectory, os.DirFS(copyDirectory)), node.Start()))
		local.WaitForReady(node.Name)
	}
}

// injectFullDisk leaves no free block, and restarts every second node in that state.
func injectFullDisk(ctx context.Context, target faultTarget) (func() error, error) {
	undo, err := exhaustBlocks(ctx, target)
	if err != nil || target.random.IntN(2) == 0 {
		return undo, err
	}
	return undo, errors.Join(killNodes(target.node), target.node.Start())
}

// exhaustBlocks fills the tmpfs of mountSmallDisks.
func exhaustBlocks(_ context.Context, target faultTarget) (func() error, error) {
	file, err := os.OpenFile(target.node.DataDirectory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(chunk)
	}
	if !errors.Is(err, unix.ENOSPC) {
		return nil, errors.Join(err, file.Close())
	}
	return func() error { return errors.Join(file.Close(), target.node.CheckCrash()) }, nil
}

// exhaustInodes limits the tmpfs of mountSmallDisks to the inodes that are in use.
func exhaustInodes(ctx context.Context, target faultTarget) (func() error, error) {
	setInodeLimit := func(inodeCount uint64) error {
		return unix.Mount("", target.node.DataDirectory, "", unix.MS_REMOUNT, fmt.Sprint("nr_inodes=", inodeCount))
	}
	var usage unix.Statfs_t
	// The remount fails if the node has created a file since Statfs.
	err := callWithTimeout(ctx, harness.Timeout, func(ctx context.Context) error {
		return fleet.Poll(ctx, func() error {
			if err := unix.Statfs(target.node.DataDirectory, &usage); err != nil {
				return err
			}
			return setInodeLimit(usage.Files - usage.Ffree)
		})
	})
	return func() error { return errors.Join(setInodeLimit(usage.Files), target.node.CheckCrash()) }, err
}
