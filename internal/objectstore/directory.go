package objectstore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kolvana/realmlog/internal/base/vfs"
)

// fsckDirectory is in the root of an ext4 filesystem, and only root can read it.
const fsckDirectory = "lost+found/"

const (
	uploadFilePrefix = ".upload-"
	// abandonedUploadAge exceeds the duration of any write. Deleting the file of a running one would only make that fail.
	abandonedUploadAge = time.Hour
)

// directory is a store in a filesystem with hard links.
type directory struct {
	// path is absolute, and must exist.
	path string

	mutex sync.Mutex
	// root is what the last request found at path.
	root             fs.FileInfo
	mountChangeCount uint64
}

// CreateDirectory creates the directory that location names. It ignores any other location.
func CreateDirectory(location string) error {
	store, _ := Open(location)
	if opened, isDirectory := store.(*directory); isDirectory {
		return new(vfs.OS).MkdirAll(opened.path)
	}
	return nil
}

func (d *directory) resolveKey(ctx context.Context, key string) (string, error) {
	return filepath.Join(d.path, key), cmp.Or(validateKey(key), d.checkRoot(ctx))
}

// checkRoot never returns fs.ErrNotExist, which would mean that an object is missing.
func (d *directory) checkRoot(ctx context.Context) error {
	root, err := os.Stat(d.path)
	if err != nil {
		return errors.New(err.Error() + "; create or mount that directory")
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.root != nil && !os.SameFile(d.root, root) {
		d.mountChangeCount++
	}
	d.root = root
	return ctx.Err()
}

// CountMountChanges implements MountObserver.
func (d *directory) CountMountChanges() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.mountChangeCount
}

// Create uses a link, which unlike a rename fails if the path exists.
func (d *directory) Create(ctx context.Context, key string, data []byte) error {
	return d.writeFile(ctx, key, data, os.Link)
}

func (d *directory) Replace(ctx context.Context, key string, data []byte) error {
	return d.writeFile(ctx, key, data, os.Rename)
}

func (d *directory) writeFile(ctx context.Context, key string, data []byte, publish func(temporaryPath, path string) error) error {
	path, err := d.resolveKey(ctx, key)
	if err != nil {
		return err
	}
	system, parent := new(vfs.OS), filepath.Dir(path)
	if err := system.MkdirAll(parent); err != nil {
		return err
	}
	file, err := os.CreateTemp(parent, uploadFilePrefix)
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	// The caller may also rely on an object that exists, so that is synced too.
	publishErr := publish(file.Name(), path)
	return cmp.Or(system.SyncDir(parent), publishErr)
}

// DeleteAbandonedUploads implements UploadCleaner.
func (d *directory) DeleteAbandonedUploads(key string) {
	if validateKey(key) != nil {
		return
	}
	parent := filepath.Dir(filepath.Join(d.path, key))
	entries, _ := os.ReadDir(parent)
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), uploadFilePrefix) {
			continue
		}
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > abandonedUploadAge {
			_ = os.Remove(filepath.Join(parent, entry.Name()))
		}
	}
}

func (d *directory) Read(ctx context.Context, key string) ([]byte, error) {
	path, err := d.resolveKey(ctx, key)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func (d *directory) ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	path, err := d.resolveKey(ctx, key)
	if err != nil {
		return err
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(buffer, offset)
	return errors.Join(err, file.Close())
}

func (d *directory) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		if err := d.checkRoot(ctx); err != nil {
			yield(Object{}, err)
			return
		}
		d.listBelow("", prefix, after, yield)
	}
}

// formatKeyElement ends the name of a directory with a slash, which gives it the position of its keys in byte order.
func formatKeyElement(entry fs.DirEntry) string {
	if entry.IsDir() {
		return entry.Name() + "/"
	}
	return entry.Name()
}

func (d *directory) listBelow(parent, prefix, after string, yield func(Object, error) bool) (continues bool) {
	entries, err := os.ReadDir(filepath.Join(d.path, parent))
	if err != nil {
		yield(Object{}, err)
		return false
	}
	slices.SortFunc(entries, func(a, b fs.DirEntry) int { return strings.Compare(formatKeyElement(a), formatKeyElement(b)) })
	for _, entry := range entries {
		key := parent + formatKeyElement(entry)
		switch {
		case strings.HasPrefix(entry.Name(), "."), key == fsckDirectory:
		case entry.IsDir():
			canMatch := (strings.HasPrefix(key, prefix) || strings.HasPrefix(prefix, key)) && (key > after || strings.HasPrefix(after, key))
			if canMatch && !d.listBelow(key, prefix, after, yield) {
				return false
			}
		case strings.HasPrefix(key, prefix) && key > after:
			info, err := entry.Info()
			if errors.Is(err, fs.ErrNotExist) {
				continue
			}
			if err != nil {
				yield(Object{}, err)
				return false
			}
			if !yield(Object{Key: key, Bytes: info.Size(), CreatedAt: info.ModTime()}, nil) {
				return false
			}
		}
	}
	return true
}

func (d *directory) Delete(ctx context.Context, key string) error {
	path, err := d.resolveKey(ctx, key)
	if err != nil {
		return err
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
