package vfs

import (
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
)

// Operation names a call that a Hook observes.
type Operation string

// Operations that a Hook observes.
const (
	OperationCreate   Operation = "create"
	OperationRead     Operation = "read"
	OperationWrite    Operation = "write"
	OperationTruncate Operation = "truncate"
	OperationSync     Operation = "sync"
	OperationSyncDir  Operation = "syncdir"
	OperationRename   Operation = "rename"
	OperationRemove   Operation = "remove"

	OperationSetModified Operation = "setmodified"
	OperationSyncTimes   Operation = "synctimes"
)

// Hook runs before an operation with no lock held, so it may block or call
// Crash. If it returns an error, the operation fails and has no effect, except
// that EIO or ENOSPC from a file's sync drops the pending writeback.
type Hook func(operation Operation, path string) error

// Memory is a filesystem in memory that tracks which data is durable. It is
// deterministic and starts no goroutine.
type Memory struct {
	hook atomic.Pointer[Hook]

	mutex     sync.Mutex
	root      *inode
	lastInode uint64
	// capacity is the limit on the sum of file sizes; 0 is no limit.
	capacity int64
	locked   map[string]bool
}

// NewMemory returns an empty filesystem.
func NewMemory() *Memory { return &Memory{root: newDirectory(), locked: map[string]bool{}} }

// SetHook replaces the hook; nil removes it.
func (m *Memory) SetHook(hook Hook) { m.hook.Store(&hook) }

// SetCapacity limits the sum of file sizes to byteCount; 0 removes the limit.
func (m *Memory) SetCapacity(byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacity = byteCount
}

// MarkUnreadable makes every later read and write of the byte at offset in path
// fail with EIO, until the file is replaced or emptied by Create.
func (m *Memory) MarkUnreadable(path string, offset int64) error {
	return m.runOnInode("", path, path, func(node *inode) error {
		node.badOffsets = append(slices.Clip(node.badOffsets), offset)
		return nil
	})
}

// UsedBytes returns the sum of file sizes.
func (m *Memory) UsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.root.countBytes()
}

// Crash returns the filesystem as it could be after a power loss now: random
// decides for each unsynced sector, file size and directory change whether it
// survives. If random is nil, none does. The receiver is unchanged, and the
// result has no hook and no locks.
func (m *Memory) Crash(random *rand.Rand) *Memory {
	return m.derive(func(*Memory) *inode { return m.root.crash(random) })
}

// Clone returns the filesystem as a restarted process finds it: unsynced data
// is visible and still unsynced, and stamps are the same. Kept for later, it
// models the rollback of a block device.
func (m *Memory) Clone() *Memory {
	return m.derive(func(*Memory) *inode { return m.root.clone(map[*inode]*inode{}, 0) })
}

// Copy is Clone with new stamps, as after copying the files.
func (m *Memory) Copy() *Memory {
	return m.derive(func(result *Memory) *inode {
		const inodeOffset = 1 << 32
		result.lastInode += inodeOffset
		return m.root.clone(map[*inode]*inode{}, inodeOffset)
	})
}

func (m *Memory) derive(buildRoot func(*Memory) *inode) *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	result := &Memory{lastInode: m.lastInode, capacity: m.capacity, locked: map[string]bool{}}
	result.root = buildRoot(result)
	return result
}

