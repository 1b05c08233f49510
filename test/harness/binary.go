package harness

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/fleet"
)

// buildBinaryOnce is keyed by whether the binary has the race detector.
var buildBinaryOnce = map[bool]func() (string, error){
	false: sync.OnceValues(func() (string, error) { return buildBinary(false) }),
	true:  sync.OnceValues(func() (string, error) { return buildBinary(true) }),
}

// BuildBinary returns the path of a realmlog binary built from the checkout,
// with the race detector if the test has it. Test packages share the result.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinaryOnce[IsRaceEnabled()]()
	require.NoError(t, err)
	return path
}

// BuildUninstrumentedBinary is BuildBinary without the race detector, for a test of the times that the manual states.
func BuildUninstrumentedBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinaryOnce[false]()
	require.NoError(t, err)
	return path
}

// IsRaceEnabled reports whether the test, and so every process that it starts, has the race detector.
func IsRaceEnabled() bool {
	info, found := debug.ReadBuildInfo()
	return found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func findModuleDirectory() (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/kolvana/realmlog").Output()
	if err != nil {
		return "", fmt.Errorf("locate the module: %w", err)
	}
	return strings.TrimSpace(string(output)), nil
}

func buildBinary(hasRaceDetector bool) (string, error) {
	moduleDirectory, err := findModuleDirectory()
	if err != nil {
		return "", err
	}
	checkoutHash := sha256.Sum256([]byte(moduleDirectory))
	directory, err := createSharedDirectory(fmt.Sprintf("%x-race-%t", checkoutHash[:6], hasRaceDetector))
	if err != nil {
		return "", err
	}
	lock, err := acquireAnyLock(context.Background(), directory, 1)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	// The go command leaves an up-to-date output file in place.
	path := filepath.Join(directory, "realmlog")
	build := exec.Command("go", "build", "-buildvcs=false", fmt.Sprintf("-race=%t", hasRaceDetector), "-o", path, "./cmd/realmlog")
	build.Dir = moduleDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	removeUnusedBinaries(filepath.Dir(directory))
	return path, nil
}

// removeUnusedBinaries deletes those of other checkouts that no test has built or reused for a day.
func removeUnusedBinaries(parentDirectory string) {
	entries, _ := os.ReadDir(parentDirectory)
	for _, entry := range entries {
		path := filepath.Join(parentDirectory, entry.Name(), "realmlog")
		if info, err := os.Stat(path); err == nil && time.Since(info.ModTime()) > 24*time.Hour {
			_ = os.Remove(path)
		}
	}
}

// createSharedDirectory returns a directory that all test processes of this user share.
func createSharedDirectory(name string) (string, error) {
	root, err := os.UserCacheDir()
	if err != nil {
		root = os.TempDir()
	}
	directory := filepath.Join(root, "realmlog-test", name)
	return directory, os.MkdirAll(directory, 0o700)
}

// acquireAnyLock waits for one of lockCount file locks in directory. The exit of the process releases it.
func acquireAnyLock(ctx context.Context, directory string, lockCount int) (lock io.Closer, err error) {
	err = fleet.Poll(ctx, func() (err error) {
		for index := range lockCount {
			if lock, err = new(vfs.OS).Lock(filepath.Join(directory, fmt.Sprintf("%d.lock", index))); err == nil {
				return nil
			}
		}
		return err
	})
	return lock, err
}
