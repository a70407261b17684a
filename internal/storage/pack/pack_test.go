package pack

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const sampleStart = 5 * batch.Alignment

var sampleLog = cluster.EpochID{Number: 7, Checksum: 0xabcdef}

// generator produces consecutive batches.
type generator struct {
	random    *rand.Rand
	source    *rand.ChaCha8
	offset    uint64
	fileSizes []uint64
	sequences []uint64
}

func newGenerator(seed byte, fileCount int) *generator {
	source := rand.NewChaCha8([32]byte{seed})
	return &generator{random: rand.New(source), source: source, offset: sampleStart, fileSizes: make([]uint64, fileCount), sequences: make([]uint64, fileCount)}
}

func formatFileName(file int) string {
	return fmt.Sprintf("instrument-%03d/1.7.0000abcd.%d", file, file)
}

func (g *generator) newItem(kind record.Kind, sizeBytes int) batch.Item {
	file := g.random.IntN(len(g.fileSizes))
	g.sequences[file]++
	item := batch.Item{Record: record.Record{
		Kind: kind, Name: formatFileName(file), Offset: g.fileSizes[file], Length: uint64(sizeBytes), Acknowledged: g.sequences[file] - 1,
		Request: record.RequestID{Writer: record.Digest{byte(file), byte(file >> 8)}, Sequence: g.sequences[file]},
	}}
	switch kind {
	case record.KindObject:
		item.Record.Name, item.Record.Offset, item.Record.Attributes = fmt.Sprintf("object-%d", g.random.Uint32()), 0, []byte("attributes")
	case record.KindRedirect:
		item.Record.Key, item.Record.Acknowledged = record.Digest{1, byte(g.random.Uint32())}, g.random.Uint64()
	default:
		g.fileSizes[file] += uint64(sizeBytes)
	}
	if kind.HasPayload() {
		item.Payload = make([]byte, sizeBytes)
		_, _ = g.source.Read(item.Payload)
		item.Record.Checksum, item.BlockChecksums = record.ComputeChecksums(item.Payload)
	}
	return item
}

func (g *generator) newBatch(items []batch.Item) *batch.Batch {
	b, storage := batch.Build(batch.Header{Chain: 3, Log: sampleLog, Offset: g.offset, Watermark: g.offset - batch.Alignment, UnixNanos: g.random.Int64()}, items)
	b.Bytes = slices.Clone(b.Bytes)
	storage.Release()
	g.offset = b.Range().End
	return b
}

// generateEveryKind returns batches that have records of every kind, or no record.
func generateEveryKind(seed byte, batchCount, maxBlobBytes int) (batches []*batch.Batch) {
	g := newGenerator(seed, 5)
	for range batchCount {
		items := make([]batch.Item, g.random.IntN(8))
		for position := range items {
			kind := record.KindAppend
			if g.random.IntN(3) == 0 {
				kind += record.Kind(g.random.IntN(int(record.KindRedirect)))
			}
			items[position] = g.newItem(kind, 1+g.random.IntN(maxBlobBytes>>g.random.IntN(8)))
		}
		batches = append(batches, g.newBatch(items))
	}
	return batches
}

// sample is a pack and the log range that it holds.
type sample struct {
	*Layout
	log, file []byte
}

func planSample(t testing.TB, batches []*batch.Batch) *sample {
	t.Helper()
	s, builder := &sample{}, NewBuilder(sampleLog, sampleStart)
	for _, b := range batches {
		s.log = append(s.log, b.Bytes...)
		if err := builder.Add(b); err != nil {
			t.Fatal(err)
		}
	}
	s.Layout = builder.Finish()
	return s
}

func (s *sample) encode(chunkBytes int) error {
	s.file = s.file[:0]
	return s.Encode(Streams{
		ChunkBytes: chunkBytes,
		ReadLog: func(reads []LogRead) error {
			for _, read := range reads {
				copy(read.Destination, s.log[read.Offset-sampleStart:])
			}
			return nil
		},
		WriteChunk: func(chunk *buffer.Buffer, fileOffset uint64) error {
			defer chunk.Release()
			s.file = append(s.file[:fileOffset], chunk.Bytes...)
			return nil
		},
	})
}

func buildSample(t testing.TB, batches []*batch.Batch) *sample {
	t.Helper()
	s := planSample(t, batches)
	if err := s.encode(1 << 20); err != nil {
		t.Fatal(err)
	}
	return s
}

