package worker

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/orchestrator/model"
)

// Beyond maxCachedOutputBytes or maxCachedOutputCount, an outputCache deletes its least recently used files.
const (
	maxCachedOutputBytes = 128 << 20
	maxCachedOutputCount = 1024
)

// outputCache keeps the outputs that runs have read from the deleted prefix of the realm's log, in files that are named by
// their hash. Each use verifies the file, so several processes can share directory.
type outputCache struct {
	directory string
	// firstLocalPosition is the last reported end of the deleted prefix, plus 1. While it is 0, directory is not accessed.
	firstLocalPosition atomic.Uint64
}

// copiedOutput is an output whose first event is at position, and which the file at path contains.
type copiedOutput struct {
	path     string
	output   api.Output
	position api.Position
}

func (c *outputCache) setFirstLocalPosition(status api.Status) {
	for _, log := range status.Storage.Logs {
		if log.Name == status.Realm && log.FirstLocalPosition > 1 {
			c.firstLocalPosition.Store(uint64(log.FirstLocalPosition))
		}
	}
}

func (c *outputCache) resolvePath(output api.Output) string {
	return filepath.Join(c.directory, filepath.Base(output.SHA256))
}

// readOutput returns the content of output if the cache has it intact, and records the use.
func (c *outputCache) readOutput(output api.Output) (data []byte, found bool) {
	if c.firstLocalPosition.Load() == 0 {
		return nil, false
	}
	path, digest := c.resolvePath(output), model.NewOutputDigest()
	data, _ = os.ReadFile(path) // A missing file fails the verification, unless output is empty.
	_, _ = digest.Write(data)
	if digest.Describe().SHA256 != output.SHA256 {
		return nil, false
	}
	_ = os.Chtimes(path, time.Time{}, time.Now()) // A failure only evicts the file early.
	return data, true
}

// storeOutputs adds the outputs that start before firstLocalPosition, as far as the limits allow. An error fails no run.
func (c *outputCache) storeOutputs(outputs []copiedOutput, watchdog *fileWatchdog) {
	var err error
	byteCount, fileCount := int64(0), 0
	for _, copied := range outputs {
		if copied.position >= api.Position(c.firstLocalPosition.Load()) {
			continue
		}
		byteCount, fileCount = byteCount+copied.output.SizeBytes, fileCount+1
		if err != nil || byteCount > maxCachedOutputBytes || fileCount > maxCachedOutputCount || watchdog.isAbandoned.Load() {
			break
		}
		watchdog.recordProgress()
		err = c.writeFile(copied)
	}
	if fileCount > 0 {
		err = errors.Join(err, c.evictFiles())
	}
	if err != nil {
		slog.Warn("could not cache an output that retention has deleted", "error", err)
	}
}

// writeFile publishes the file by a rename, so that it never truncates one that another run is reading.
func (c *outputCache) writeFile(copied copiedOutput) error {
	data, err := os.ReadFile(copied.path)
	if err = errors.Join(err, os.MkdirAll(c.directory, 0o700)); err != nil {
		return err
	}
	temporaryPath := filepath.Join(c.directory, partialFilePrefix+model.GenerateNonce())
	defer os.Remove(temporaryPath)
	if err := os.WriteFile(temporaryPath, data, 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, c.resolvePath(copied.output))
}

func (c *outputCache) evictFiles() error {
	entries, err := os.ReadDir(c.directory)
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(first, second fs.FileInfo) int { return second.ModTime().Compare(first.ModTime()) })
	byteCount := int64(0)
	for index, file := range files {
		if byteCount += file.Size(); byteCount > maxCachedOutputBytes || index >= maxCachedOutputCount {
			_ = os.Remove(filepath.Join(c.directory, file.Name())) // Another process may have deleted it.
		}
	}
	return err
}
