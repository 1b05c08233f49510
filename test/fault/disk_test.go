package fault

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// diskFault changes the data directory of a node.
type diskFault struct {
	name string
	// prepare is called while the node runs, and damage once it has been killed.
	prepare func(ctx context.Context, victim target) (damage func() error, err error)
}

var diskFaults = []diskFault{
	{"empty disk", prepareWipe},
	newRollbackFault("old copy of the disk", replaceDirectory),
	newRollbackFault("rollback that keeps inodes", overwriteDirectory),
	newFileFault("bit flips", harness.FlipBits),
	newFileFault("truncated files", harness.TruncateFile),
	newFileFault("deleted files", harness.DeleteFile),
}

func (f diskFault) injectAndRestart(ctx context.Context, victim target) (func() error, error) {
	damage, err := f.prepare(ctx, victim)
	if err != nil {
		return nil, err
	}
	err = errors.Join(victim.killNode(), damage(), victim.node.Start())
	if victim.random.IntN(3) == 0 {
		// The node must remember across a crash that it has not recovered.
		sleepRandomly(ctx, victim.random, 200*time.Millisecond, time.Second)
		err = errors.Join(err, victim.killNode(), victim.node.Start())
	}
	return func() error { return victim.waitForRepair(ctx) }, err
}

// waitForRepair also repairs damage that no read has met, which would otherwise add up beyond the fault bound.
func (v target) waitForRepair(ctx context.Context) error {
	return callWithTimeout(ctx, v.settleTimeout, func(ctx context.Context) error { return harness.WaitUntilIntact(ctx, v.node) })
}

func prepareWipe(_ context.Context, victim target) (func() error, error) {
	return func() error { return os.RemoveAll(victim.node.DataDirectory) }, nil
}

// newFileFault damages one file, a few or all.
func newFileFault(name string, damageFile harness.FileDamage) diskFault {
	return diskFault{name, func(_ context.Context, victim target) (func() error, error) {
		return func() error {
			paths, err := harness.ListFiles(victim.node.DataDirectory)
			paths = shuffleItems(victim.random, paths)[:min(len(paths), traffic.ChooseItem(victim.random, 1, 3, 8, len(paths)))]
			victim.t.Logf("node %s: %s: %.600s", victim.node.Name, name, strings.Join(paths, " "))
			for _, path := range paths {
				err = errors.Join(err, damageFile(victim.random, filepath.Join(victim.node.DataDirectory, path)))
			}
			return err
		}, nil
	}}
}

// newRollbackFault copies the data directory, lets the node go on, and later restores the copy.
func newRollbackFault(name string, restore func(dataDirectory, copyDirectory string) error) diskFault {
	return diskFault{name, func(ctx context.Context, victim target) (func() error, error) {
		dataDirectory := victim.node.DataDirectory
		copyDirectory := dataDirectory + ".copy"
		err := errors.Join(victim.node.Pause(), os.CopyFS(copyDirectory, os.DirFS(dataDirectory)), victim.node.Resume())
		sleepRandomly(ctx, victim.random, faultDurations...)
		return func() error { return errors.Join(restore(dataDirectory, copyDirectory), os.RemoveAll(copyDirectory)) }, err
	}}
}

func replaceDirectory(dataDirectory, copyDirectory string) error {
	return errors.Join(os.RemoveAll(dataDirectory), os.Rename(copyDirectory, dataDirectory))
}

// overwriteDirectory restores the content of files in place, as the rollback of a block device does.
func overwriteDirectory(dataDirectory, copyDirectory string) error {
	currentPaths, currentError := harness.ListFiles(dataDirectory)
	oldPaths, err := harness.ListFiles(copyDirectory)
	for _, path := range currentPaths {
		if _, statError := os.Stat(filepath.Join(copyDirectory, path)); errors.Is(statError, fs.ErrNotExist) {
			err = errors.Join(err, os.Remove(filepath.Join(dataDirectory, path)))
		}
	}
	for _, path := range oldPaths {
		content, readError := os.ReadFile(filepath.Join(copyDirectory, path))
		restoredPath := filepath.Join(dataDirectory, path)
		err = errors.Join(err, readError, os.MkdirAll(filepath.Dir(restoredPath), 0o700), os.WriteFile(restoredPath, content, 0o600))
	}
	return errors.Join(currentError, err)
}
