package client_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/client"
)

// checkRandomRanges reads many small, empty, overlapping and long ranges of content.
func checkRandomRanges(t *testing.T, content []byte, read func([]client.Range) ([][]byte, error)) {
	t.Helper()
	random, size := rand.New(rand.NewPCG(1, uint64(len(content)))), int64(len(content))
	ranges := []client.Range{{Length: size}, {Offset: size}}
	for range 1000 {
		offset := random.Int64N(size)
		ranges = append(ranges, client.Range{Offset: offset, Length: random.Int64N(min(size-offset, 1<<random.IntN(18)) + 1)})
	}
	results, err := read(ranges)
	requireSuccess(t, err)
	for index, r := range ranges {
		if !bytes.Equal(results[index], content[r.Offset:r.Offset+r.Length]) {
			t.Fatalf("range %d, %+v, has other bytes", index, r)
		}
	}
	if results, err := read(nil); err != nil || len(results) != 0 {
		t.Errorf("results without ranges = %v, %v; expected none", results, err)
	}
	client.ExpectCode(t, dropValue(read([]client.Range{{Offset: -1, Length: 1}})), client.ErrInvalidArgument)
	client.ExpectCode(t, dropValue(read([]client.Range{{Length: 1}, {Length: math.MaxInt64}})), client.ErrTooLarge)
}

func TestReadRangesOfAFile(t *testing.T) {
	c, prefix := connectTest(t)
	var content []byte
	var last client.Receipt
	for _, sizeBytes := range []int{1, 4096, 3 << 20, 70_000} {
		data := client.GenerateBytes(sizeBytes)
		receipt, err := c.Append(t.Context(), prefix, data, client.Pinned())
		requireSuccess(t, err)
		content, last = append(content, data...), receipt
	}
	read := func(ranges []client.Range) ([][]byte, error) { return c.ReadRanges(t.Context(), last.File, ranges) }
	checkRandomRanges(t, content, read)
	client.ExpectCode(t, dropValue(read([]client.Range{{Length: 1}, {Offset: int64(len(content)) - 1, Length: 2}})), client.ErrUnwritten)
}

func TestReadRangesOfAnObject(t *testing.T) {
	for _, sizeBytes := range []int{1000, 2*client.MaxBlobBytes + 5} {
		c, prefix := connectTest(t)
		name := fmt.Sprintf("%s/%d", prefix, sizeBytes)
		content := client.GenerateBytes(sizeBytes)
		requireSuccess(t, dropValue(c.PutObject(t.Context(), name, bytes.NewReader(content))))
		reader, err := c.OpenObject(t.Context(), name)
		requireSuccess(t, err)
		read := func(ranges []client.Range) ([][]byte, error) { return reader.ReadRanges(t.Context(), ranges) }
		checkRandomRanges(t, content, read)
		client.ExpectCode(t, dropValue(read([]client.Range{{Offset: int64(sizeBytes), Length: 1}})), client.ErrInvalidArgument)
	}
}
