package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/rivenmoor/chainstore/client"
)

const (
	verifyClientCount = 4
	verifyConcurrency = 32
	verifyRunBytes    = 1 << 20
)

// blob is the location and identity of an acknowledged append.
type blob struct {
	file           string
	offset, length int64
	id             uint64
}

// blobRun is a non-empty sequence of adjacent blobs in one file, which one read covers.
type blobRun []blob

func (r blobRun) length() int64 {
	last := r[len(r)-1]
	return last.offset + last.length - r[0].offset
}

// groupBlobRuns sorts blobs and joins adjacent ones into runs of up to
// maxBytes. A larger blob is a run of its own.
func groupBlobRuns(blobs []blob, maxBytes int64) []blobRun {
	slices.SortFunc(blobs, func(a, b blob) int {
		return cmp.Or(strings.Compare(a.file, b.file), cmp.Compare(a.offset, b.offset))
	})
	var runs []blobRun
	for start, end := 0, 1; start < len(blobs); end++ {
		if end < len(blobs) {
			previous, next := blobs[end-1], blobs[end]
			if next.file == previous.file && next.offset == previous.offset+previous.length && blobRun(blobs[start:end+1]).length() <= maxBytes {
				continue
			}
		}
		runs = append(runs, blobs[start:end])
		start = end
	}
	return runs
}

// collectBlobs returns the blobs that the connections kept. No operation may be running.
func (l *Load) collectBlobs() []blob {
	parts := make([][]blob, len(l.connections))
	for index, c := range l.connections {
		parts[index] = c.blobs
	}
	return slices.Concat(parts...)
}

// checkBlobRun reads target and counts each blob with other bytes as a mismatch.
// An unwritten range is a mismatch too; any other failed read is an error.
func (l *Load) checkBlobRun(ctx context.Context, reader *client.Client, target blobRun) error {
	first := target[0]
	data, err := reader.Read(ctx, first.file, first.offset, target.length())
	if err != nil && !errors.Is(err, client.ErrUnwritten) {
		return fmt.Errorf("read file=%q offset=%d length=%d: %w", first.file, first.offset, target.length(), err)
	}
	for _, expected := range target {
		start := expected.offset - first.offset
		if int64(len(data)) != target.length() || !l.payloads.matches(expected.id, data[start:start+expected.length]) {
			l.mismatches.Add(1)
			l.reportFailure(fmt.Errorf("acknowledged append at file=%q offset=%d length=%d: %w",
				expected.file, expected.offset, expected.length, cmp.Or(err, errors.New("the read returned other bytes"))))
		}
	}
	return nil
}

// verifyBlobs reads the kept blobs back through new clients, and returns the
// numbers of compared blobs and failed reads. After a failed read it starts no
// more, since each could take the whole timeout.
func (l *Load) verifyBlobs(ctx context.Context) (verified, failedReads uint64, err error) {
	readers, err := openClients(l.config.NewClient, verifyClientCount)
	defer closeClients(readers)
	if err != nil {
		return 0, 0, err
	}
	var verifiedCount, failedCount atomic.Uint64
	var group errgroup.Group
	group.SetLimit(verifyConcurrency)
	for index, target := range groupBlobRuns(l.collectBlobs(), verifyRunBytes) {
		if failedCount.Load() > 0 {
			break
		}
		group.Go(func() error {
			if err := l.checkBlobRun(ctx, readers[index%len(readers)], target); err != nil {
				failedCount.Add(1)
				l.reportFailure(err)
			} else {
				verifiedCount.Add(uint64(len(target)))
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return verifiedCount.Load(), failedCount.Load(), ctx.Err()
}