func (s *sample) newReader() Reader { return Reader{ID: s.ID, File: bytes.NewReader(s.file)} }

func TestPackReproducesEveryLogRange(t *testing.T) {
	for seed := range byte(20) {
		s, random := buildSample(t, generateEveryKind(seed, 1+10*int(seed), 300<<10)), rand.New(rand.NewPCG(uint64(seed), 0))
		header, err := s.newReader().ReadHeader()
		if err != nil || header != s.Header || header.FileBytes() != uint64(len(s.file)) {
			t.Fatalf("seed=%d: header = %+v, %v; expected %+v in a file of %d bytes", seed, header, err, s.Header, len(s.file))
		}
		for start, end, count := 0, len(s.log), 0; count < 50; count++ {
			actual := bytes.Repeat([]byte{0xff}, end-start)
			if err := s.newReader().ReadLog(header, actual, sampleStart+uint64(start)); err != nil || !bytes.Equal(actual, s.log[start:end]) {
				t.Fatalf("seed=%d: bytes [%d, %d) differ from the log's, error %v", seed, start, end, err)
			}
			start = random.IntN(len(s.log)) / batch.Alignment * batch.Alignment >> random.IntN(2)
			start += random.IntN(200)
			end = start + random.IntN(len(s.log)-start)>>random.IntN(16)
		}
	}
}

// The digest changes only with the format version: servers of different releases exchange blocks.
func TestPackDependsOnlyOnItsBatches(t *testing.T) {
	const expected = "42060a4d718bfc13f42ccae2d46a91e04774bc7c4c303a7c4ada9c5cfe01aa6e"
	s := planSample(t, generateEveryKind(1, 100, 200<<10))
	for _, chunkBytes := range []int{BlockBytes, 17 * BlockBytes, 8 << 20} {
		err := s.encode(chunkBytes)
		if actual := fmt.Sprintf("%x", sha256.Sum256(s.file)); err != nil || actual != expected {
			t.Errorf("chunk_bytes=%d: digest = %s, %v; expected %s", chunkBytes, actual, err, expected)
		}
	}
}

func TestPayloadsOfAFileAreContiguous(t *testing.T) {
	g, expected := newGenerator(1, 3), map[string][]byte{}
	var batches []*batch.Batch
	for range 200 {
		item := g.newItem(record.KindAppend, 1+g.random.IntN(9000))
		expected[item.Record.Name] = append(expected[item.Record.Name], item.Payload...)
		batches = append(batches, g.newBatch([]batch.Item{item}))
	}
	s := buildSample(t, batches)
	if len(s.sortedRuns) != len(expected) {
		t.Fatalf("run count = %d, expected %d", len(s.sortedRuns), len(expected))
	}
	for file, run := range s.sortedRuns {
		actual := make([]byte, run.Range.Length())
		if err := s.newReader().ReadContent(actual, run.LocatePayload(0)); err != nil || !bytes.Equal(actual, expected[formatFileName(file)]) {
			t.Errorf("content of file %d differs from its blobs, error %v", file, err)
		}
	}
}

func TestOverheadOfTheMixedProfileIsBelowOnePercent(t *testing.T) {
	g, builder, payloadBytes := newGenerator(1, 450), NewBuilder(sampleLog, sampleStart), 0
	for range 1000 {
		items := make([]batch.Item, 8)
		for position := range items {
			sizeBytes := 4 << 10
			switch draw := g.random.IntN(1000); {
			case draw == 0:
				sizeBytes = 2 << 20
			case draw < 20:
				sizeBytes = 256 << 10
			case draw < 100:
				sizeBytes = 32 << 10
			}
			items[position] = g.newItem(record.KindAppend, sizeBytes)
			payloadBytes += sizeBytes
		}
		if err := builder.Add(g.newBatch(items)); err != nil {
			t.Fatal(err)
		}
	}
	if actual := float64(builder.Finish().Header.FileBytes()) / float64(payloadBytes); actual > 1.01 {
		t.Errorf("pack bytes per payload byte = %.4f, expected at most 1.01", actual)
	}
}

