package client

// This file keeps the blobs of objects out of the streams of prefixes. A new object has
// a reserved prefix for them. The first release used the object's name as the prefix, where
// only the manifest tells them from appends, and nothing does for an abandoned upload.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// refuseBlobPrefix fails for a prefix that is reserved for the blobs of objects.
func refuseBlobPrefix(prefix string) error {
	if manifest.IsBlobPrefix(prefix) {
		return protocol.Errorf(ErrInvalidArgument, "prefix %.1100q is reserved for the blobs of an object", prefix)
	}
	return nil
}

// hasBlobsUnderName reports whether the prefix r.Name holds the object's blobs.
func (r *ObjectReader) hasBlobsUnderName() bool {
	return r.manifest.Root.Height > 0 && r.manifest.SelectBlobPrefix(r.Name) == r.Name
}

// checkStreamPrefix fails if the stream of scanner's prefix would contain an object's blobs, or
// would be empty although an object has that name.
func (c *Client) checkStreamPrefix(ctx context.Context, scanner *prefixScanner) error {
	prefix := scanner.prefix
	if err := refuseBlobPrefix(prefix); err != nil {
		return err
	}
	object, err := c.OpenObject(ctx, prefix)
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case err != nil:
		return err
	case object.hasBlobsUnderName():
		return protocol.Errorf(ErrInvalidArgument, "%q is an object whose blobs are stored under its name, so the prefix has no stream; "+
			"read the object with get or OpenObject, and any appended blobs with files, chunks and read", prefix)
	}
	var ranges []fileRange
	err = c.runWithCurrentMap(ctx, func(m *cluster.Map) (err error) {
		ranges, err = scanner.listGaps(ctx, m, 0, len(m.Chains))
		return err
	})
	if err == nil && len(ranges) == 0 {
		return protocol.Errorf(ErrInvalidArgument, "%q is an object, and no blob was appended to that prefix; read it with get or OpenObject", prefix)
	}
	return err
}

// listStreamFiles emits the files of query, except those that hold only objects' blobs.
func (c *Client) listStreamFiles(ctx context.Context, query protocol.Query, emit func(File) error) error {
	groups := newPipeline(ctx, c.runtime, listConcurrency, func(files []File) error {
		for _, file := range files {
			if err := emit(file); err != nil {
				return err
			}
		}
		return nil
	})
	defer groups.close()
	// group holds consecutive files of groupPrefix, which share one lookup.
	var group []File
	var groupPrefix string
	submitGroup := func() error {
		prefix := groupPrefix
		files := group
		if len(files) == 0 {
			return nil
		}
		group = nil
		return groups.submit(func(ctx context.Context) ([]File, error) { return c.dropObjectFiles(ctx, prefix, files) })
	}
	err := c.listNames(ctx, query, func(entry *record.Entry) (err error) {
		prefix, _ := record.SplitFileName(entry.Name)
		if manifest.IsBlobPrefix(prefix) {
			return nil
		}
		if prefix != groupPrefix || len(group) == minPageEntries {
			err = submitGroup()
		}
		groupPrefix = prefix
		group = append(group, File{entry.Name, int64(entry.Length)})
		return err
	})
	if err != nil {
		return err
	}
	if err := submitGroup(); err != nil {
		return err
	}
	return groups.drain()
}

// dropObjectFiles removes the files of prefix whose every byte belongs to the object of
// that name. Any other byte may be an append's, so its file stays, as all do if the
// manifest is lost, cannot be decoded or has a false pointer.
func (c *Client) dropObjectFiles(ctx context.Context, prefix string, files []File) ([]File, error) {
	objectBytes, err := c.measureBlobsUnderName(ctx, prefix)
	isPermanent := slices.ContainsFunc([]error{ErrNotFound, ErrDataLost, ErrUnwritten, ErrChecksumMismatch, ErrInvalidArgument}, func(code error) bool { return errors.Is(err, code) })
	if isPermanent || errors.As(err, new(newerManifestError)) {
		return files, nil
	}
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(files, func(file File) bool { return objectBytes[file.Name] == uint64(file.Size) }), nil
}

// measureBlobsUnderName returns, for each file of the prefix name, the bytes that belong
// to the object name.
func (c *Client) measureBlobsUnderName(ctx context.Context, name string) (map[string]uint64, error) {
	object, err := c.OpenObject(ctx, name)
	if err != nil || !object.hasBlobsUnderName() {
		return nil, err
	}
	objectBytes := map[string]uint64{}
	loadIndex := func(index manifest.BlobPointer) ([]byte, error) {
		file := object.formatFileName(index)
		// A read of an unknown epoch is unavailable while its chain lacks a member, but a listing is not.
		if sizeBytes, err := c.findListedSize(ctx, index.File.Chain, file); err != nil || sizeBytes < index.Offset+index.Length {
			return nil, cmp.Or[error](err, protocol.Errorf(ErrUnwritten, "file %q has no index blob at offset %d", file, index.Offset))
		}
		objectBytes[file] += index.Length
		return object.loadIndex(ctx, index)
	}
	err = object.walkBlobs(rangeset.Range{End: object.manifest.Size}, loadIndex, func(blob manifest.BlobPointer, _ rangeset.Range) error {
		objectBytes[object.formatFileName(blob)] += blob.Length
		return nil
	})
	return objectBytes, err
}
