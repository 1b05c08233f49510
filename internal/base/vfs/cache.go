package vfs

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropCache implements FS.
func (o *OS) DropCache(path string) {
	// The read that follows reports any problem with the file.
	if file, err := os.Open(path); err == nil {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
		_ = file.Close()
	}
}

// DropCache implements FS. A Memory has no cache.
func (m *Memory) DropCache(string) {}
