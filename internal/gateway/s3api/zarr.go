package s3api

// zarr reads a 404 as a chunk of fill values, and no S3 client sees the header that flags a waived loss. So the read of
// a chunk gets 404 only if it cannot be in such a loss. Other requests keep the flagged 404, which uploads and
// searches for optional files need (journal/s3-lost-chunks.md).

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// lossDigestLength lets the pair of lossDigestKey fit into the room that parseMetadata leaves for partSizeKey.
	lossDigestLength = 16
	// maxAncestorCount bounds the lookups of one request. NumPy has up to 64 dimensions, and "c" precedes them.
	maxAncestorCount = 65
	// maxNodeBytes bounds the read of a zarr.json. A larger one counts as consolidated metadata.
	maxNodeBytes = 1 << 20
)

var (
	// chunkPattern matches the end of a chunk's name in both formats: c/1/2, c.1.2, 1/2, 1.2, and c for a scalar.
	chunkPattern = regexp.MustCompile(`/(c|[0-9]+)(\.[0-9]+)*$`)
	// evidentChunkPattern matches the chunks whose names no group or array has. A plain number, as in OME-Zarr, may be either.
	evidentChunkPattern = regexp.MustCompile(`/c([./][0-9]+)+$|/[0-9]+(\.[0-9]+)+$`)
	nonFiniteReplacer   = strings.NewReplacer("NaN", "0", "Infinity", "0")
)

// nodeType says what the zarr metadata in one directory describes.
type nodeType int

const (
	// nodeWithoutArrays is a directory without metadata, or a group that says nothing about its members.
	nodeWithoutArrays nodeType = iota
	nodeArray
	// nodeConsolidated is a group with which a reader needs none of an array's own metadata.
	nodeConsolidated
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

// findPrecedingLosses returns the digest of the declared losses if name is the metadata of a node that has no chunk yet, and otherwise "".
// A chunk that precedes its metadata may have survived a loss, after which a writer has created the metadata again.
func (h *handler) findPrecedingLosses(ctx context.Context, name string) (string, error) {
	directory, base := path.Split(name)
	if base != "zarr.json" && base != ".zarray" {
		return "", nil
	}
	digest := computeLossDigest(h.ClusterMap())
	if digest == "" {
		return "", nil
	}
	// Format 2 stores .zattrs beside .zarray.
	page, _, err := h.listPage(ctx, keyQuery{prefix: directory, after: directory, delimiter: "/", limit: 2})
	if err != nil || slices.ContainsFunc(page, func(found entry) bool { return found.Name != directory+".zattrs" }) {
		return "", err
	}
	return digest, nil
}

// checkAbsentChunk follows the failure to find x.Name. It fails if the caller may take a lost chunk for fill values.
func (h *handler) checkAbsentChunk(x *exchange) error {
	// s3fs sends HEAD before it reads a whole object, and also for a directory. Other tools send it before an upload.
	isHead := x.Request.Method == http.MethodHead
	if !x.HasUnidentifiedLoss() || !chunkPattern.MatchString(x.Name) || isHead && !x.mayBeS3FS() {
		return nil
	}
	node, recordedDigest, err := h.findArrayMetadata(x.Context, x.Name)
	if err != nil {
		return err
	}
	if node == nodeArray && recordedDigest != "" {
		// The local server's map may lack the latest declaration.
		if m, err := h.Client.ClusterMap(x.Context); err != nil || computeLossDigest(m) == recordedDigest {
			return err
		}
	}
	if isHead {
		if node == nodeWithoutArrays && mayCreateNode(x.Principal, x.Name) {
			return nil
		}
		if page, _, err := h.listPage(x.Context, keyQuery{prefix: x.Name + "/", limit: 1}); err != nil || len(page) > 0 {
			return err
		}
	}
	return protocol.Errorf(unidentifiedLoss, "key %q is absent, but objects were lost together with their names, and zarr would read a lost chunk as fill values; "+
		"store the chunk again, or read what is left through chainstore:// with allow_incomplete=True", x.key)
}

// mayCreateNode reports whether a HEAD of name may be the one that zarr sends before it creates a node with mode "w".
func mayCreateNode(principal access.Principal, name string) bool {
	return !evidentChunkPattern.MatchString(name) && principal.Authorize(access.Write, nil) == nil
}

// findArrayMetadata returns the type and the recorded digest of the nearest metadata above name that describes an array.
func (h *handler) findArrayMetadata(ctx context.Context, name string) (node nodeType, recordedDigest string, err error) {
	for count := 0; count < maxAncestorCount && strings.Contains(name, "/"); count++ {
		name = name[:strings.LastIndexByte(name, '/')]
		for _, base := range []string{"zarr.json", ".zarray", ".zmetadata"} {
			reader, err := h.Client.OpenObject(ctx, name+"/"+base)
			// InvalidArgument means that the name is too long to exist.
			if errors.Is(err, protocol.NotFound) || errors.Is(err, protocol.InvalidArgument) {
				continue
			}
			if err != nil {
				return nodeWithoutArrays, "", err
			}
			if node, err := readNodeType(ctx, base, reader); err != nil || node != nodeWithoutArrays {
				return node, reader.Metadata()[lossDigestKey], err
			}
		}
	}
	return nodeWithoutArrays, "", nil
}

// readNodeType classifies the metadata object whose name ends in base. nodeConsolidated, which exempts no chunk, also stands for malformed metadata.
func readNodeType(ctx context.Context, base string, reader *client.ObjectReader) (nodeType, error) {
	if base == ".zarray" {
		return nodeArray, nil
	}
	if base == ".zmetadata" || reader.Size > maxNodeBytes {
		return nodeConsolidated, nil
	}
	var content bytes.Buffer
	if err := reader.WriteRange(ctx, &content, 0, reader.Size); err != nil {
		return nodeConsolidated, err
	}
	return parseNodeType(content.Bytes()), nil
}

// parseNodeType classifies the content of a zarr.json.
func parseNodeType(content []byte) nodeType {
	var document struct {
		NodeType             string    `json:"node_type"`
		ConsolidatedMetadata *struct{} `json:"consolidated_metadata"`
	}
	// Python writes NaN and Infinity in attributes, which JSON lacks.
	err := json.Unmarshal([]byte(nonFiniteReplacer.Replace(string(content))), &document)
	switch {
	case err == nil && document.NodeType == "array":
		return nodeArray
	case err == nil && document.NodeType == "group" && document.ConsolidatedMetadata == nil:
		return nodeWithoutArrays
	}
	return nodeConsolidated
}