func TestEncodeRejectsADamagedPayload(t *testing.T) {
	g := newGenerator(1, 2)
	batches := []*batch.Batch{g.newBatch([]batch.Item{g.newItem(record.KindAppend, 100)}), g.newBatch([]batch.Item{g.newItem(record.KindAppend, 200<<10)})}
	s := planSample(t, batches)
	s.log[len(s.log)/2] ^= 1
	err := s.encode(1 << 20)
	if actual, isDamage := errors.AsType[*DamagedPayloadError](err); !isDamage || actual.Batch != batches[1].Range() {
		t.Errorf("error = %v, expected damage in batch %v", err, batches[1].Range())
	}
}

func TestDamageIsDetectedAndAttributedToBatches(t *testing.T) {
	batches := generateEveryKind(2, 60, 20<<10)
	s := buildSample(t, batches)
	narrowCount := 0
	for start := uint64(0); start < uint64(len(s.file)); start += BlockBytes {
		expected := rangeset.Set{{Start: start, End: start + BlockBytes}}
		original := slices.Clone(s.file[start : start+BlockBytes])
		clear(s.file[start : start+BlockBytes])
		if actual := s.ID.FindInvalidBlocks(s.file, 0); !slices.Equal(actual, expected) {
			t.Fatalf("invalid blocks = %v, expected %v", actual, expected)
		}
		affected, err := s.newReader().ListAffectedBatches(s.Header, expected)
		if err != nil || len(affected) == 0 {
			t.Fatalf("block %v: affected batches = %v, %v; expected some", expected, affected, err)
		}
		for _, b := range batches {
			actual := make([]byte, len(b.Bytes))
			err := s.newReader().ReadLog(s.Header, actual, b.Offset)
			if !affected.Contains(b.Range()) && (err != nil || !bytes.Equal(actual, b.Bytes)) {
				t.Errorf("block %v: batch %v is not listed as affected, but differs; error %v", expected, b.Range(), err)
			}
			if _, err := batch.Decode(actual, sampleLog, b.Offset); err == nil && !bytes.Equal(actual, b.Bytes) {
				t.Errorf("block %v: batch %v is valid, but differs from the original", expected, b.Range())
			}
		}
		if affected.Length() < s.ID.Length()/10 {
			narrowCount++
		}
		copy(s.file[start:], original)
	}
	if blockCount := len(s.file) / BlockBytes; narrowCount < blockCount/2 {
		t.Errorf("%d of %d blocks affect less than a tenth of the range, expected most", narrowCount, blockCount)
	}
}

func TestBlockIsValidAtOneOffsetOfOnePack(t *testing.T) {
	s := buildSample(t, generateEveryKind(3, 10, 20<<10))
	block, other := s.file[BlockBytes:2*BlockBytes], s.ID
	other.End += batch.Alignment
	if len(s.ID.FindInvalidBlocks(block, BlockBytes)) != 0 || len(s.ID.FindInvalidBlocks(block, 0)) == 0 || len(other.FindInvalidBlocks(block, BlockBytes)) == 0 {
		t.Error("expected the block to be valid only at its own offset of its own pack")
	}
}

func TestTruncatedPackIsCorrupt(t *testing.T) {
	s := buildSample(t, generateEveryKind(3, 10, 20<<10))
	s.file = s.file[:len(s.file)-1000]
	if _, err := s.newReader().ReadSummary(s.Header); !errors.Is(err, ErrCorrupt) {
		t.Errorf("error = %v, expected %v", err, ErrCorrupt)
	}
}

func TestPackEndsAtTheFirstBatchThatReachesItsWindowEnd(t *testing.T) {
	const windowBytes = 8 * batch.Alignment
	g, builder := newGenerator(1, 1), NewBuilder(sampleLog, sampleStart)
	for !builder.IsFull(windowBytes) {
		if err := builder.Add(g.newBatch([]batch.Item{g.newItem(record.KindAppend, batch.Alignment)})); err != nil {
			t.Fatal(err)
		}
	}
	if actual, expected := builder.ID().End, uint64(9*batch.Alignment); actual != expected {
		t.Errorf("end = %d, expected %d", actual, expected)
	}
}

