package client

import (
	"cmp"
	"context"
	"slices"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// MaxRangesBytes bounds the total length of one ReadRanges call.
	MaxRangesBytes = 1 << 30
	// rangeGroupBytes bounds one request, so that several of a call share the work.
	rangeGroupBytes = 1 << 20
)

// Range is Length bytes at Offset.
type Range struct{ Offset, Length int64 }

// rangeRead is a range of a file with the memory that it fills.
type rangeRead struct {
	fileRange
	destination []byte
}

// ReadRanges returns the bytes of each range of file, with one request for up to 256 ranges. They may overlap or be
// empty, and have any order. It fails as a whole, with the error of one range.
func (c *Client) ReadRanges(ctx context.Context, file string, ranges []Range) ([][]byte, error) {
	results, err := allocateRanges(ranges)
	if err != nil {
		return nil, err
	}
	var reads []rangeRead
	for index, r := range ranges {
		if r.Length == 0 {
			continue
		}
		parsed, err := parseFileRange(file, r.Offset, r.Length)
		if err != nil {
			return nil, err
		}
		reads = append(reads, rangeRead{parsed, results[index]})
	}
	if err := c.fillRanges(ctx, reads); err != nil {
		return nil, err
	}
	return results, nil
}

// ReadRanges is Client.ReadRanges for ranges within the object. Each block is verified, but not the object's SHA-256.
func (r *ObjectReader) ReadRanges(ctx context.Context, ranges []Range) ([][]byte, error) {
	results, err := allocateRanges(ranges)
	if err != nil {
		return nil, err
	}
	// In this order each index blob is loaded once.
	order := make([]int, len(ranges))
	for index, part := range ranges {
		if err := r.validateRange(part.Offset, part.Length); err != nil {
			return nil, err
		}
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return cmp.Compare(ranges[a].Offset, ranges[b].Offset) })
	var reads []rangeRead
	loadIndex := func(pointer manifest.BlobPointer) ([]byte, error) { return r.loadIndex(ctx, pointer) }
	for _, index := range order {
		destination, start := results[index], uint64(ranges[index].Offset)
		if r.manifest.Root.Height == 0 {
			copy(destination, r.manifest.Inline[start:])
			continue
		}
		err := r.walkBlobs(rangeset.Range{Start: start, End: start + uint64(len(destination))}, loadIndex, func(blob manifest.BlobPointer, part rangeset.Range) error {
			reads = append(reads, rangeRead{fileRange{r.formatFileName(blob), blob.File.Chain, blob.Offset + part.Start, part.Length()}, destination[:part.Length()]})
			destination = destination[part.Length():]
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if err := r.client.fillRanges(ctx, reads); err != nil {
		return nil, err
	}
	return results, nil
}

func allocateRanges(ranges []Range) ([][]byte, error) {
	var totalBytes int64
	for _, r := range ranges {
		if r.Offset < 0 || r.Length < 0 {
			return nil, protocol.Errorf(ErrInvalidArgument, "range with offset=%d length=%d is negative", r.Offset, r.Length)
		}
		if r.Length > MaxRangesBytes-totalBytes {
			return nil, protocol.Errorf(ErrTooLarge, "the %d ranges have more than the limit of %d bytes", len(ranges), MaxRangesBytes)
		}
		totalBytes += r.Length
	}
	memory, results := make([]byte, totalBytes), make([][]byte, len(ranges))
	for index, r := range ranges {
		results[index], memory = memory[:r.Length:r.Length], memory[r.Length:]
	}
	return results, nil
}

func (c *Client) fillRanges(ctx context.Context, reads []rangeRead) error {
	if err := access.AuthorizeCaller(ctx, access.Read); err != nil {
		return err
	}
	groups := groupRanges(reads)
	return runParallel(ctx, c.runtime, len(groups), maxReadDepth, func(ctx context.Context, index int) error { return c.fillGroup(ctx, groups[index]) })
}

// fillGroup reads the ranges of one file with one request.
func (c *Client) fillGroup(ctx context.Context, group []rangeRead) error {
	request := group[0].newRequest(protocol.ReadData)
	if len(group) > 1 {
		request.ReadRequest = protocol.ReadRequest{Mode: protocol.ReadRanges, Name: group[0].file}
		for _, read := range group {
			request.Ranges = append(request.Ranges, rangeset.Range{Start: read.offset, End: read.offset + read.length})
			request.Length += read.length
		}
	}
	if _, err := c.startOperation(ctx).callChain(group[0].chain, request); err != nil {
		return err
	}
	defer request.data.Release()
	data := request.data.Bytes
	for _, read := range group {
		data = data[copy(read.destination, data):]
	}
	return nil
}

// groupRanges sorts and splits reads into groups that each fit one request.
func groupRanges(reads []rangeRead) (groups [][]rangeRead) {
	slices.SortFunc(reads, func(a, b rangeRead) int { return cmp.Or(cmp.Compare(a.file, b.file), cmp.Compare(a.offset, b.offset)) })
	var groupBytes uint64
	for _, read := range reads {
		for start := uint64(0); start < read.length; start += rangeGroupBytes {
			piece := read.slice(start, rangeGroupBytes)
			last := len(groups) - 1
			if last < 0 || groups[last][0].file != read.file || len(groups[last]) == protocol.MaxReadRanges || groupBytes+piece.length > rangeGroupBytes {
				groups, groupBytes = append(groups, nil), 0
				last++
			}
			groups[last] = append(groups[last], rangeRead{piece, read.destination[start : start+piece.length]})
			groupBytes += piece.length
		}
	}
	return groups
}
