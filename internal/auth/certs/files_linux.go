package certs

import (
	"io"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

func writeFileAtomic(path string, data []byte) error {
	return vfs.WriteFileAtomic(new(vfs.OS), path, data)
}

func lockFile(path string) (io.Closer, error) { return new(vfs.OS).Lock(path) }
