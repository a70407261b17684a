package history

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	prefixCount = 3
	// reservationParts is the number of aligned parts of a reservation. Aligned
	// writes fill it without gaps, and make races for the same range likely.
	reservationParts = 4
	// operationsPerName is how many operations pass before a new idempotency key and
	// a new object name come into use.
	operationsPerName = 16
)

// worker chooses the operations of one Workload.Run call.
type worker struct {
	*Workload
	client *Client
	random *rand.Rand
}

func (w *worker) issueOperation(ctx context.Context) Operation {
	switch percent := w.random.IntN(100); {
	case percent < 28:
		return w.issueAppend(ctx, w.client, w.random.IntN(2) == 0)
	case percent < 36:
		return w.issueKeyedAppend(ctx)
	case percent < 43:
		name := w.pickObjectName()
		seed := w.salt + w.random.Uint64N(4)
		seed += uint64(checksum.Compute([]byte(name)))
		return w.client.PutObject(ctx, name, seed, w.computeLength(seed))
	case percent < 46:
		return w.client.GetObject(ctx, w.pickObjectName())
	case percent < 48:
		return w.client.StatObject(ctx, w.pickObjectName())
	case percent < 49:
		return w.client.ListObjects(ctx, w.formatDirectory("objects")+"/")
	case percent < 50 && w.random.IntN(2) == 0:
		return w.client.Cat(ctx, w.pickPrefix())
	}
	return w.issueFileOperation(ctx)
}

// issueFileOperation works on an existing file, sometimes with a direct request.
func (w *worker) issueFileOperation(ctx context.Context) Operation {
	percent := w.random.IntN(100)
	descriptors := &w.blobs
	switch {
	case percent < 26:
		descriptors = &w.reservations
	case percent < 32:
		descriptors = &w.unconfirmed
	}
	target, exists := w.pickDescriptor(descriptors)
	if !exists {
		return w.issueReserve(ctx, w.client)
	}
	c := w.client
	if w.random.IntN(4) == 0 {
		c = w.pickDirectClient(ctx, target.Name)
	}
	switch {
	case percent < 18:
		return w.issueWrite(ctx, c, target)
	case percent < 70:
		return w.issueRead(ctx, c, target)
	case percent < 72:
		return c.Write(ctx, target.Name, target.Offset, w.random.Uint64(), target.Length)
	case percent < 78:
		return c.FileSize(ctx, target.Name)
	case percent < 84:
		return c.ListChunks(ctx, target.Name)
	case percent < 88:
		return c.ListFiles(ctx, w.formatDirectory("files"))
	case percent < 93:
		return w.issueReserve(ctx, c)
	}
	return w.issueAppend(ctx, c, false)
}

// computeLength returns a payload length that is roughly log-uniform.
func (w *worker) computeLength(seed uint64) uint64 {
	const minimumBits = 6
	hash := mixBits(seed)
	if hash%32 == 0 {
		return 1 + hash>>8%(cellBytes/2)
	}
	bitCount := minimumBits + hash>>8%uint64(max(bits.Len64(w.config.MaxBlobBytes)-minimumBits, 1))
	return min(2*cellBytes+hash>>16%(1<<bitCount), w.config.MaxBlobBytes)
}

func (w *worker) pickPrefix() string {
	// The minimum of two draws makes the first prefix the busiest.
	return fmt.Sprintf("%s/%d", w.formatDirectory("files"), min(w.random.IntN(prefixCount), w.random.IntN(prefixCount)))
}

// pickNameIndex returns the index of a key or an object name, mostly a recent one.
func (w *worker) pickNameIndex() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.pickRecentIndex(w.operationCount%generationOperationCount/operationsPerName + 2)
}

func (w *worker) pickRecentIndex(count int) int {
	if w.random.IntN(4) == 0 {
		return w.random.IntN(count)
	}
	return count - 1 - min(int(2*w.random.ExpFloat64()), count-1)
}

func (w *worker) pickObjectName() string {
	return fmt.Sprintf("%s/%d", w.formatDirectory("objects"), w.pickNameIndex())
}

func (w *worker) pickDescriptor(descriptors *[]Descriptor) (descriptor Descriptor, exists bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(*descriptors) == 0 {
		return Descriptor{}, false
	}
	return (*descriptors)[w.pickRecentIndex(len(*descriptors))], true
}

// pickDirectClient addresses any server of file's chain in an epoch near the
// latest known one, which may itself be stale.
func (w *worker) pickDirectClient(ctx context.Context, file string) *Client {
	name, _ := protocol.ParseFileName(file) // A malformed receipt is the checker's to report.
	clusterMap, err := w.client.client.ClusterMap(ctx)
	if err != nil || int(name.Chain) >= len(clusterMap.Chains) {
		return w.client
	}
	servers := clusterMap.Chains[name.Chain].Servers
	w.mutex.Lock()
	defer w.mutex.Unlock()
	epoch := int64(w.latestEpochs[name.Chain]) + []int64{0, 0, 0, 0, 0, -1, -2, 1}[w.random.IntN(8)]
	return w.client.Direct(servers[w.random.IntN(len(servers))].Address, name.Chain, uint64(max(epoch, 1)))
}

func (w *worker) issueAppend(ctx context.Context, c *Client, isPinned bool) Operation {
	seed := w.random.Uint64()
	return c.Append(ctx, w.pickPrefix(), seed, w.computeLength(seed), isPinned, "")
}

// issueKeyedAppend repeats keys, and rarely misuses one with other bytes.
func (w *worker) issueKeyedAppend(ctx context.Context) Operation {
	prefix := w.formatDirectory("files") + "/keyed"
	key := fmt.Sprintf("key-%d", w.pickNameIndex())
	seed := w.salt + uint64(checksum.Compute([]byte(prefix+key)))
	if w.random.IntN(16) == 0 {
		seed = w.random.Uint64()
	}
	return w.client.Append(ctx, prefix, seed, w.computeLength(seed), false, key)
}

func (w *worker) issueReserve(ctx context.Context, c *Client) Operation {
	return c.Reserve(ctx, w.pickPrefix(), reservationParts*w.computeLength(w.random.Uint64()))
}

// issueWrite writes one part of a reservation, or a range that straddles two
// parts or the reservation's end.
func (w *worker) issueWrite(ctx context.Context, c *Client, reservation Descriptor) Operation {
	length := reservation.Length / reservationParts
	offset := reservation.Offset + length*w.random.Uint64N(reservationParts)
	if w.random.IntN(5) == 0 {
		offset += w.random.Uint64N(length)
	}
	return c.Write(ctx, reservation.Name, offset, w.random.Uint64(), length)
}

// issueRead reads target, a part of it, a range across its neighbors, or the bytes after it.
func (w *worker) issueRead(ctx context.Context, c *Client, target Descriptor) Operation {
	start, end := target.Offset, target.Offset+target.Length
	switch w.random.IntN(6) {
	case 0:
		start += w.random.Uint64N(target.Length)
		end -= w.random.Uint64N(end - start)
	case 1:
		start -= min(start, w.computeLength(w.random.Uint64()))
	case 2:
		start, end = end-w.random.Uint64N(2), end+1+w.random.Uint64N(4*cellBytes)
	}
	return c.Read(ctx, target.Name, start, min(end-start, record.MaxBlobBytes))
}
