//go:build !linux

package certs

import (
	"errors"
	"io"
	"os"
)

// writeFileAtomic serves the Go client on systems for which package vfs has no implementation.
func writeFileAtomic(path string, data []byte) error {
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, data, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// lockFile is needed only by the commands that revoke certificates, which run on Linux.
func lockFile(string) (io.Closer, error) { return nil, errors.ErrUnsupported }