// runOperation calls the hook, unless operation is empty, and then body with the mutex held.
func (m *Memory) runOperation(operation Operation, path string, body func() error) error {
	var err error
	if hook := m.hook.Load(); operation != "" && hook != nil && *hook != nil {
		err = (*hook)(operation, path)
	}
	if err == nil {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		err = body()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

func splitPath(path string) []string {
	return slices.DeleteFunc(strings.Split(filepath.Clean(path), "/"), func(name string) bool { return name == "" || name == "." })
}

func (m *Memory) findInode(path string) *inode {
	current := m.root
	for _, name := range splitPath(path) {
		if current = current.entries[name]; current == nil {
			return nil
		}
	}
	return current
}

// runOnInode is runOperation for an operation on path that needs the inode at inodePath.
func (m *Memory) runOnInode(operation Operation, path, inodePath string, body func(*inode) error) error {
	return m.runOperation(operation, path, func() error {
		node := m.findInode(inodePath)
		if node == nil {
			return fs.ErrNotExist
		}
		return body(node)
	})
}

// Create implements FS.
func (m *Memory) Create(path string) (file File, err error) {
	err = m.runOnInode(OperationCreate, path, filepath.Dir(path), func(directory *inode) error {
		name := filepath.Base(path)
		if directory.entries[name] == nil {
			m.lastInode++
			directory.changeEntries(entryChange{name: &inode{number: m.lastInode}})
		}
		directory.entries[name].resize(0)
		directory.entries[name].badOffsets = nil
		file = &memoryFile{fs: m, path: path, inode: directory.entries[name]}
		return nil
	})
	return file, err
}

// Open implements FS.
func (m *Memory) Open(path string) (file File, err error) {
	err = m.runOnInode("", path, path, func(node *inode) error {
		if node.entries != nil {
			return syscall.EISDIR
		}
		file = &memoryFile{fs: m, path: path, inode: node}
		return nil
	})
	return file, err
}

// Remove implements FS.
func (m *Memory) Remove(path string) error {
	return m.runOperation(OperationRemove, path, func() error {
		if m.findInode(path) != nil {
			m.findInode(filepath.Dir(path)).changeEntries(entryChange{filepath.Base(path): nil})
		}
		return nil
	})
}

// Rename implements FS.
func (m *Memory) Rename(oldPath, newPath string) error {
	return m.runOnInode(OperationRename, newPath, oldPath, func(node *inode) error {
		source, target := m.findInode(filepath.Dir(oldPath)), m.findInode(filepath.Dir(newPath))
		if target == nil {
			return fs.ErrNotExist
		}
		if replaced := target.entries[filepath.Base(newPath)]; replaced != nil && replaced != node && len(replaced.entries) > 0 {
			return syscall.ENOTEMPTY
		}
		change := entryChange{filepath.Base(oldPath): nil}
		if source != target {
			source.changeEntries(change)
			change = entryChange{}
		}
		change[filepath.Base(newPath)] = node
		target.changeEntries(change)
		node.times.ChangedAfterWrite, node.durableTimes.ChangedAfterWrite = true, true
		return nil
	})
}

// DropCache implements FS. A Memory has no cache.
func (m *Memory) DropCache(string) {}

// MkdirAll implements FS.
func (m *Memory) MkdirAll(path string) error {
	return m.runOperation("", path, func() error {
		current := m.root
		for _, name := range splitPath(path) {
			if current.entries[name] == nil {
				created := newDirectory()
				m.lastInode++
				created.number = m.lastInode
				current.changeEntries(entryChange{name: created})
				current.syncEntries()
			}
			if current = current.entries[name]; current.entries == nil {
				return syscall.ENOTDIR
			}
		}
		return nil
	})
}

// List implements FS.
func (m *Memory) List(directory string) (names []string, err error) {
	err = m.runOnInode("", directory, directory, func(node *inode) error {
		if node.entries == nil {
			return syscall.ENOTDIR
		}
		names = slices.Sorted(maps.Keys(node.entries))
		return nil
	})
	return names, err
}

// SyncDir implements FS.
func (m *Memory) SyncDir(directory string) error {
	return m.runOnInode(OperationSyncDir, directory, directory, func(node *inode) error {
		node.syncEntries()
		return nil
	})
}

// Stamp implements FS.
func (m *Memory) Stamp(path string) (stamp Stamp, err error) {
	err = m.runOnInode("", path, path, func(node *inode) error {
		stamp.Inode = node.number
		return nil
	})
	return stamp, err
}

// FreeBytes implements FS.
func (m *Memory) FreeBytes(string) (uint64, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return uint64(m.countFreeBytes()), nil
}

func (m *Memory) countFreeBytes() int64 {
	if m.capacity == 0 {
		return 1 << 40
	}
	return max(0, m.capacity-m.root.countBytes())
}

// Lock implements FS.
func (m *Memory) Lock(path string) (lock io.Closer, err error) {
	err = m.runOperation("", path, func() error {
		if m.locked[path] {
			return syscall.EWOULDBLOCK
		}
		m.locked[path], lock = true, memoryLock{fs: m, path: path}
		return nil
	})
	return lock, err
}

type memoryLock struct {
	fs   *Memory
	path string
}

func (l memoryLock) Close() error {
	l.fs.mutex.Lock()
	defer l.fs.mutex.Unlock()
	delete(l.fs.locked, l.path)
	return nil
}
