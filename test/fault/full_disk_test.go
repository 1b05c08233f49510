package fault

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
func injectFullDisk(_ context.Context, target faultTarget) (func() error, error) {
	file, err := os.OpenFile(target.node.DataDirectory, os.O_WRONLY|unix.O_TMPFILE, 0o600)
	for chunk := make([]byte, 1<<20); err == nil; {
		_, err = file.Write(chunk)
	}
	if !errors.Is(err, unix.ENOSPC) {
		return nil, errors.Join(err, file.Close())
	}
	undo := func() error { return errors.Join(file.Close(), target.node.CheckCrash()) }
	if target.random.IntN(2) == 0 {
		return undo, nil
	}
	return undo, errors.Join(killNodes(target.node), target.node.Start())
}
