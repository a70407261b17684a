package pack

import (
	"bytes"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/storage/index"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func mapRuns(t *testing.T, summary *index.Summary) map[uint64]index.NamedRun {
	runs, err := summary.ListRuns(summary.Range)
	testutil.RequireNoError(t, err)
	byPosition := map[uint64]index.NamedRun{}
	for _, run := range runs {
		byPosition[run.Offset] = run
	}
	return byPosition
}

func TestSummaryIsRecoveredFromTheRuns(t *testing.T) {
	for seed := range byte(40) {
		s := buildSample(t, generateEveryKind(seed, 1+3*int(seed), 200<<(seed%10)))
		original, err := s.newReader().ReadSummary(s.Header)
		testutil.RequireNoError(t, err)
		expectedRuns := mapRuns(t, original)
		for _, lostBytes := range []int{BlockBytes, 2 * BlockBytes, 20 * BlockBytes} {
			for _, hasLostMiddle := range []bool{false, true} {
				file := bytes.Clone(s.file[:max(len(s.file)-lostBytes, 0)])
				if hasLostMiddle && len(file) > 0 {
					clear(file[len(file)/2/BlockBytes*BlockBytes:][:BlockBytes])
				}
				recovered, err := Reader{ID: s.ID, File: bytes.NewReader(file)}.RecoverSummary(s.Header)
				testutil.RequireNoError(t, err)
				actualRuns := mapRuns(t, recovered)
				for position, actual := range actualRuns {
					if expected := expectedRuns[position]; actual.Checksum != expected.Checksum || actual.Range != expected.Range {
						t.Fatalf("seed=%d lost_bytes=%d: run = %+v, expected %+v", seed, lostBytes, actual, expected)
					}
				}
				for position, run := range expectedRuns {
					needed := LocateBlocks(rangeset.Range{End: position + run.Length + record.BlockBytes})
					if _, isFound := actualRuns[position]; !isFound && !hasLostMiddle && needed.End <= uint64(len(file)) {
						t.Fatalf("seed=%d lost_bytes=%d: the intact run %+v is missing", seed, lostBytes, run)
					}
				}
				rows := map[string][]byte{}
				for key, value := range recovered.Rows() {
					rows[string(key)] = value
				}
				for key, value := range original.Rows() {
					if !recovered.IsPartial && !bytes.Equal(rows[string(key)], value) {
						t.Fatalf("seed=%d lost_bytes=%d: a summary that is not partial lacks the row %q", seed, lostBytes, key)
					}
				}
			}
		}
	}
}

func TestBatchTableLocatesTheRunsAfterALostOne(t *testing.T) {
	s := buildSample(t, generateEveryKind(1, 600, 2000))
	original, err := s.newReader().ReadSummary(s.Header)
	testutil.RequireNoError(t, err)
	file := bytes.Clone(s.file[:LocateBlocks(rangeset.Range{Start: s.Header.directoryStart}).Start])
	clear(file[:BlockBytes])
	recovered, err := Reader{ID: s.ID, File: bytes.NewReader(file)}.RecoverSummary(s.Header)
	testutil.RequireNoError(t, err)
	actualRuns := mapRuns(t, recovered)
	for position, expected := range mapRuns(t, original) {
		// The table names no run that has records only in the last batches.
		isNamed := expected.FirstBatchEnd < s.ID.Start+s.ID.Length()/2
		if actual := actualRuns[position]; isNamed && position >= blockContentBytes && (actual.Checksum != expected.Checksum || actual.Range != expected.Range) {
			t.Fatalf("run = %+v, expected %+v", actual, expected)
		}
	}
}
