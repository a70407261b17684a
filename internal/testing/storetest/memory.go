package storetest

import (
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// MemoryStore is an objectstore.Store for the simulation's scheduler, so it is not safe for concurrent use. Its calls do not block.
type MemoryStore struct {
	Objects map[string][]byte
	// Intercept, unless nil, precedes each call and may fail it. operation is "put", "get", "list" or "delete".
	Intercept func(operation, key string) error
}

// NewMemoryStore returns an empty store.
func NewMemoryStore() *MemoryStore { return &MemoryStore{Objects: map[string][]byte{}} }

func (m *MemoryStore) String() string { return "memory" }

func (m *MemoryStore) intercept(operation, key string) error {
	if m.Intercept == nil {
		return nil
	}
	return m.Intercept(operation, key)
}

// ListKeys returns the sorted keys that contain fragment.
func (m *MemoryStore) ListKeys(fragment string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.Objects)), func(key string) bool { return !strings.Contains(key, fragment) })
}

// Put implements objectstore.Store.
func (m *MemoryStore) Put(_ context.Context, key string, content io.Reader) error {
	data, err := io.ReadAll(content)
	if err == nil {
		err = m.intercept("put", key)
	}
	if err == nil {
		m.Objects[key] = data
	}
	return err
}

// Get implements objectstore.Store.
func (m *MemoryStore) Get(_ context.Context, key string, offset, lengthBytes int64) (io.ReadCloser, error) {
	if err := m.intercept("get", key); err != nil {
		return nil, err
	}
	data, exists := m.Objects[key]
	if !exists {
		return nil, protocol.Errorf(protocol.NotFound, "the store has no object %s", key)
	}
	if data = data[min(offset, int64(len(data))):]; lengthBytes > 0 {
		data = data[:min(lengthBytes, int64(len(data)))]
	}
	return io.NopCloser(bytes.NewReader(data)), nil
}

// List implements objectstore.Store.
func (m *MemoryStore) List(_ context.Context, directory string, visit func(objectstore.Object)) error {
	if err := m.intercept("list", directory); err != nil {
		return err
	}
	for _, key := range m.ListKeys(directory) {
		if strings.HasPrefix(key, directory) {
			visit(objectstore.Object{Key: key, SizeBytes: int64(len(m.Objects[key]))})
		}
	}
	return nil
}

// ListDirectories implements objectstore.Store.
func (m *MemoryStore) ListDirectories(ctx context.Context, directory string) ([]string, error) {
	return ListDirectories(ctx, m, directory)
}

// ListDirectories derives the method of that name from store.List, which must visit the keys in order.
func ListDirectories(ctx context.Context, store objectstore.Store, directory string) (directories []string, err error) {
	err = store.List(ctx, directory, func(object objectstore.Object) {
		if name, _, isBelow := strings.Cut(object.Key[len(directory):], "/"); isBelow {
			directories = append(directories, directory+name+"/")
		}
	})
	return slices.Compact(directories), err
}

// Delete implements objectstore.Store.
func (m *MemoryStore) Delete(_ context.Context, key string) error {
	err := m.intercept("delete", key)
	if err == nil {
		delete(m.Objects, key)
	}
	return err
}
