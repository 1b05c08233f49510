package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"time"

	"github.com/kolvana/realmlog/internal/base/bincodec"
	"github.com/kolvana/realmlog/internal/objectstore"
)

const (
	// A request may take requestTimeout, and the time of its bytes at minBytesPerSecond.
	requestTimeout    = 10 * time.Second
	minBytesPerSecond = 128 << 10
	listingTimeout    = time.Minute
	unlimitedKeys     = math.MaxInt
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

func (s timedStore) listKeys(ctx context.Context, prefix, after string, maxCount int) (keys []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listingTimeout)
	defer cancel()
	for object, err := range s.objects.List(ctx, prefix, after) {
		if err != nil {
			return nil, err
		}
		keys = append(keys, object.Key)
		if len(keys) == maxCount {
			break
		}
	}
	return keys, nil
}

func (s timedStore) delete(ctx context.Context, key string) error {
	ctx, cancel := limitRequest(ctx, 0)
	defer cancel()
	return s.objects.Delete(ctx, key)
}

func describeObjectError(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("object %s: %w", key, err)
}

// isLost reports whether err means that an object is missing or damaged, so that a retry cannot help.
func isLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, bincodec.ErrCorrupt) || errors.Is(err, io.EOF)
}
