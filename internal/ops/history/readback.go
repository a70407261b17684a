package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	readBackConcurrency = 8
	// readBackBytes is the length at which a read of adjacent chunks ends.
	readBackBytes = 1 << 20
)

// ReadBack lists and reads every file and object under the workload's prefix, so
// that Check finds anything that was lost. It returns an error if any of that
// fails, and starts no further file or object after an operation was unavailable,
// since each would take a timeout. Call it after every Run has returned and the
// cluster has recovered.
func (w *Workload) ReadBack(ctx context.Context, c *Client) error {
	files := c.ListFiles(ctx, w.config.Prefix+"/files")
	if files.Error == protocol.Unavailable {
		return fmt.Errorf("the read-back failed: %w", describeFailure(files))
	}
	objects := c.ListObjects(ctx, w.config.Prefix+"/objects/")
	names := slices.Sorted(maps.Keys(w.objectNames))
	errs := make([]error, len(files.Entries)+len(names))
	var isUnavailable atomic.Bool
	isUnavailable.Store(objects.Error == protocol.Unavailable)
	platform.RunParallel(w.config.Runtime, len(errs), readBackConcurrency, func(index int) {
		if isUnavailable.Load() {
			return
		}
		if index < len(files.Entries) {
			errs[index] = readFile(ctx, c, files.Entries[index].Name)
		} else if o := c.GetObject(ctx, names[index-len(files.Entries)]); o.Error != protocol.NotFound {
			errs[index] = describeFailure(o)
		}
		if errors.Is(errs[index], protocol.Unavailable) {
			isUnavailable.Store(true)
		}
	})
	errs = slices.DeleteFunc(append(errs, describeFailure(files), describeFailure(objects)), func(err error) bool { return err == nil })
	if len(errs) > 0 {
		return fmt.Errorf("%d operations of the read-back failed: %w", len(errs), errors.Join(errs[:min(len(errs), 3)]...))
	}
	return nil
}

func readFile(ctx context.Context, c *Client, file string) error {
	listing := c.ListChunks(ctx, file)
	for chunks := listing.Entries; len(chunks) > 0; {
		start, end := chunks[0].Offset, chunks[0].Offset
		for ; len(chunks) > 0 && chunks[0].Offset == end && end-start < readBackBytes; chunks = chunks[1:] {
			end += chunks[0].Length
		}
		if err := describeFailure(c.Read(ctx, file, start, end-start)); err != nil {
			return err
		}
	}
	return describeFailure(listing)
}

func describeFailure(o Operation) error {
	if o.Error == "" {
		return nil
	}
	cause := &protocol.Error{Code: o.Error, Message: strings.TrimPrefix(o.Message, o.Error.Error()+": ")}
	return fmt.Errorf("%s of %q offset=%d length=%d: %w", o.Kind, o.Name, o.Offset, o.Length, cause)
}
