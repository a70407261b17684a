package batcher

import (
	"bytes"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// idleWaiter belongs to a write that is never canceled.
type idleWaiter struct{}

func (idleWaiter) IsCanceled() bool              { return false }
func (idleWaiter) ReleasePayload()               {}
func (idleWaiter) Complete(*record.Entry, error) {}

// idleLog commits nothing, and keeps the buffer of every batch.
type idleLog struct{}

func (idleLog) AppendBatch(*batch.Batch, *buffer.Buffer, time.Time) {}
func (idleLog) IsSealed() bool                                      { return false }
func (idleLog) Watermark() uint64                                   { return 0 }
func (idleLog) GroupSize() GroupSize                                { return GroupSize{} }

// newIdleBatcher runs no task, so its batches stay in the window.
func newIdleBatcher() *Batcher {
	projection := cluster.NewProjection(cluster.Configuration{Epoch: 1, Members: []cluster.Member{{Name: "head"}}})
	return New(Config{Projection: projection, Runtime: platform.System{}, Log: idleLog{}, FileBytes: 1 << 30})
}

// logPayload builds the batches of one append, and returns the last.
func (b *builder) logPayload(payload []byte) *batch.Batch {
	item := batch.Item{Record: record.Record{Kind: record.KindAppend, Name: "prefix", Length: uint64(len(payload))}, Payload: payload}
	item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(payload)
	b.buildBatch([]*Write{{Item: item, Waiter: idleWaiter{}}}, &b.smallWrites)
	return b.window[len(b.window)-1].Batch
}

func TestNoPayloadBlockIsABatchOfItsPosition(t *testing.T) {
	const payloadBytes = 8 * batch.Alignment
	payloadStart := int(newBuilder(newIdleBatcher()).logPayload(make([]byte, payloadBytes)).Entries[0].Location.Position)
	for _, testCase := range []struct {
		name string
		// The imitation in block i+1 is valid if the batch starts at block startBlocks[i] of the log.
		startBlocks        []int
		expectedEmptyCount int
	}{
		{"no imitation", nil, 0},
		{"imitation for a later offset", []int{1}, 0},
		{"one imitation", []int{0}, 1},
		{"imitation with one wrong bit in its offset", []int{2}, 3},
		{"imitations for the next offsets too", []int{2, 0, 4, 1, 0}, 5},
		{"every block", []int{0, 1, 2, 3, 4, 5, 6}, 7},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			b := newBuilder(newIdleBatcher())
			payload := make([]byte, payloadBytes)
			for index, startBlock := range testCase.startBlocks {
				imitation, _ := batch.Build(batch.Header{Log: b.log, Offset: uint64(startBlock+index+1) * batch.Alignment}, nil)
				copy(payload[(index+1)*batch.Alignment-payloadStart:], imitation.Bytes)
			}
			built := b.logPayload(payload)

			for start := batch.Alignment; start < len(built.Bytes); start += batch.Alignment {
				if _, err := batch.PeekLength(built.Bytes[start:], b.log, built.Offset+uint64(start)); err == nil {
					t.Errorf("offset %d of the batch at log offset %d is a valid header", start, built.Offset)
				}
			}
			if actual := len(b.window) - 1; actual != testCase.expectedEmptyCount {
				t.Errorf("empty batches = %d, expected %d", actual, testCase.expectedEmptyCount)
			}
			decoded, err := batch.Decode(built.Bytes, b.log, uint64(testCase.expectedEmptyCount)*batch.Alignment)
			testutil.RequireNoError(t, err)
			if entry := &decoded.Entries[0]; entry.Offset != 0 || !bytes.Equal(decoded.Payload(entry), payload) {
				t.Errorf("entry = %+v, expected the payload at file offset 0", entry)
			}
		})
	}
}
