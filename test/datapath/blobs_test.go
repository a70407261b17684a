package datapath

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestBlobs(t *testing.T) {
	cluster := startCluster(t, 2)
	for _, testCase := range []struct {
		name string
		run  func(t *testing.T, writer, reader *client.Client)
	}{
		{"every size reads back, whole and in part", testSizes},
		{"ranges span blobs", testRangesAcrossBlobs},
		{"holes and ranges past the end are unwritten", testUnwritten},
		{"overlapping writes are refused", testOverlappingWrites},
		{"one of two racing writes wins", testRacingWrites},
		{"another client reads right after the receipt", testReadAfterReceipt},
		{"invalid arguments are refused", testInvalidArguments},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			testCase.run(t, clustertest.OpenClient(t, cluster.ClientConfig()), clustertest.OpenClient(t, cluster.ClientConfig()))
		})
	}
}

func testSizes(t *testing.T, writer, reader *client.Client) {
	const block = record.BlockBytes
	for _, size := range []int{1, 2, 4095, 4096, 4097, block - 1, block, block + 1, 1<<20 + 3, client.MaxBlobBytes - 1, client.MaxBlobBytes} {
		expected := generateData(uint64(size), size)
		receipt := appendBlob(t, writer, "sizes/é 1.x", expected)
		if receipt.Length != int64(size) || receipt.Checksum != client.ComputeChecksum(expected) || receipt.Copies != 3 {
			t.Errorf("receipt = %+v, expected length %d, %v and 3 copies", receipt, size, client.ComputeChecksum(expected))
		}
		for _, bounds := range [][2]int{{0, size}, {0, 1}, {size - 1, size}, {1, size - 1}, {block - 1, block + 1}, {block, 2 * block}, {size / 3, size / 2}} {
			if start, end := bounds[0], bounds[1]; start < end && end <= size {
				checkRead(t, reader, receipt.File, receipt.Offset+int64(start), expected[start:end])
			}
		}
	}
}

