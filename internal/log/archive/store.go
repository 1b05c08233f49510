package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/objectstore"
)

const (
	// A request may take requestTimeout, and the time of its bytes at minBytesPerSecond.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 128 << 10
	// listingPageTimeout bounds one page of a listing, whose total duration grows with the store.
	listingPageTimeout = time.Minute
	// listingPageKeys is the count of keys that S3 returns for one request.
	listingPageKeys = 1000
	// maxDeletedKeys can be deleted within requestTimeout, also from a network filesystem.
	maxDeletedKeys = 100
)

// timedStore gives each request a timeout.
type timedStore struct{ objects objectstore.Store }

func limitRequest(ctx context.Context, byteCount int64) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, requestTimeout+time.Duration(byteCount/minBytesPerSecond)*time.Second)
}

func (s timedStore) read(ctx context.Context, key string, expectedBytes int64) ([]byte, error) {
	ctx, cancel := limitRequest(ctx, expectedBytes)
	defer cancel()
	return s.objects.Read(ctx, key)
}

func (s timedStore) readRange(ctx context.Context, key string, offset, byteCount int64) ([]byte, error) {
	ctx, cancel := limitRequest(ctx, byteCount)
	defer cancel()
	data := make([]byte, byteCount)
	return data, s.objects.ReadRange(ctx, key, data, offset)
}

// createVerified returns nil once a read of key has returned data, and fs.ErrExist if key had other data.
func (s timedStore) createVerified(ctx context.Context, key string, data []byte) error {
	requestContext, cancel := limitRequest(ctx, int64(len(data)))
	defer cancel()
	createErr := s.objects.Create(requestContext, key, data)
	if createErr != nil && !errors.Is(createErr, fs.ErrExist) {
		return createErr
	}
	stored, err := s.read(ctx, key, int64(len(data)))
	switch {
	case err != nil || bytes.Equal(stored, data):
		return err
	case createErr != nil:
		return createErr
	}
	return fmt.Errorf("%w: object %s differs from what was uploaded", bincodec.ErrCorrupt, key)
}

// checkConditionalWrites creates key until the store refuses it, because some servers accept and ignore the condition.
func (s timedStore) checkConditionalWrites(ctx context.Context, key string) error {
	// The third attempt covers a deletion by another Writer.
	for range 3 {
		requestContext, cancel := limitRequest(ctx, 0)
		err := s.objects.Create(requestContext, key, []byte(key))
		cancel()
		if errors.Is(err, fs.ErrExist) {
			return s.delete(ctx, key)
		} else if err != nil {
			return err
		}
	}
	return fmt.Errorf("the store overwrote object %s despite If-None-Match; archive.url needs a store with conditional writes", key)
}

func (s timedStore) replace(ctx context.Context, key string, data []byte) error {
	ctx, cancel := limitRequest(ctx, int64(len(data)))
	defer cancel()
	return s.objects.Replace(ctx, key, data)
}

// listPage returns up to maxCount keys, which is at most listingPageKeys.
func (s timedStore) listPage(ctx context.Context, prefix, after string, maxCount int) (keys []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listingPageTimeout)
	defer cancel()
	for object, err := range s.objects.List(ctx, prefix, after) {
		if err != nil {
			return nil, fmt.Errorf("list the objects with prefix %s: %w", prefix, err)
		}
		keys = append(keys, object.Key)
		if len(keys) == maxCount {
			break
		}
	}
	return keys, nil
}

// visitKeys passes each key with prefix that follows after to visit, until that returns an error.
func (s timedStore) visitKeys(ctx context.Context, prefix, after string, visit func(key string) error) error {
	for {
		keys, err := s.listPage(ctx, prefix, after, listingPageKeys)
		for index := 0; err == nil && index < len(keys); index++ {
			after = keys[index]
			err = visit(after)
		}
		if err != nil || len(keys) < listingPageKeys {
			return err
		}
	}
}

// hasObject reads the first byte of key.
func (s timedStore) hasObject(ctx context.Context, key string) (bool, error) {
	_, err := s.readRange(ctx, key, 0, 1)
	if isLost(err) {
		return false, nil
	}
	return err == nil, describeObjectError(key, err)
}

// findMissingKeys returns, sorted, those of keys whose objects are missing or empty. One listing covers up to listingPageKeys adjacent objects.
func (s timedStore) findMissingKeys(ctx context.Context, keys []string) (missingKeys []string, _ error) {
	for keys = slices.Compact(slices.Sorted(slices.Values(keys))); len(keys) > 0; {
		prefix, keyCount := path.Dir(keys[0])+"/", 1
		for keyCount < len(keys) && strings.HasPrefix(keys[keyCount], prefix) {
			keyCount++
		}
		storedKeys, listedEnd, err := s.listRange(ctx, prefix, keys[0], keys[keyCount-1])
		if err != nil {
			return nil, err
		}
		for ; len(keys) > 0 && keys[0] <= listedEnd; keys = keys[1:] {
			if !storedKeys[keys[0]] {
				missingKeys = append(missingKeys, keys[0])
			}
		}
	}
	return missingKeys, nil
}

// listRange returns the keys of the objects with prefix that are not empty, from first to listedEnd. That is last unless a page ends earlier.
func (s timedStore) listRange(ctx context.Context, prefix, first, last string) (storedKeys map[string]bool, listedEnd string, err error) {
	storedKeys = map[string]bool{}
	if first == last {
		// A read costs less than a listing.
		storedKeys[first], err = s.hasObject(ctx, first)
		return storedKeys, last, err
	}
	ctx, cancel := context.WithTimeout(ctx, listingPageTimeout)
	defer cancel()
	for object, err := range s.objects.List(ctx, prefix, first[:len(first)-1]) {
		if err != nil {
			return nil, "", fmt.Errorf("list the objects with prefix %s: %w", prefix, err)
		}
		storedKeys[object.Key] = object.Bytes > 0
		if object.Key >= last || object.Key >= first && len(storedKeys) >= listingPageKeys {
			return storedKeys, min(object.Key, last), nil
		}
	}
	return storedKeys, last, nil
}

func (s timedStore) delete(ctx context.Context, keys ...string) error {
	ctx, cancel := limitRequest(ctx, 0)
	defer cancel()
	return s.objects.Delete(ctx, keys...)
}

func describeObjectError(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("object %s: %w", key, err)
}

// isLost reports whether err means that an object is missing or damaged, so that a retry cannot help.
func isLost(err error) bool {
	_, isGap := errors.AsType[*GapError](err)
	return isGap || errors.Is(err, fs.ErrNotExist) || errors.Is(err, bincodec.ErrCorrupt) || errors.Is(err, io.EOF)
}

// isTableLost is isLost for a stream table. That is derived, so it is also dropped if its storage class forbids reads.
func isTableLost(err error) bool {
	return isLost(err) || errors.Is(err, objectstore.ErrColdStorage)
}
