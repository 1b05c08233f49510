//go:build linux

package vfs

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Bulk data leaves the page cache if maxCachedBytes follow it within burstTime. Its indexer, peers
// and consumers have read it by then. Reusing its pages keeps other files cached, and in a virtual
// machine makes a write five times as cheap. See journal/background-scheduler.md.
const (
	maxCachedBytes = 512 << 20
	burstTime      = 30 * time.Second
	// deepWritebackUnits cover 4 ms at 1 GB/s. See journal/stragglers.md.
	deepWritebackUnits = 16
)

// SerializeWriteback returns a view of filesystem for bulk data. All files of all
// such views together have one unit of writeback at the disk at a time, or more after
// SetDeepWriteback, and the writer of the next unit waits.
// A sync of the WAL then queues behind those units, however many
// mirrors grow. Any filesystem other than OS is returned unchanged.
func SerializeWriteback(filesystem FS) FS {
	if system, isOS := filesystem.(*OS); isOS {
		return serialFS{system}
	}
	return filesystem
}

// SetDeepWriteback lets SerializeWriteback keep deepWritebackUnits at the disk. That is for a node whose WAL no commit waits for.
func SetDeepWriteback(filesystem FS, isDeep bool) {
	if system, isOS := filesystem.(*OS); isOS {
		system.writeback.isDeep.Store(isDeep)
	}
}

type serialFS struct{ *OS }

func (s serialFS) Create(path string) (File, error) {
	return s.openFile(path, os.O_CREATE|os.O_TRUNC, &s.writeback)
}

func (s serialFS) Open(path string) (File, error) { return s.openFile(path, 0, &s.writeback) }

// serialWriteback keeps the failures of its writebacks. Linux reports one to the
// call that waits for it, and then no longer to an fsync on a new descriptor.
type serialWriteback struct {
	isDeep atomic.Bool
	// diskMutex guards units and cachedBytes, and is held while waiting for a writeback.
	diskMutex sync.Mutex
	// units are the most recent ones, of cachedBytes in all. Only the last few may still be at the disk.
	units       []writebackUnit
	cachedBytes int64

	mutex sync.Mutex
	// activeDone is closed once the outcome of the writeback of activePath is in failures.
	activePath string
	activeDone chan struct{}
	failures   sync.Map
}

type writebackUnit struct {
	path       string
	start, end int64
	writtenAt  time.Time
}

// useDescriptor calls use unless the file of u cannot be opened, as after its removal.
func (u writebackUnit) useDescriptor(use func(descriptor int)) {
	if descriptor, err := unix.Open(u.path, unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
		use(descriptor)
		_ = unix.Close(descriptor)
	}
}

// startUnit calls startWriteback once the disk has room for another unit.
func (w *serialWriteback) startUnit(unit writebackUnit, startWriteback func() error) error {
	depth := 1
	if w.isDeep.Load() {
		depth = deepWritebackUnits
	}
	w.diskMutex.Lock()
	if len(w.units) >= depth {
		previous := w.units[len(w.units)-depth]
		previous.useDescriptor(func(descriptor int) {
			w.recordOutcome(previous.path, func() error {
				return unix.SyncFileRange(descriptor, previous.start, previous.end-previous.start, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
			})
		})
	}
	err := startWriteback()
	evicted := w.addUnit(unit)
	w.diskMutex.Unlock()
	for _, old := range evicted {
		// The range starts at 0, because the kernel keeps a large page that lies partly outside of it.
		old.useDescriptor(func(descriptor int) { _ = unix.Fadvise(descriptor, 0, old.end, unix.FADV_DONTNEED) })
	}
	return err
}

// addUnit returns the units that should leave the page cache. It requires diskMutex.
func (w *serialWriteback) addUnit(unit writebackUnit) (evicted []writebackUnit) {
	w.units = append(w.units, unit)
	w.cachedBytes += unit.end - unit.start
	for w.cachedBytes > maxCachedBytes {
		oldest := w.units[0]
		w.units = w.units[1:]
		w.cachedBytes -= oldest.end - oldest.start
		if unit.writtenAt.Sub(oldest.writtenAt) < burstTime {
			evicted = append(evicted, oldest)
		}
	}
	return evicted
}

// recordOutcome calls writeBack, which waits for a writeback of path. It requires diskMutex.
func (w *serialWriteback) recordOutcome(path string, writeBack func() error) {
	done := make(chan struct{})
	defer close(done)
	w.mutex.Lock()
	w.activePath, w.activeDone = path, done
	w.mutex.Unlock()
	// A sandbox may refuse the call. The next fsync then writes the data.
	if err := retryInterrupted(writeBack); err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EPERM) {
		w.failures.Store(path, &fs.PathError{Op: "writeback", Path: path, Err: convertError(err)})
	}
}

// findFailure must follow each fsync of path. It returns the error of any earlier writeback.
func (w *serialWriteback) findFailure(path string) error {
	w.mutex.Lock()
	activePath, done := w.activePath, w.activeDone
	w.mutex.Unlock()
	if activePath == path {
		<-done
	}
	if failure, found := w.failures.Load(path); found {
		return failure.(error)
	}
	return nil
}
