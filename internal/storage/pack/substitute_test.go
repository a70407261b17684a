package pack

import (
	"bytes"
	"maps"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/buffer"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// rowScanner is the part of an index.Iterator that a scan from the first row needs.
type rowScanner struct {
	index.Iterator
	values map[string][]byte
	keys   []string
}

func (s *rowScanner) SeekGE([]byte) bool { return len(s.keys) > 0 }
func (s *rowScanner) Key() []byte        { return []byte(s.keys[0]) }
func (s *rowScanner) Value() []byte      { return s.values[s.keys[0]] }
func (s *rowScanner) Error() error       { return nil }

func (s *rowScanner) Next() bool {
	s.keys = s.keys[1:]
	return len(s.keys) > 0
}

func mapRowValues(summary *index.Summary) map[string][]byte {
	values := map[string][]byte{}
	for key, value := range summary.Rows() {
		values[string(key)] = value
	}
	return values
}

func collectPackRows(t *testing.T, summary *index.Summary) index.PackRows {
	values := mapRowValues(summary)
	rows, err := index.CollectPackRows(&rowScanner{values: values, keys: slices.Sorted(maps.Keys(values))}, summary.Log, summary.Range, nil, math.MaxInt)
	testutil.RequireNoError(t, err)
	return rows
}

// addSubstitutes returns file with substitutes, and checks that they change the validity of no block.
func addSubstitutes(t *testing.T, id ID, file []byte, rows index.PackRows) []byte {
	reader := Reader{ID: id, File: bytes.NewReader(bytes.Clone(file))}
	testutil.RequireNoError(t, reader.WriteSubstitutes(rows, uint64(len(file)), func(blocks *buffer.Buffer, fileOffset uint64, selected rangeset.Set) error {
		for _, r := range selected {
			file = append(file, make([]byte, max(int(r.End)-len(file), 0))...)
			wasInvalid := id.FindInvalidBlocks(file[r.Start:r.End], r.Start).Contains(r)
			copy(file[r.Start:r.End], blocks.Bytes[r.Start-fileOffset:])
			if !wasInvalid || !id.FindInvalidBlocks(file[r.Start:r.End], r.Start).Contains(r) {
				t.Fatalf("a block in the substituted range %v was or has become valid", r)
			}
		}
		return nil
	}))
	return file
}

func expectRecoveredRows(t *testing.T, id ID, file []byte, expected index.PackRows) {
	t.Helper()
	reader := Reader{ID: id, File: bytes.NewReader(file)}
	header, err := reader.RecoverHeader()
	testutil.RequireNoError(t, err)
	recovered, err := reader.RecoverSummary(header)
	testutil.RequireNoError(t, err)
	// The runs also yield the rows of acknowledged requests, which the digest omits.
	actual := collectPackRows(t, recovered)
	isMissing := func(row []byte) bool {
		return !slices.ContainsFunc(actual.Encoded, func(other []byte) bool { return bytes.Equal(other, row) })
	}
	if header.tableStart != expected.RunsEnd || actual.ComputeDigest() != expected.ComputeDigest() || slices.ContainsFunc(expected.Encoded, isMissing) {
		t.Fatalf("%v: row_count=%d table_start=%d, expected the original %d rows and %d", id, len(actual.Encoded), header.tableStart, len(expected.Encoded), expected.RunsEnd)
	}
}

func TestSubstitutesKeepEveryRow(t *testing.T) {
	for seed := range byte(20) {
		s := buildSample(t, generateEveryKind(seed, 1+6*int(seed), 200<<(seed%5)))
		original, err := s.newReader().ReadSummary(s.Header)
		testutil.RequireNoError(t, err)
		rows, blockCount := collectPackRows(t, original), len(s.file)/BlockBytes
		for _, truncatedCount := range []int{0, 1, 3, 20} {
			for _, lostIndex := range []int{0, blockCount / 2, int(s.Header.summaryStart/blockContentBytes) + 1} {
				file := bytes.Clone(s.file)
				clear(file[min(lostIndex, blockCount-1)*BlockBytes:][:BlockBytes])
				file = file[:max(blockCount-truncatedCount, 0)*BlockBytes]
				expectRecoveredRows(t, s.ID, addSubstitutes(t, s.ID, file, rows), rows)
			}
		}
	}
}

// The fixture is the sample after the loss of its first and its last block.
func TestSubstitutesOfVersion1AreRead(t *testing.T) {
	s := buildSample(t, generateEveryKind(1, 10, 1000))
	original, err := s.newReader().ReadSummary(s.Header)
	testutil.RequireNoError(t, err)
	file, err := os.ReadFile("testdata/substitutes-1.pack")
	testutil.RequireNoError(t, err)
	// The release that wrote it stored no row of a request ID.
	expected := collectPackRows(t, original)
	expected.Encoded = expected.Encoded[:expected.ComputeDigest().RowCount]
	expectRecoveredRows(t, s.ID, file, expected)
}

func TestWriteRunKeepsTheSubstitutes(t *testing.T) {
	for seed := range byte(20) {
		checkRunWrites(t, buildSample(t, generateEveryKind(seed, 1+int(seed), 1000)))
	}
}

func checkRunWrites(t *testing.T, s *sample) {
	original, err := s.newReader().ReadSummary(s.Header)
	testutil.RequireNoError(t, err)
	runs, err := original.ListRuns(s.ID.Range)
	testutil.RequireNoError(t, err)
	rows := collectPackRows(t, original)
	// A run shares its block with the substitute header, or with a substitute for the summary.
	for _, keptBytes := range []int{0, BlockBytes} {
		file := bytes.Clone(s.file)
		clear(file[keptBytes:])
		file = addSubstitutes(t, s.ID, file, rows)
		reader := Reader{ID: s.ID, File: bytes.NewReader(file)}
		writeBlocks := func(blocks *buffer.Buffer, fileOffset uint64, selected rangeset.Set) error {
			for _, r := range selected {
				copy(file[r.Start:r.End], blocks.Bytes[r.Start-fileOffset:])
			}
			return nil
		}
		for _, run := range runs {
			blocks := LocateRunBlocks(run.Run)
			if ExtractRun(run.Run, make([]byte, blocks.Length())) != nil || ExtractRun(run.Run, nil) != nil {
				t.Fatalf("position=%d: ExtractRun accepted zeroed or missing blocks", run.Offset)
			}
			expected := ExtractRun(run.Run, s.file[blocks.Start:blocks.End])
			testutil.RequireNoError(t, reader.WriteRun(run.Run, expected, writeBlocks))
			if actual, err := reader.ReadRun(run.Run); actual == nil {
				t.Fatalf("kept_bytes=%d position=%d: ReadRun = nil, %v; expected the written index", keptBytes, run.Offset, err)
			}
		}
		expectRecoveredRows(t, s.ID, file, rows)
	}
}
