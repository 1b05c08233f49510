package jobcode

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// maxUnusedAge is how long an archive stays in the cache after its last use.
const maxUnusedAge = 7 * 24 * time.Hour

// Cache keeps archives in files that are named by their hash. It verifies a file at each use, so one that is
// damaged or incomplete is downloaded again, and several processes can share Directory.
type Cache struct {
	Directory string
	// mutex makes concurrent runs download an archive once, and bounds the memory to one Tree.
	mutex sync.Mutex
}

// Extract writes the tree that has hash into the new directory destination.
func (c *Cache) Extract(hash, destination string, download func() ([]byte, error)) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	path := filepath.Join(c.Directory, filepath.Base(hash+".zip"))
	cached, _ := os.ReadFile(path) // A missing file fails the verification.
	if tree, err := decodeVerified(cached, hash); err == nil {
		_ = os.Chtimes(path, time.Time{}, time.Now()) // A failure only expires the file early.
		return tree.Extract(destination)
	}
	archive, err := download()
	if err != nil {
		return err
	}
	tree, err := decodeVerified(archive, hash)
	if err != nil {
		return err
	}
	if err := c.storeArchive(path, archive); err != nil {
		slog.Warn("could not cache a job's code", "error", err)
	}
	return tree.Extract(destination)
}

func decodeVerified(archive []byte, expectedHash string) (*Tree, error) {
	tree, err := Decode(archive)
	if err != nil {
		return nil, err
	}
	if actualHash := tree.ComputeHash(); actualHash != expectedHash {
		return nil, fmt.Errorf("the archive has hash %s instead of %s", actualHash, expectedHash)
	}
	return tree, nil
}

// storeArchive also deletes the archives that have exceeded maxUnusedAge.
func (c *Cache) storeArchive(path string, archive []byte) error {
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	entries, err := os.ReadDir(c.Directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == ".zip" && time.Since(info.ModTime()) > maxUnusedAge {
			_ = os.Remove(filepath.Join(c.Directory, entry.Name())) // Another process may have deleted it.
		}
	}
	return os.WriteFile(path, archive, 0o600)
}
