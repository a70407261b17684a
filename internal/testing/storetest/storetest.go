// Package storetest checks an implementation of objectstore.Store.
package storetest

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/rivenmoor/chainstore/internal/mirror/objectstore"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// CheckConformance uses store, which must be empty.
func CheckConformance(t *testing.T, store objectstore.Store) {
	ctx := t.Context()
	data := make([]byte, 32<<20+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	// The sizes surround the implementations' buffers and parts.
	expected := []objectstore.Object{
		{Key: "a/1/small", SizeBytes: 5000}, {Key: "a/2/buffer", SizeBytes: 1 << 20}, {Key: "a/2/part", SizeBytes: 16 << 20}, {Key: "a/parts", SizeBytes: 32<<20 + 1},
	}
	for _, object := range append(slices.Clip(expected), objectstore.Object{Key: "ab/other", SizeBytes: 1}) {
		testutil.RequireNoError(t, store.Put(ctx, object.Key, bytes.NewReader(data[:object.SizeBytes])))
	}
	for _, sizeBytes := range []int{100, 17 << 20} {
		if err := store.Put(ctx, "a/failed", io.MultiReader(bytes.NewReader(data[:sizeBytes]), iotest.ErrReader(io.ErrUnexpectedEOF))); err == nil {
			t.Errorf("Put of a source that fails after %d bytes succeeded", sizeBytes)
		}
	}

	for _, object := range expected {
		size := object.SizeBytes
		for _, r := range [][2]int64{{0, 0}, {0, 1}, {4095, 2}, {size - 3, 0}, {size - 3, 10}, {size + 1, 10}} {
			body, err := store.Get(ctx, object.Key, r[0], r[1])
			testutil.RequireNoError(t, err)
			actual, err := io.ReadAll(body)
			content := data[min(r[0], size):size]
			if r[1] > 0 {
				content = content[:min(r[1], int64(len(content)))]
			}
			if err = errors.Join(err, body.Close()); err != nil || !bytes.Equal(actual, content) {
				t.Errorf("Get(%q, %d, %d) = %d bytes, %v; expected those %d bytes", object.Key, r[0], r[1], len(actual), err, len(content))
			}
		}
	}
	checkListing(t, store, "a/", expected)
	checkListing(t, store, "missing/", nil)
	for directory, expected := range map[string][]string{"": {"a/", "ab/"}, "a/": {"a/1/", "a/2/"}, "missing/": nil} {
		if actual, err := store.ListDirectories(ctx, directory); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("ListDirectories(%q) = %q, %v; expected %q", directory, actual, err, expected)
		}
	}

	for range 2 {
		testutil.RequireNoError(t, store.Delete(ctx, expected[0].Key))
	}
	checkListing(t, store, "a/", expected[1:])
	if _, err := store.Get(ctx, expected[0].Key, 0, 0); !errors.Is(err, protocol.NotFound) {
		t.Errorf("Get of a deleted object = %v, expected %v", err, protocol.NotFound)
	}
}

func checkListing(t *testing.T, store objectstore.Store, directory string, expected []objectstore.Object) {
	t.Helper()
	var actual []objectstore.Object
	err := store.List(t.Context(), directory, func(object objectstore.Object) { actual = append(actual, object) })
	slices.SortFunc(actual, func(a, b objectstore.Object) int { return strings.Compare(a.Key, b.Key) })
	if err != nil || !slices.Equal(actual, expected) {
		t.Errorf("List(%q) = %+v, %v; expected %+v", directory, actual, err, expected)
	}
}
