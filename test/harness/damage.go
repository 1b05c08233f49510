package harness

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/fleet"
)

// FileDamage damages the file at path.
type FileDamage func(random *rand.Rand, path string) error

// FlipBits is a FileDamage that inverts up to three bits.
func FlipBits(random *rand.Rand, path string) error {
	content, usedBytes, err := readUsedContent(path)
	if err != nil || usedBytes == 0 {
		return err
	}
	for range 1 + random.IntN(3) {
		content[random.IntN(usedBytes)] ^= 1 << random.IntN(8)
	}
	return os.WriteFile(path, content, 0o600)
}

// TruncateFile is a FileDamage that removes a random part of the end.
func TruncateFile(random *rand.Rand, path string) error {
	_, usedBytes, err := readUsedContent(path)
	if err != nil || usedBytes == 0 {
		return err
	}
	return os.Truncate(path, int64(random.IntN(usedBytes)))
}

// DeleteFile is a FileDamage that removes the file.
func DeleteFile(_ *rand.Rand, path string) error { return os.Remove(path) }

// readUsedContent also returns the size of the file without preallocated zeros, where damage has no effect.
func readUsedContent(path string) (content []byte, usedBytes int, err error) {
	content, err = os.ReadFile(path)
	return content, len(bytes.TrimRight(content, "\x00")), err
}

// ListFiles returns the paths of all files below directory, relative to it and sorted.
func ListFiles(directory string) (paths []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

// WaitUntilIntact waits until node is ready and a verification, which repairs what it can, reports no problem.
func WaitUntilIntact(ctx context.Context, node *fleet.Node) error {
	maintenance, err := node.NewClient()
	if err != nil {
		return err
	}
	defer maintenance.Close()
	return node.WaitForStatus(ctx, func(status api.Status) error {
		if err := fleet.CheckReady(status); err != nil {
			return err
		}
		report, err := maintenance.Verify(ctx)
		if err == nil && len(report.Problems) > 0 {
			return fmt.Errorf("node %s is not intact: %q", node.Name, report.Problems)
		}
		return err
	})
}
