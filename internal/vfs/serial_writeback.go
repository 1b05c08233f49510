package vfs

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// SerializeWriteback returns a view of filesystem for bulk data. All files of all
// such views together have one unit of writeback at the disk at a time, and their
// writers wait for it. A sync of the WAL then queues behind one unit, however many
// mirrors grow. Any filesystem other than OS is returned unchanged.
func SerializeWriteback(filesystem FS) FS {
	if system, isOS := filesystem.(*OS); isOS {
		return serialFS{system}
	}
	return filesystem
}

type serialFS struct{ *OS }

func (s serialFS) Create(path string) (File, error) {
	return s.openFile(path, os.O_CREATE|os.O_TRUNC, &s.writeback)
}

func (s serialFS) Open(path string) (File, error) { return s.openFile(path, 0, &s.writeback) }

// serialWriteback keeps the failures of its writebacks. Linux reports one to the
// call that waits for it, and then no longer to an fsync on a new descriptor.
type serialWriteback struct {
	// diskMutex is held during a writeback.
	diskMutex sync.Mutex

	mutex sync.Mutex
	// activeDone is closed once the outcome of the writeback of activePath is in failures.
	activePath string
	activeDone chan struct{}
	failures   sync.Map
}

// runExclusively calls writeBack, which waits for a writeback of path.
func (w *serialWriteback) runExclusively(path string, writeBack func() error) {
	w.diskMutex.Lock()
	defer w.diskMutex.Unlock()
	done := make(chan struct{})
	defer close(done)
	w.mutex.Lock()
	w.activePath, w.activeDone = path, done
	w.mutex.Unlock()
	// A sandbox may refuse the call. The next fsync then writes the data.
	if err := retryInterrupted(writeBack); err != nil && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, syscall.EPERM) {
		w.failures.Store(path, &fs.PathError{Op: "writeback", Path: path, Err: convertQuotaError(err)})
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