func TestFullBuilderStaysNearItsMemoryEstimate(t *testing.T) {
	testCases := map[string]func(*generator) batch.Item{
		"appends": func(g *generator) batch.Item { return g.newItem(record.KindAppend, 1) },
		"objects": func(g *generator) batch.Item { return g.newItem(record.KindObject, 1) },
		"keyed appends": func(g *generator) batch.Item {
			item := g.newItem(record.KindAppend, 1)
			_, _ = g.source.Read(item.Record.Key[:])
			return item
		},
		"objects with long names": func(g *generator) batch.Item {
			item := g.newItem(record.KindObject, 1)
			item.Record.Name = fmt.Sprintf("%01000d", g.random.Uint64())
			return item
		},
	}
	for name, newItem := range testCases {
		t.Run(name, func(t *testing.T) {
			g, initialBytes, builder := newGenerator(1, 450), testutil.MeasureHeapBytes(), NewBuilder(sampleLog, sampleStart)
			for items := make([]batch.Item, 100); !builder.IsFull(1 << 40); {
				for position := range items {
					items[position] = newItem(g)
				}
				if err := builder.Add(g.newBatch(items)); err != nil {
					t.Fatal(err)
				}
			}
			layout := builder.Finish()
			actual := testutil.MeasureHeapBytes() - initialBytes
			t.Logf("%d records in %d bytes", builder.runs.Size().RecordCount, actual)
			if limit := MaxIndexBytes * 5 / 4; actual > limit {
				t.Errorf("heap bytes = %d, expected at most %d", actual, limit)
			}
			runtime.KeepAlive(layout)
		})
	}
}

// Earlier releases end a pack only at its window or at MaxIndexBytes, and members should have identical packs during an upgrade.
func TestRowsEndOnlyAPackWhoseSegmentsRepeatLongNames(t *testing.T) {
	testCases := []struct {
		name                 string
		kind                 record.Kind
		fileCount, nameBytes int
		expected             bool
	}{
		{"9,000 instruments", record.KindAppend, 9000, 60, false},
		{"small objects", record.KindObject, 450, 60, false},
		{"long prefixes", record.KindAppend, 6500, 1000, true},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			g, builder := newGenerator(1, testCase.fileCount), NewBuilder(sampleLog, sampleStart)
			for items := make([]batch.Item, 100); !builder.IsFull(1 << 40); {
				for position := range items {
					items[position] = g.newItem(testCase.kind, 1)
					name := &items[position].Record.Name
					*name = strings.Repeat("x", testCase.nameBytes-len(*name)) + *name
				}
				testutil.RequireNoError(t, builder.Add(g.newBatch(items)))
			}
			if actual := builder.IndexBytes() < MaxIndexBytes; actual != testCase.expected {
				t.Errorf("the pack ends early = %t with rows of %d bytes, expected %t", actual, builder.rows.sizeBytes, testCase.expected)
			}
		})
	}
}

// FuzzReader gives its input valid block checksums, so that it reaches every decoder.
func FuzzReader(f *testing.F) {
	s := buildSample(f, generateEveryKind(4, 6, 256))
	content := make([]byte, s.Header.contentEnd)
	if err := s.newReader().ReadContent(content, 0); err != nil {
		f.Fatal(err)
	}
	f.Add(content, uint16(0))
	f.Fuzz(func(t *testing.T, content []byte, skippedBytes uint16) {
		file := make([]byte, LocateBlocks(rangeset.Range{End: uint64(len(content))}).End)
		s.ID.encodeBlocks(file, content, 0)
		reader := Reader{ID: s.ID, File: bytes.NewReader(file)}
		header, err := reader.ReadHeader()
		if err == nil {
			start := uint64(skippedBytes) % s.ID.Length()
			_, summaryErr := reader.ReadSummary(header)
			_, listErr := reader.ListAffectedBatches(header, rangeset.Set{{Start: 1 << 40, End: 1 << 41}})
			err = errors.Join(summaryErr, listErr, reader.ReadLog(header, make([]byte, s.ID.Length()-start), s.ID.Start+start))
		}
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("error = %v, expected nil or %v", err, ErrCorrupt)
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	g := newGenerator(1, 450)
	batches := make([]*batch.Batch, 2000)
	for position := range batches {
		items := make([]batch.Item, 16)
		for item := range items {
			items[item] = g.newItem(record.KindAppend, 4<<10)
		}
		batches[position] = g.newBatch(items)
	}
	s := buildSample(b, batches)
	b.SetBytes(int64(len(s.log)))
	for b.Loop() {
		if err := s.encode(8 << 20); err != nil {
			b.Fatal(err)
		}
	}
}
