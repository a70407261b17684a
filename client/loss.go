package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
	"github.com/rivenmoor/chainstore/internal/wire/transport"
)

// LostRange is a range of a file that no server can read.
type LostRange struct {
	File   string `json:"file"`
	Offset int64  `json:"offset"`
	Length int64  `json:"length"`
}

// Losses names what one chain cannot read.
type Losses struct {
	// Files is sorted by file and offset.
	Files []LostRange `json:"files"`
	// Objects are the sorted names of the objects that have a lost manifest or use a range of Files.
	Objects []string `json:"objects"`
	// UnidentifiedBytes of the logs are lost together with every index of them, so the
	// names of their records are unknown.
	UnidentifiedBytes uint64 `json:"unidentified_bytes"`
}

// ListLosses names the data of a chain that is missing or damaged on every server. It
// covers the damage that reads, scrubbing and Verify have found, and needs an answer
// from every server of the chain.
func (c *Client) ListLosses(ctx context.Context, chain int) (*Losses, error) {
	m, err := c.ClusterMap(ctx)
	if err != nil {
		return nil, err
	}
	if chain < 0 || chain >= len(m.Chains) {
		return nil, protocol.Errorf(ErrInvalidArgument, "chain is %d, expected 0 to %d", chain, len(m.Chains)-1)
	}
	files := map[string]rangeset.Set{}
	losses := &Losses{Files: []LostRange{}, Objects: []string{}}
	var unidentified map[uint64]rangeset.Set
	for index, server := range m.Chains[chain].UsableServers() {
		records, unknown, err := c.fetchLosses(ctx, server.Address)
		if err != nil {
			failure := classifyError(err)
			return nil, protocol.Errorf(failure.Code, "list the losses of server %s: %s", server.Name, failure.Message)
		}
		for _, record := range records {
			if record.IsManifest {
				losses.Objects = append(losses.Objects, record.Name)
			} else {
				files[record.Name] = files[record.Name].Union(record.Ranges)
			}
		}
		if index == 0 {
			unidentified = unknown
		}
		for epoch, ranges := range unidentified {
			unidentified[epoch] = ranges.Intersect(unknown[epoch])
		}
	}
	for _, ranges := range unidentified {
		losses.UnidentifiedBytes += ranges.Length()
	}
	prefixes := map[string]bool{}
	for _, file := range slices.Sorted(maps.Keys(files)) {
		prefix, _ := record.SplitFileName(file)
		prefixes[prefix] = true
		for _, lost := range files[file] {
			losses.Files = append(losses.Files, LostRange{file, int64(lost.Start), int64(lost.Length())})
		}
	}
	for _, prefix := range slices.Sorted(maps.Keys(prefixes)) {
		losses.Objects = append(losses.Objects, c.listAffectedObjects(ctx, prefix, files)...)
	}
	slices.Sort(losses.Objects)
	losses.Objects = slices.Compact(losses.Objects)
	return losses, ctx.Err()
}

// lossStepTimeout is added to Config.Timeout, since a server works for a second on each step, and then finishes its batch.
const lossStepTimeout = 10 * time.Second

// fetchLosses returns one server's lost records, and by epoch the log ranges that it cannot identify.
func (c *Client) fetchLosses(ctx context.Context, address string) (records []protocol.LostRecord, unidentified map[uint64]rangeset.Set, err error) {
	unidentified = map[uint64]rangeset.Set{}
	for step := (protocol.LossResponse{}); !step.IsDone; {
		o := c.startOperation(ctx)
		o.extendDeadline(o.deadline, lossStepTimeout)
		body, err := o.callServer(address, protocol.TypeLosses, transport.EncodeJSON(protocol.LossRequest{Cursor: step.Next}), nil, o.deadline)
		if err != nil {
			return nil, nil, err
		}
		step = protocol.LossResponse{}
		if err := decodeJSON(body, &step); err != nil {
			return nil, nil, err
		}
		records = append(records, step.Records...)
		for _, log := range step.Unidentified {
			unidentified[log.Epoch] = unidentified[log.Epoch].Union(log.Ranges)
		}
	}
	return records, unidentified, nil
}

// listAffectedObjects returns the objects whose blobs have prefix and overlap lost.
func (c *Client) listAffectedObjects(ctx context.Context, prefix string, lost map[string]rangeset.Set) []string {
	name, namePrefix := manifest.ParseBlobPrefix(prefix)
	candidates := []string{name}
	if namePrefix != "" {
		for object, err := range c.ListObjects(ctx, namePrefix) {
			if err == nil {
				candidates = append(candidates, object.Name)
			}
		}
	}
	return slices.DeleteFunc(candidates, func(name string) bool {
		err := c.checkPointers(ctx, name, lost)
		// An object that cannot be examined counts as affected, if the prefix shows that it is one.
		return err == nil || errors.Is(err, ErrNotFound) || !manifest.IsBlobPrefix(prefix) && !errors.Is(err, errUsesLostRange)
	})
}

var errUsesLostRange = errors.New("the object uses a lost range")

// checkPointers returns errUsesLostRange if a blob of the object called name overlaps lost.
func (c *Client) checkPointers(ctx context.Context, name string, lost map[string]rangeset.Set) error {
	reader, err := c.OpenObject(ctx, name)
	if err != nil {
		return err
	}
	checkPointer := func(pointer manifest.BlobPointer, _ rangeset.Range) error {
		blob := rangeset.Range{Start: pointer.Offset, End: pointer.Offset + pointer.Length}
		if slices.ContainsFunc(lost[reader.formatFileName(pointer)], blob.Overlaps) {
			return errUsesLostRange
		}
		return nil
	}
	loadIndex := func(pointer manifest.BlobPointer) ([]byte, error) {
		if err := checkPointer(pointer, rangeset.Range{}); err != nil {
			return nil, err
		}
		return reader.loadIndex(ctx, pointer)
	}
	return reader.walkBlobs(rangeset.Range{End: reader.manifest.Size}, loadIndex, checkPointer)
}
