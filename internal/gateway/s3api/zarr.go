package s3api

// zarr reads a 404 as a chunk of fill values, and no S3 client sees the header that flags a waived loss. So the read of
// a chunk gets 404 only if it cannot be in such a loss. Other requests keep the flagged 404, which uploads and
// searches for optional files need (journal/s3-lost-chunks.md).

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// lossDigestLength lets the pair of lossDigestKey fit into the room that parseMetadata leaves for partSizeKey.
	lossDigestLength = 16
	// maxAncestorCount bounds the lookups of one request. NumPy has up to 64 dimensions, and "c" precedes them.
	maxAncestorCount = 65
)

var (
	// chunkPattern matches the end of a chunk's name in both formats: c/1/2, c.1.2, 1/2, 1.2, and c for a scalar.
	chunkPattern = regexp.MustCompile(`/(c|[0-9]+)(\.[0-9]+)*$`)
	// evidentChunkPattern tells a chunk from another numbered object although its metadata is lost, which an open array does not need.
	evidentChunkPattern = regexp.MustCompile(`/c([./][0-9]+)+$|\.zarr/`)
	// metadataNames include consolidated metadata, with which a reader needs none of the array's own.
	metadataNames = []string{"zarr.json", ".zarray", ".zmetadata"}
)

// computeLossDigest identifies the declared losses of m, which every waiver follows. It is empty if there are none, or m is nil.
func computeLossDigest(m *cluster.Map) string {
	if m == nil {
		return ""
	}
	var losses strings.Builder
	for _, chain := range m.Chains {
		for _, lost := range chain.LostRanges {
			fmt.Fprintln(&losses, chain.ID, lost.Epoch, lost.Range.Start, lost.Range.End)
		}
		for _, epoch := range chain.WaivedEpochs {
			fmt.Fprintln(&losses, chain.ID, epoch)
		}
	}
	if losses.Len() == 0 {
		return ""
	}
	return computeHexSHA256(losses.String())[:lossDigestLength]
}

// recordLosses adds to the metadata of a new array which losses precede it.
func (h *handler) recordLosses(name string, metadata map[string]string) {
	if !slices.Contains(metadataNames, path.Base(name)) {
		return
	}
	if digest := computeLossDigest(h.ClusterMap()); digest != "" {
		metadata[lossDigestKey] = digest
	}
}

// checkAbsentChunk follows the failure to find x.Name. It fails if the caller may take a lost chunk for fill values.
func (h *handler) checkAbsentChunk(x *exchange) error {
	// s3fs sends HEAD before it reads a whole object, and also for a directory. Other tools send it before an upload.
	isHead := x.Request.Method == http.MethodHead
	if !x.HasUnidentifiedLoss() || !chunkPattern.MatchString(x.Name) || isHead && !x.mayBeS3FS() {
		return nil
	}
	if mayBeLost, err := h.mayBeLostChunk(x.Context, x.Name); err != nil || !mayBeLost {
		return err
	}
	if isHead {
		if page, _, err := h.listPage(x.Context, keyQuery{prefix: x.Name + "/", limit: 1}); err != nil || len(page) > 0 {
			return err
		}
	}
	return protocol.Errorf(unidentifiedLoss, "key %q is absent, but objects were lost together with their names, and zarr would read a lost chunk as fill values; "+
		"store the chunk again, or read what is left through chainstore:// with allow_incomplete=True", x.key)
}

// mayBeLostChunk reports whether name belongs to an array that may be older than a declared loss.
func (h *handler) mayBeLostChunk(ctx context.Context, name string) (bool, error) {
	metadata, err := h.findArrayMetadata(ctx, name)
	if err != nil || metadata == nil {
		return evidentChunkPattern.MatchString(name), err
	}
	recordedDigest := metadata.Metadata()[lossDigestKey]
	if recordedDigest == "" {
		return true, nil
	}
	// The local server's map may lack the latest declaration.
	m, err := h.Client.ClusterMap(ctx)
	return computeLossDigest(m) != recordedDigest, err
}

// findArrayMetadata returns the object with one of metadataNames in the nearest directory above name, or nil.
func (h *handler) findArrayMetadata(ctx context.Context, name string) (*client.ObjectReader, error) {
	for count := 0; count < maxAncestorCount && strings.Contains(name, "/"); count++ {
		name = name[:strings.LastIndexByte(name, '/')]
		for _, metadataName := range metadataNames {
			// InvalidArgument means that the name is too long to exist.
			reader, err := h.Client.OpenObject(ctx, name+"/"+metadataName)
			if !errors.Is(err, protocol.NotFound) && !errors.Is(err, protocol.InvalidArgument) {
				return reader, err
			}
		}
	}
	return nil, nil
}
