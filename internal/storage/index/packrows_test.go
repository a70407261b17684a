package index

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/format/batch"
	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

var (
	packRowsLog   = cluster.EpochID{Number: 3, Checksum: 7}
	packRowsRange = rangeset.Range{Start: batch.Alignment, End: 9 * batch.Alignment}
)

// drawPackRow returns an encoded row of the pack of packRowsRange, whose run edit has changed.
func drawPackRow(random *rand.Rand, edit func(*Run)) []byte {
	run := drawRun(random)
	run.Log, run.ExtentStart, run.PackEnd = packRowsLog, packRowsRange.Start, packRowsRange.End
	run.FirstBatchEnd, run.LastBatchEnd = run.PackEnd, run.PackEnd
	edit(&run)
	return appendEncodedRow(nil, appendRunID([]byte{byte(tableChunks), 'a'}, &run), run.appendDescriptor(nil))
}

func TestDecodePackRowsAcceptsOnlyWholeRowsOfItsPack(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var expected []byte
		for range 1 + random.IntN(4) {
			expected = append(expected, drawPackRow(random, func(*Run) {})...)
		}
		if actual, err := DecodePackRows(expected, packRowsLog, packRowsRange); err != nil || !bytes.Equal(actual.rows, expected) {
			t.Fatalf("seed=%d: summary = %+v, %v; expected the rows %x", seed, actual, err, expected)
		}
		whole := drawPackRow(random, func(*Run) {})
		for name, row := range map[string][]byte{
			"truncated":   whole[:1+random.IntN(len(whole)-1)],
			"other log":   drawPackRow(random, func(run *Run) { run.Log.Checksum++ }),
			"other start": drawPackRow(random, func(run *Run) { run.ExtentStart = 0 }),
			"other end":   drawPackRow(random, func(run *Run) { run.PackEnd += batch.Alignment }),
		} {
			if _, err := DecodePackRows(append(expected, row...), packRowsLog, packRowsRange); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("seed=%d: error for the row %q = %v, expected ErrCorrupt", seed, name, err)
			}
		}
	}
}

func FuzzDecodePackRows(f *testing.F) {
	f.Add(drawPackRow(rand.New(rand.NewPCG(0, 0)), func(*Run) {}))
	f.Add([]byte{0, 0})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		_, err := DecodePackRows(encoded, packRowsLog, packRowsRange)
		if err != nil && !errors.Is(err, ErrCorrupt) {
			t.Errorf("error = %v, expected ErrCorrupt", err)
		}
		otherLog := cluster.EpochID{Number: packRowsLog.Number + 1}
		if _, otherError := DecodePackRows(encoded, otherLog, packRowsRange); len(encoded) > 0 && err == nil && otherError == nil {
			t.Errorf("rows %x are accepted for two logs, expected at most one", encoded)
		}
	})
}
