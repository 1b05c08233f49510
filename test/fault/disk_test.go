package fault

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/log/wal/waltest"
	"github.com/kolvana/realmlog/test/checker/traffic"
	"github.com/kolvana/realmlog/test/harness"
)

// diskFault changes the data directory of a node.
type diskFault struct {
	name string
	// prepare is called while the node runs, and damage once it has been killed.
	prepare func(ctx context.Context, target faultTarget) (damage func() error, err error)
}

var (
	emptyDisk         = diskFault{"empty disk", prepareWipe}
	damagedLastRecord = diskFault{"damaged last WAL record", prepareTailDamage}
	oldDiskCopy       = newRollbackFault("old copy of the disk", replaceDirectory)
	oldFiles          = newRollbackFault("old files copied over the current ones", harness.OverwriteDirectory)
	oldFilesWithTimes = newRollbackFault("old files and their times copied over the current ones", harness.OverwriteDirectoryWithTimes)
	deviceRollback    = newRollbackFault("rollback of the block device", harness.RollBackWithoutTrace)
	flippedBits       = newFileFault("bit flips", harness.FlipBits)
	truncatedFiles    = newFileFault("truncated files", harness.TruncateFile)
	deletedFiles      = newFileFault("deleted files", harness.DeleteFile)
)

// diskFaultSet has the choices of classDisk. Any change of a set changes the plan of each seed, so a new fault needs a new set.
type diskFaultSet struct {
	all []diskFault
	// detectable are the faults of killLastCopy. A node must recognize them without a peer.
	detectable []diskFault
	// mayDamageOneDisk lets half of the calls of killLastCopy damage one disk instead of a minority, and keep down one more node.
	mayDamageOneDisk bool
}

var basicDiskFaults = diskFaultSet{
	all:        []diskFault{oldFiles, flippedBits, truncatedFiles, deletedFiles, emptyDisk, oldDiskCopy},
	detectable: []diskFault{emptyDisk, oldDiskCopy},
}

// detectableDiskFaults are those that a node recognizes without a peer.
var detectableDiskFaults = []diskFault{emptyDisk, damagedLastRecord, oldDiskCopy, oldFiles, oldFilesWithTimes, flippedBits, truncatedFiles, deletedFiles}

var extendedDiskFaults = diskFaultSet{all: append([]diskFault{deviceRollback}, detectableDiskFaults...), detectable: detectableDiskFaults, mayDamageOneDisk: true}

func (f diskFault) injectAndRestart(ctx context.Context, target faultTarget) (func() error, error) {
	damage, err := f.prepare(ctx, target)
	if err != nil {
		return nil, err
	}
	err = errors.Join(killNodes(target.node), damage(), target.node.Start())
	if target.random.IntN(3) == 0 {
		// The node must remember across a crash that it has not recovered.
		sleepRandomly(ctx, target.random, 200*time.Millisecond, time.Second)
		err = errors.Join(err, killNodes(target.node), target.node.Start())
	}
	return func() error { return target.waitForRepair(ctx) }, err
}

// waitForRepair also repairs damage that no read has met, which would otherwise add up beyond the fault bound.
func (f faultTarget) waitForRepair(ctx context.Context) error {
	return callWithTimeout(ctx, f.settleTimeout, func(ctx context.Context) error { return harness.WaitUntilIntact(ctx, f.node) })
}

func prepareWipe(_ context.Context, target faultTarget) (func() error, error) {
	return func() error { return os.RemoveAll(target.node.DataDirectory) }, nil
}

func prepareTailDamage(_ context.Context, target faultTarget) (func() error, error) {
	return func() error {
		return waltest.DamageLastRecord(target.random, new(vfs.OS), filepath.Join(target.node.DataDirectory, harness.WALDirectory))
	}, nil
}

// newFileFault damages one file, a few or all.
func newFileFault(name string, damageFile harness.FileDamage) diskFault {
	return diskFault{name, func(_ context.Context, target faultTarget) (func() error, error) {
		return func() error {
			paths, err := harness.ListFiles(target.node.DataDirectory)
			paths = shuffleItems(target.random, paths)[:min(len(paths), traffic.ChooseItem(target.random, 1, 3, 8, len(paths)))]
			target.t.Logf("node %s: %s: %.600s", target.node.Name, name, strings.Join(paths, " "))
			for _, path := range paths {
				err = errors.Join(err, damageFile(target.random, filepath.Join(target.node.DataDirectory, path)))
			}
			return err
		}, nil
	}}
}

// newRollbackFault copies the data directory, lets the node go on, and later restores the copy.
func newRollbackFault(name string, restore func(dataDirectory, copyDirectory string) error) diskFault {
	return diskFault{name, func(ctx context.Context, target faultTarget) (func() error, error) {
		dataDirectory := target.node.DataDirectory
		copyDirectory := dataDirectory + ".copy"
		err := errors.Join(target.node.Pause(), harness.CopyDirectory(copyDirectory, dataDirectory), target.node.Resume())
		sleepRandomly(ctx, target.random, faultDurations...)
		return func() error { return errors.Join(restore(dataDirectory, copyDirectory), os.RemoveAll(copyDirectory)) }, err
	}}
}

func replaceDirectory(dataDirectory, copyDirectory string) error {
	return errors.Join(os.RemoveAll(dataDirectory), os.Rename(copyDirectory, dataDirectory))
}
