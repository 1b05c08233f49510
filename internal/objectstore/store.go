// Package objectstore keeps immutable objects in an S3-compatible bucket or a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"path/filepath"
	"strings"
	"time"
)

// ErrColdStorage means that the storage class of an object allows no immediate read.
var ErrColdStorage = errors.New("the object is in a storage class without immediate reads; restore it, and remove the lifecycle rule")

// Store is a set of objects that are written whole. Methods are safe for concurrent use, and return once their context is done.
//
// A key is a relative path with slashes, whose elements do not start with a dot. No key is a directory of another.
// A missing object is fs.ErrNotExist. After any other error of Create or Delete, the change may take effect, also later.
type Store interface {
	// Create stores data durably unless key exists, which is fs.ErrExist. Of concurrent calls for one key,
	// at most one succeeds. A call whose first answer was lost can find its own object, so compare the content.
	Create(ctx context.Context, key string, data []byte) error
	// Replace is Create that atomically overwrites an existing object.
	Replace(ctx context.Context, key string, data []byte) error
	Read(ctx context.Context, key string) ([]byte, error)
	// ReadRange fills buffer, which is not empty, with one request. An object that is too short is io.EOF.
	ReadRange(ctx context.Context, key string, buffer []byte, offset int64) error
	// List yields, in byte order, the objects whose keys start with prefix and are greater than after. It ends at an error.
	List(ctx context.Context, prefix, after string) iter.Seq2[Object, error]
	// Delete removes 1 to 1,000 objects in any order, with one request. It also succeeds for a key that does not exist.
	Delete(ctx context.Context, keys ...string) error
}

// MountObserver is a Store whose requests can reach different filesystems.
type MountObserver interface {
	// CountMountChanges returns how often a request has found another directory at the store's path than the previous request.
	CountMountChanges() uint64
}

// UploadCleaner is a Store in which an interrupted write leaves data that List omits.
type UploadCleaner interface {
	// DeleteAbandonedUploads deletes the old data of such writes beside the object key, which need not exist. It ignores errors.
	DeleteAbandonedUploads(ctx context.Context, key string)
}

// Object is an entry of a listing.
type Object struct {
	Key   string
	Bytes int64
	// CreatedAt is from the clock of the store.
	CreatedAt time.Time
}

// Open returns the store at s3://BUCKET/PREFIX or file:///DIRECTORY. It does no I/O.
func Open(location string) (Store, error) {
	parsed, err := url.Parse(location)
	switch {
	case err != nil || parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "":
	case parsed.Scheme == "s3" && parsed.Host != "":
		return openBucket(parsed.Host, strings.Trim(parsed.Path, "/"))
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path):
		return &directory{path: filepath.Clean(parsed.Path), calls: make(callLimiter, maxBlockingCalls)}, nil
	}
	// The text is not repeated, because it may contain a password.
	return nil, fmt.Errorf("the URL must be s3://BUCKET/PREFIX or file:///DIRECTORY, without credentials or a query: %w", fs.ErrInvalid)
}

func validateKey(key string) error {
	if !fs.ValidPath(key) || strings.Contains("/"+key, "/.") {
		return fmt.Errorf("object key %.200q: %w", key, fs.ErrInvalid)
	}
	return nil
}
