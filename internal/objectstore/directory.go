package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	path  string
	calls callLimiter

	mutex sync.Mutex
	// mountPoint must be mounted. It is empty before SetMountPoint or the first request.
	mountPoint string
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

// accessFile passes the path of key to access, which runs as a blocking call.
func (d *directory) accessFile(ctx context.Context, key string, access func(path string) ([]byte, error)) ([]byte, error) {
	if err := validateKey(key); err != nil {
		return nil, err
	}
	return runBlockingCall(ctx, d.calls, func() ([]byte, error) {
		if err := d.checkRoot(); err != nil {
			return nil, err
		}
		return access(filepath.Join(d.path, key))
	})
}

// checkRoot never returns fs.ErrNotExist, which would mean that an object is missing.
func (d *directory) checkRoot() error {
	d.mutex.Lock()
	mountPoint := d.mountPoint
	d.mutex.Unlock()
	root, err := os.Stat(d.path)
	if err == nil && mountPoint == "" {
		mountPoint, err = findMountPoint(d.path)
	}
	if err != nil {
		return errors.New(err.Error() + "; create or mount that directory")
	}
	if !isMounted(mountPoint) {
		return fmt.Errorf("%s is not mounted; mount its filesystem, or set archive.mount_point to / if %s is an ordinary directory", mountPoint, d.path)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.root != nil && !os.SameFile(d.root, root) {
		d.mountChangeCount++
	}
	d.root = root
	d.mountPoint = mountPoint
	return nil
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
	_, err := d.accessFile(ctx, key, func(path string) ([]byte, error) { return nil, writeAndPublish(path, data, publish) })
	return err
}

func writeAndPublish(path string, data []byte, publish func(temporaryPath, path string) error) error {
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
func (d *directory) DeleteAbandonedUploads(ctx context.Context, key string) {
	_, _ = d.accessFile(ctx, key, func(path string) ([]byte, error) {
		deleteOldUploadFiles(filepath.Dir(path))
		return nil, nil
	})
}

func deleteOldUploadFiles(parent string) {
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
	return d.accessFile(ctx, key, os.ReadFile)
}

func (d *directory) ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error {
	data, err := d.accessFile(ctx, key, func(path string) ([]byte, error) {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		data := make([]byte, len(buffer))
		_, err = file.ReadAt(data, offset)
		return data, errors.Join(err, file.Close())
	})
	copy(buffer, data)
	return err
}

func (d *directory) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) { d.listBelow(ctx, "", prefix, after, yield) }
}

// formatKeyElement ends the name of a directory with a slash, which gives it the position of its keys in byte order.
func formatKeyElement(entry fs.DirEntry) string {
	if entry.IsDir() {
		return entry.Name() + "/"
	}
	return entry.Name()
}

func (d *directory) listBelow(ctx context.Context, parent, prefix, after string, yield func(Object, error) bool) (continues bool) {
	entries, err := runBlockingCall(ctx, d.calls, func() ([]fs.DirEntry, error) {
		if err := d.checkRoot(); err != nil {
			return nil, err
		}
		return os.ReadDir(filepath.Join(d.path, parent))
	})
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
			if canMatch && !d.listBelow(ctx, key, prefix, after, yield) {
				return false
			}
		case strings.HasPrefix(key, prefix) && key > after:
			info, err := runBlockingCall(ctx, d.calls, entry.Info)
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

func (d *directory) Delete(ctx context.Context, keys ...string) error {
	for _, key := range keys {
		_, err := d.accessFile(ctx, key, func(path string) ([]byte, error) { return nil, os.Remove(path) })
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
