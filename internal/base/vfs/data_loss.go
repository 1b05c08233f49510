package vfs

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
)

// IsDataLoss reports whether err, from opening or reading a file, means that its content
// is missing or unreadable. Other errors, such as a lack of descriptors, need no repair.
func IsDataLoss(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF) || errors.Is(err, syscall.EIO)
}
