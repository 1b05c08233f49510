package supervisor

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// scratchNameFormat has the tag prefix of the Supervisor's jobs, and a random number.
	scratchNameFormat = "realmlog-runs-%d-%x"
	scratchLockName   = "lock"
)

// Scratch is the directory for the files of one Supervisor's jobs. The caller holds a lock in it, so
// a directory without one was left by a caller that died together with its supervisor process.
type Scratch struct {
	Path      string
	tagPrefix uint64
	lockFile  atomic.Pointer[os.File]
}

// NewScratch selects an unused name in parent.
func NewScratch(parent string) *Scratch {
	tagPrefix := rand.Uint64N(math.MaxInt32) + 1
	return &Scratch{Path: filepath.Join(parent, fmt.Sprintf(scratchNameFormat, tagPrefix, rand.Uint64())), tagPrefix: tagPrefix}
}

// Lock creates the directory if necessary, and protects it from RemoveAbandoned until Unlock. It may be called repeatedly.
func (s *Scratch) Lock() error {
	if err := os.MkdirAll(s.Path, 0o700); err != nil {
		return err
	}
	// O_TRUNC updates the time by which a cleaner of temporary files selects.
	file, err := OpenLocked(filepath.Join(s.Path, scratchLockName), os.O_CREATE|os.O_TRUNC, 0o600, unix.LOCK_SH)
	if err == nil {
		_ = s.lockFile.Swap(file).Close() // The previous file is nil at the first call.
	}
	return err
}

// Unlock ends the protection of Lock.
func (s *Scratch) Unlock() { _ = s.lockFile.Swap(nil).Close() }

// OpenLocked opens path for reading and writing, with further flags, and applies the flock operation.
func OpenLocked(path string, flags int, mode os.FileMode, operation int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|flags, mode)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		return nil, errors.Join(fmt.Errorf("flock %s: %w", path, err), file.Close())
	}
	return file, nil
}

// RemoveAbandoned deletes this user's unlocked Scratch directories in parent, and kills what is left of their jobs.
func RemoveAbandoned(parent string) {
	entries, _ := os.ReadDir(parent) // Lock reports an unusable parent.
	for _, entry := range entries {
		var tagPrefix, suffix uint64
		// The prefix 0 would match every process without a tag.
		if _, err := fmt.Sscanf(entry.Name(), scratchNameFormat, &tagPrefix, &suffix); err != nil || tagPrefix == 0 {
			continue
		}
		if info, err := entry.Info(); err == nil && info.IsDir() && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
			(&Scratch{Path: filepath.Join(parent, entry.Name()), tagPrefix: tagPrefix}).removeUnlessLocked()
		}
	}
}

func (s *Scratch) removeUnlessLocked() {
	lock, err := OpenLocked(filepath.Join(s.Path, scratchLockName), 0, 0, unix.LOCK_EX|unix.LOCK_NB)
	if err != nil {
		return
	}
	defer lock.Close()
	killTaggedProcesses(s.tagPrefix)
	if err := RemoveTree(s.Path); err != nil {
		slog.Warn("could not delete the run directories of an earlier worker process", "error", err)
	}
}
