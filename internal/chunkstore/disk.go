package chunkstore

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/kolvana/realmlog/api"
	"github.com/kolvana/realmlog/internal/base/vfs"
	"github.com/kolvana/realmlog/internal/chunktree"
	"github.com/kolvana/realmlog/internal/orchestrator/partition"
)

const (
	instancesDirectoryName = "instances"
	poolDirectoryName      = "pool"
	temporaryDirectoryName = "tmp"
	instanceFileName       = "instance.json"
	fetchedFileName        = "fetched"
	// minSpareBytes is the space above the reserve that chunks leave to events.
	minSpareBytes = 256 << 20
)

// disk has a node's chunks. Each instance has a directory with a file per chunk, so its deletion needs no other knowledge.
// The pool has a further hard link to each chunk, by owning realm, through which the instances of that realm share it.
type disk struct {
	directory       string
	countSpareBytes func() uint64
	files           vfs.OS
	// deletionMutex is held exclusively while the directory of an instance is renamed.
	deletionMutex sync.RWMutex

	spaceMutex sync.Mutex
	// writtenBytes counts the writes since countSpareBytes, which is a periodic sample, first returned sampledBytes.
	sampledBytes, writtenBytes uint64
}

func (d *disk) resolveInstance(instance api.Instance, names ...string) string {
	name := chunktree.Hash([]byte(instance.Partition + "\x00" + instance.RunID))
	return filepath.Join(d.directory, instancesDirectoryName, name, filepath.Join(names...))
}

func (d *disk) resolvePooled(instance api.Instance, hash string) string {
	return filepath.Join(d.directory, poolDirectoryName, partition.Realm(instance.Partition), hash[:2], hash)
}

// readVerified deletes a file with another hash, so that the repair replaces it.
func readVerified(path, hash string) (data []byte, found bool, err error) {
	data, err = os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, false, nil
	case err == nil && chunktree.Hash(data) != hash:
		slog.Warn("deleting a damaged chunk of an output", "path", path)
		_ = os.Remove(path) // The next read tries again.
		return nil, false, nil
	}
	return data, err == nil, err
}

// loadChunk returns api.CodeNotFound only if the disk has no intact copy.
func (d *disk) loadChunk(instance api.Instance, hash string) ([]byte, error) {
	for _, path := range []string{d.resolveInstance(instance, hash), d.resolvePooled(instance, hash)} {
		if data, found, err := readVerified(path, hash); found || err != nil {
			return data, err
		}
	}
	return nil, api.Errorf(api.CodeNotFound, "no chunk %s", hash)
}

func (d *disk) hasFile(instance api.Instance, name string) bool {
	_, err := os.Stat(d.resolveInstance(instance, name))
	return err == nil
}

func (d *disk) reserveSpace(byteCount int) error {
	d.spaceMutex.Lock()
	defer d.spaceMutex.Unlock()
	if spareBytes := d.countSpareBytes(); spareBytes != d.sampledBytes {
		d.sampledBytes, d.writtenBytes = spareBytes, 0
	}
	if d.writtenBytes+uint64(byteCount)+minSpareBytes > d.sampledBytes {
		return api.Errorf(api.CodeDiskFull, "the disk has less than %d bytes above its reserve", minSpareBytes)
	}
	d.writtenBytes += uint64(byteCount)
	return nil
}

// writeFile replaces path atomically. The caller syncs its directory.
func (d *disk) writeFile(path string, data []byte) error {
	directory := filepath.Join(d.directory, temporaryDirectoryName)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(directory, "")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // removeLeftovers tries again.
	}
	return err
}

// addToInstance calls add once the directory of instance exists, and then syncs that.
func (d *disk) addToInstance(instance api.Instance, add func() error) error {
	d.deletionMutex.RLock()
	defer d.deletionMutex.RUnlock()
	if !d.hasFile(instance, instanceFileName) {
		encoded, _ := json.Marshal(instance) // Strings always encode.
		if err := d.files.MkdirAll(d.resolveInstance(instance)); err != nil {
			return err
		}
		if err := d.writeFile(d.resolveInstance(instance, instanceFileName), encoded); err != nil {
			return err
		}
	}
	if err := add(); err != nil {
		return err
	}
	return d.files.SyncDir(d.resolveInstance(instance))
}

// storeChunk returns once data is durable.
func (d *disk) storeChunk(instance api.Instance, data []byte) error {
	hash := chunktree.Hash(data)
	path, pooled := d.resolveInstance(instance, hash), d.resolvePooled(instance, hash)
	return d.addToInstance(instance, func() error {
		_ = os.Link(pooled, path) // The next read has the result.
		if _, found, _ := readVerified(path, hash); found {
			return nil
		}
		if err := d.reserveSpace(len(data)); err != nil {
			return err
		}
		if err := d.writeFile(path, data); err != nil {
			return err
		}
		// Without its entry in the pool, the chunk is only not shared.
		_, _, _ = os.MkdirAll(filepath.Dir(pooled), 0o700), os.Remove(pooled), os.Link(path, pooled)
		return nil
	})
}

func (d *disk) markFetched(instance api.Instance) error {
	return d.addToInstance(instance, func() error { return d.writeFile(d.resolveInstance(instance, fetchedFileName), nil) })
}

func listNames(directory string) (names []string) {
	entries, _ := os.ReadDir(directory) // The next round lists what an error has omitted.
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func (d *disk) listChunks(instance api.Instance) []string {
	return slices.DeleteFunc(listNames(d.resolveInstance(instance)), func(name string) bool { return !chunktree.IsHash(name) })
}

// listInstances omits a directory without a readable instanceFileName, which the next write to it restores.
func (d *disk) listInstances() (instances []api.Instance) {
	parent := filepath.Join(d.directory, instancesDirectoryName)
	for _, name := range listNames(parent) {
		var instance api.Instance
		path := filepath.Join(parent, name, instanceFileName)
		if encoded, err := os.ReadFile(path); err != nil {
			continue
		} else if json.Unmarshal(encoded, &instance) != nil || d.resolveInstance(instance, instanceFileName) != path {
			_ = os.Remove(path)
			continue
		}
		instances = append(instances, instance)
	}
	return instances
}

// deleteInstance also deletes the entries of the pool that no other instance shares. After a crash, removeLeftovers completes it.
func (d *disk) deleteInstance(instance api.Instance) error {
	hashes := d.listChunks(instance)
	deleted := filepath.Join(d.directory, temporaryDirectoryName, "deleted-"+api.NewID())
	d.deletionMutex.Lock()
	err := errors.Join(os.MkdirAll(filepath.Dir(deleted), 0o700), os.Rename(d.resolveInstance(instance), deleted))
	d.deletionMutex.Unlock()
	err = errors.Join(err, os.RemoveAll(deleted))
	for _, hash := range hashes {
		removeUnshared(d.resolvePooled(instance, hash))
	}
	return err
}

func removeUnshared(pooled string) {
	var status syscall.Stat_t
	if syscall.Stat(pooled, &status) == nil && status.Nlink == 1 {
		_ = os.Remove(pooled) // removeLeftovers tries again.
	}
}

// removeLeftovers deletes what an interrupted write or deletion has left.
func (d *disk) removeLeftovers() {
	d.deletionMutex.Lock()
	_ = os.RemoveAll(filepath.Join(d.directory, temporaryDirectoryName)) // The next start tries again.
	d.deletionMutex.Unlock()
	_ = filepath.WalkDir(filepath.Join(d.directory, poolDirectoryName), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			removeUnshared(path)
		}
		return nil
	})
}