func testRangesAcrossBlobs(t *testing.T, writer, reader *client.Client) {
	seed := rand.Uint64()
	t.Logf("seed=%d", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	sizes := []int{client.MaxBlobBytes, 1, 100_000}
	for range 1100 { // More blobs than one index page holds.
		sizes = append(sizes, 1+random.IntN(1<<random.IntN(14)))
	}
	// An epoch change would start another file.
	files := map[string][]byte{}
	for _, size := range sizes {
		data := generateData(random.Uint64(), size)
		receipt := appendBlob(t, writer, "ranges", data)
		if expected := int64(len(files[receipt.File])); receipt.Offset != expected {
			t.Fatalf("receipt = %+v, expected offset %d", receipt, expected)
		}
		files[receipt.File] = append(files[receipt.File], data...)
	}
	for file, content := range files {
		checkRead(t, reader, file, 0, content)
		for range 100 {
			end := len(content) - random.IntN(min(len(content), 1<<20))
			start := max(0, end-1-random.IntN(1<<random.IntN(22)))
			checkRead(t, reader, file, int64(start), content[start:end])
		}
	}
}

// writeAroundHole reserves 300 bytes and writes the first and the last 100 bytes of content.
func writeAroundHole(t *testing.T, writer *client.Client, prefix string) (reservation client.Receipt, content []byte) {
	content = generateData(1, 300)
	reservation, err := writer.Reserve(t.Context(), prefix, int64(len(content)))
	testutil.RequireNoError(t, err)
	for _, start := range []int64{200, 0} {
		_, err := writer.Write(t.Context(), reservation.File, reservation.Offset+start, content[start:start+100])
		testutil.RequireNoError(t, err)
	}
	return reservation, content
}

func testUnwritten(t *testing.T, writer, reader *client.Client) {
	reservation, content := writeAroundHole(t, writer, "holes")
	for _, bounds := range [][2]int64{{100, 200}, {99, 101}, {199, 201}, {0, 300}, {299, 301}, {300, 301}, {1 << 60, 1<<60 + 1}, {200, 1 << 40}} {
		_, err := reader.Read(t.Context(), reservation.File, reservation.Offset+bounds[0], bounds[1]-bounds[0])
		checkError(t, fmt.Sprint("read ", bounds), err, client.ErrUnwritten)
	}
	_, err := writer.Write(t.Context(), reservation.File, reservation.Offset+100, content[100:200])
	testutil.RequireNoError(t, err)
	checkRead(t, reader, reservation.File, reservation.Offset, content)
}

func testOverlappingWrites(t *testing.T, writer, reader *client.Client) {
	reservation, content := writeAroundHole(t, writer, "overlaps")
	for _, bounds := range [][2]int64{{0, 100}, {50, 51}, {99, 200}, {100, 201}, {0, 300}, {299, 400}} {
		_, err := reader.Write(t.Context(), reservation.File, reservation.Offset+bounds[0], make([]byte, bounds[1]-bounds[0]))
		checkError(t, fmt.Sprint("write ", bounds), err, client.ErrWritten)
	}
	checkRead(t, reader, reservation.File, reservation.Offset, content[:100])
	checkRead(t, reader, reservation.File, reservation.Offset+200, content[200:])
	checkError(t, "read the hole", reader.CheckRange(t.Context(), reservation.File, reservation.Offset+150, 1), client.ErrUnwritten)

	receipt := appendBlob(t, writer, "overlaps", content)
	_, err := writer.Write(t.Context(), receipt.File, receipt.Offset, content)
	checkError(t, "write an appended range with the same bytes", err, client.ErrWritten)
	_, err = writer.Write(t.Context(), receipt.File, receipt.Offset+receipt.Length, content)
	checkError(t, "write outside a reservation", err, client.ErrInvalidArgument)
}

func testRacingWrites(t *testing.T, first, second *client.Client) {
	const raceCount, sizeBytes = 100, 1000
	reservation, err := first.Reserve(t.Context(), "races", raceCount*2*sizeBytes)
	testutil.RequireNoError(t, err)
	for race := range int64(raceCount) {
		// The overlap shrinks from the whole range to one byte.
		start := reservation.Offset + race*2*sizeBytes
		offsets := []int64{start, start + race*(sizeBytes-1)/(raceCount-1)}
		results := make([]error, 2)
		var group sync.WaitGroup
		for index, store := range []*client.Client{first, second} {
			group.Go(func() {
				_, results[index] = store.Write(t.Context(), reservation.File, offsets[index], generateData(uint64(index), sizeBytes))
			})
		}
		group.Wait()
		winner := slices.Index(results, nil)
		if winner < 0 || !errors.Is(results[1-winner], client.ErrWritten) {
			t.Fatalf("race=%d: errors = %v, expected one success and one %q", race, results, client.ErrWritten)
		}
		checkRead(t, second, reservation.File, offsets[winner], generateData(uint64(winner), sizeBytes))
	}
}

func testReadAfterReceipt(t *testing.T, writer, reader *client.Client) {
	var group sync.WaitGroup
	for worker := range 16 {
		group.Go(func() {
			for index := 0; index < 50 && !t.Failed(); index++ {
				expected := generateData(uint64(worker<<16|index), 1+index*500)
				receipt, err := writer.Append(t.Context(), fmt.Sprint("visibility/", worker%5), expected)
				if err != nil {
					t.Error(err)
					return
				}
				checkRead(t, reader, receipt.File, receipt.Offset, expected)
			}
		})
	}
	group.Wait()
}

func testInvalidArguments(t *testing.T, store, _ *client.Client) {
	ctx := t.Context()
	data := []byte("ACGT")
	_, err := store.Append(ctx, "invalid", nil)
	checkError(t, "append an empty blob", err, client.ErrInvalidArgument)
	_, err = store.Append(ctx, "invalid", make([]byte, client.MaxBlobBytes+1))
	checkError(t, "append an oversized blob", err, client.ErrTooLarge)
	_, err = store.Append(ctx, "invalid/../a", data)
	checkError(t, "append to an invalid prefix", err, client.ErrInvalidArgument)
	_, err = store.Append(ctx, "invalid", data, client.WithChecksum(1))
	checkError(t, "append with a wrong checksum", err, client.ErrChecksumMismatch)

	receipt := appendBlob(t, store, "invalid", data)
	if receipt.Offset != 0 {
		t.Errorf("offset after refused appends = %d, expected 0", receipt.Offset)
	}
	for _, arguments := range [][2]int64{{-1, 1}, {0, -1}, {0, 0}, {math.MaxInt64, 2}, {2, math.MaxInt64}} {
		_, err = store.Read(ctx, receipt.File, arguments[0], arguments[1])
		checkError(t, fmt.Sprint("read offset and length ", arguments), err, client.ErrInvalidArgument)
	}
}
