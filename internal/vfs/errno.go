package vfs

import (
	"errors"
	"fmt"
	"syscall"
)

// convertQuotaError makes EDQUOT also match syscall.ENOSPC, by which callers recognize a full disk.
func convertQuotaError(err error) error {
	if errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w (%w)", err, syscall.ENOSPC)
	}
	return err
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
