//go:build linux

package vfs

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A step of reclaimStepBytes follows each reclaimStepInterval: at most 125 MiB/s.
	reclaimStepBytes    = 512 << 10
	reclaimStepInterval = 4 * time.Millisecond
	// maxPendingFiles bounds the open descriptors. Further files are freed at once.
	maxPendingFiles = 64
	// lastCloseTimeout bounds the wait for the other descriptors of a file to be closed.
	lastCloseTimeout = 100 * time.Millisecond
)

// reclaimer frees the blocks of removed files in small steps, one file at a time.
//
// A filesystem that is mounted with the option discard sends the freed range to
// the disk, and every WAL sync waits for that request: about 10 ms for 64 MiB.
// So reclaimer keeps a descriptor of the unlinked file and truncates it from the
// end. If the process exits first, the kernel frees the rest.
type reclaimer struct {
	pendingCount atomic.Int64
	// truncateMutex is held for all steps of one file.
	truncateMutex sync.Mutex
}

// removePath is os.RemoveAll, but frees a large regular file in the background.
func (r *reclaimer) removePath(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Mode().IsRegular() && info.Size() > reclaimStepBytes {
		if file, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			defer r.reclaimFile(file)
		}
	}
	return os.RemoveAll(path)
}

// reclaimFile takes ownership of file.
func (r *reclaimer) reclaimFile(file *os.File) {
	closeFile := func() {
		_ = file.Close()
		r.pendingCount.Add(-1)
	}
	if r.pendingCount.Add(1) > maxPendingFiles {
		closeFile()
		return
	}
	go func() {
		defer closeFile()
		if size, isLast := waitForLastReference(file); isLast {
			r.truncateInSteps(file, size)
		}
	}()
}

func (r *reclaimer) truncateInSteps(file *os.File, size int64) {
	r.truncateMutex.Lock()
	defer r.truncateMutex.Unlock()
	for err := error(nil); size > 0 && err == nil; err = file.Truncate(size) {
		time.Sleep(reclaimStepInterval)
		size = (size - 1) / reclaimStepBytes * reclaimStepBytes
	}
}

// waitForLastReference reports whether file has no link and no other descriptor
// in any process, so that no reader can observe a truncation.
func waitForLastReference(file *os.File) (size int64, isLast bool) {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return 0, false
	}
	for start := time.Now(); ; time.Sleep(reclaimStepInterval) {
		// Linux grants a write lease only on the sole open descriptor of a file.
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		if err == nil {
			_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
		}
		if !errors.Is(err, unix.EAGAIN) || time.Since(start) > lastCloseTimeout {
			return status.Size, err == nil
		}
	}
}
