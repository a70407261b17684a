package client_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

func TestAnotherClientComposesParts(t *testing.T) {
	uploader, name := connectTest(t)
	composer := connect()
	defer composer.Close()
	layout := manifest.Layout{InlineBytes: 10, BlobBytes: 100, RootPointers: 2, IndexPointers: 3}
	uploader.SetObjectLayout(layout)
	composer.SetObjectLayout(layout)

	var expected []byte
	var parts []client.Part
	for _, sizeBytes := range []int{1, 0, 2500, 100, 0} {
		content := clustertest.GenerateContent(sizeBytes)
		expected = append(expected, content...)
		stored, err := uploader.PutPart(t.Context(), name, bytes.NewReader(content))
		requireSuccess(t, err)
		encoded, err := stored.MarshalBinary()
		requireSuccess(t, err)
		var decoded client.Part
		requireSuccess(t, decoded.UnmarshalBinary(encoded))
		if !decoded.Equal(stored) || decoded.Size() != int64(sizeBytes) {
			t.Fatalf("part of %d bytes = %+v, expected %+v", sizeBytes, decoded, stored)
		}
		parts = append(parts, decoded)
	}
	if _, err := composer.StatObject(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("stat before ComposeObject: %v, expected ErrNotFound", err)
	}

	var actual bytes.Buffer
	requireSuccess(t, composer.WriteParts(t.Context(), &actual, name, parts))
	sum := client.ComputeChecksum(expected)
	_, err := composer.ComposeObject(t.Context(), name, parts, sum, sha256.Sum256(expected))
	requireSuccess(t, err)
	reader, err := uploader.OpenObject(t.Context(), name)
	requireSuccess(t, err)
	requireSuccess(t, reader.WriteRange(t.Context(), &actual, 0, reader.Size))
	if !bytes.Equal(actual.Bytes(), slices.Concat(expected, expected)) {
		t.Errorf("the parts and the object have %d bytes, expected twice the %d that were stored", actual.Len(), len(expected))
	}
	if _, err := composer.ComposeObject(t.Context(), name, parts[:1], sum, sha256.Sum256(expected)); !errors.Is(err, client.ErrWritten) {
		t.Errorf("second ComposeObject: %v, expected ErrWritten", err)
	}
}

func TestRepeatedUploadKeepsFirstAttributes(t *testing.T) {
	c, name := connectTest(t)
	put := func(attributes client.Attributes) error {
		return dropValue(c.PutObject(t.Context(), name, strings.NewReader("ACGT"), client.WithAttributes(func() client.Attributes { return attributes })))
	}
	for _, invalid := range []client.Attributes{{Tag: strings.Repeat("a", 57)}, {Metadata: map[string]string{"": "a"}}} {
		if err := put(invalid); !errors.Is(err, client.ErrInvalidArgument) {
			t.Errorf("attributes %+v: %v, expected ErrInvalidArgument", invalid, err)
		}
	}
	expected := client.Attributes{Tag: strings.Repeat("a", 56), Metadata: map[string]string{"sample": "é"}}
	requireSuccess(t, put(expected))
	requireSuccess(t, put(client.Attributes{Tag: "other"}))
	reader, err := c.OpenObject(t.Context(), name)
	requireSuccess(t, err)
	if reader.Tag != expected.Tag || !maps.Equal(reader.Metadata(), expected.Metadata) {
		t.Errorf("tag=%q metadata=%v, expected %+v", reader.Tag, reader.Metadata(), expected)
	}
}

func TestOneOfEqualUploadsIsNew(t *testing.T) {
	c, prefix := connectTest(t)
	for name, sizeBytes := range map[string]int{"inline": 10, "blobs": 100_000} {
		var successCount atomic.Int32
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				_, err := c.PutObject(t.Context(), prefix+"/"+name, bytes.NewReader(make([]byte, sizeBytes)), client.RequireNew())
				if err == nil {
					successCount.Add(1)
				} else if !errors.Is(err, client.ErrWritten) {
					t.Errorf("%s: %v, expected ErrWritten", name, err)
				}
			})
		}
		group.Wait()
		if actual := successCount.Load(); actual != 1 {
			t.Errorf("%s: %d uploads succeeded, expected 1", name, actual)
		}
	}
}

func TestListingOmitsSystemDirectory(t *testing.T) {
	c, _ := connectTest(t)
	hidden := []string{client.SystemDirectory + "a", client.SystemDirectory + "\U0010FFFF/b"}
	visible := []string{".chainstore-a", ".chainstore0"}
	for _, name := range slices.Concat(hidden, visible) {
		requireSuccess(t, dropValue(c.PutObject(t.Context(), name, strings.NewReader("x"))))
	}
	for _, testCase := range []struct {
		prefix   string
		option   client.ListOption
		expected []string
	}{
		{".chain", client.PageEntries(1), visible},
		{".chainstore", client.Delimited(), visible},
		{client.SystemDirectory, client.PageEntries(1), hidden},
	} {
		var actual []string
		for object, err := range c.ListObjects(t.Context(), testCase.prefix, testCase.option) {
			requireSuccess(t, err)
			actual = append(actual, object.Name)
		}
		if !slices.Equal(actual, testCase.expected) {
			t.Errorf("prefix %q lists %q, expected %q", testCase.prefix, actual, testCase.expected)
		}
	}
}
