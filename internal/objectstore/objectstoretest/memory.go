// Package objectstoretest has an object store in memory, with injected faults.
package objectstoretest

import (
	"context"
	"io"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/kolvana/realmlog/internal/objectstore"
)

// Memory implements objectstore.Store. The zero value is empty.
type Memory struct {
	// Intercept, unless nil, runs each request: "create", "replace", "read", "list" or "delete".
	Intercept func(operation, key string, run func() error) error

	mutex   sync.Mutex
	objects map[string][]byte
}

func (m *Memory) runRequest(operation, key string, request func() error) error {
	run := func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.objects == nil {
			m.objects = map[string][]byte{}
		}
		return request()
	}
	if m.Intercept == nil {
		return run()
	}
	return m.Intercept(operation, key, run)
}

// Create implements objectstore.Store.
func (m *Memory) Create(_ context.Context, key string, data []byte) error {
	return m.runRequest("create", key, func() error {
		if _, exists := m.objects[key]; exists {
			return fs.ErrExist
		}
		m.objects[key] = slices.Clone(data)
		return nil
	})
}

// Replace implements objectstore.Store.
func (m *Memory) Replace(_ context.Context, key string, data []byte) error {
	return m.runRequest("replace", key, func() error {
		m.objects[key] = slices.Clone(data)
		return nil
	})
}

func (m *Memory) readShared(key string) (data []byte, err error) {
	err = m.runRequest("read", key, func() error {
		var exists bool
		if data, exists = m.objects[key]; !exists {
			return fs.ErrNotExist
		}
		return nil
	})
	return data, err
}

// Read implements objectstore.Store.
func (m *Memory) Read(_ context.Context, key string) ([]byte, error) {
	data, err := m.readShared(key)
	return slices.Clone(data), err
}

// ReadRange implements objectstore.Store.
func (m *Memory) ReadRange(_ context.Context, key string, buffer []byte, offset int64) error {
	data, err := m.readShared(key)
	if err == nil && copy(buffer, data[min(offset, int64(len(data))):]) < len(buffer) {
		return io.EOF
	}
	return err
}

// List implements objectstore.Store.
func (m *Memory) List(_ context.Context, prefix, after string) iter.Seq2[objectstore.Object, error] {
	return func(yield func(objectstore.Object, error) bool) {
		var objects []objectstore.Object
		err := m.runRequest("list", prefix, func() error {
			for _, key := range slices.Sorted(maps.Keys(m.objects)) {
				if strings.HasPrefix(key, prefix) && key > after {
					objects = append(objects, objectstore.Object{Key: key, Bytes: int64(len(m.objects[key]))})
				}
			}
			return nil
		})
		if err != nil {
			yield(objectstore.Object{}, err)
			return
		}
		for _, object := range objects {
			if !yield(object, nil) {
				return
			}
		}
	}
}

// Delete implements objectstore.Store. Each key is a request of its own, so that a fault can end it after any of them.
func (m *Memory) Delete(_ context.Context, keys ...string) error {
	for _, key := range keys {
		err := m.runRequest("delete", key, func() error {
			delete(m.objects, key)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
