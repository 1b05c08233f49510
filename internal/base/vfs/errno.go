package vfs

import (
	"errors"
	"fmt"
	"syscall"
)

// convertError makes EDQUOT also match syscall.ENOSPC, by which callers recognize a full
// disk, and corrupt metadata syscall.EIO, by which they recognize unreadable data.
func convertError(err error) error {
	switch {
	case errors.Is(err, syscall.EDQUOT):
		return fmt.Errorf("%w (%w)", err, syscall.ENOSPC)
	case isCorruptMetadata(err):
		return fmt.Errorf("%w (%w)", err, syscall.EIO)
	}
	return err
}

// isCorruptMetadata matches what ext4, XFS, Btrfs and F2FS return for an inconsistent structure or a wrong checksum.
func isCorruptMetadata(err error) bool {
	// The Go client imports this package, also on systems that have no syscall.EUCLEAN.
	const linuxEUCLEAN = syscall.Errno(117)
	return errors.Is(err, linuxEUCLEAN) || errors.Is(err, syscall.EBADMSG)
}

// retryInterrupted repeats systemCall while it fails with EINTR, as package os does. The Go
// runtime sends signals to its own threads, and FUSE and CIFS can return EINTR despite SA_RESTART.
func retryInterrupted(systemCall func() error) error {
	for {
		if err := systemCall(); !errors.Is(err, syscall.EINTR) {
			return err
		}
	}
}
