package assembly

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// spillingSeedCount further seeds of each property test keep nearly all waiting parts in a temporary file.
const spillingSeedCount = 100

func newTestAssembler(t *testing.T, progress Progress, spills bool) *Assembler {
	a := NewAssembler(progress.Clone())
	if spills {
		a.MemoryLimit = 2
		t.Cleanup(a.Close)
	}
	return a
}

func newPart(writer byte, sequence uint64, layout record.Part) ordering.Record {
	length := uint64(1)
	if len(layout.Frames) > 0 {
		length = layout.CountFrames()
	}
	return ordering.Record{
		File: string(writer), Offset: sequence << 10, Length: length, Request: record.RequestID{Writer: record.Digest{writer}, Sequence: sequence},
		Attributes: string(layout.Append(nil, sequence)),
	}
}

// parsePart parses "a3", part 3 of writer a. A suffix "+" continues its frame, "x" gives it other bytes,
// "s" states that it starts a frame, "l" makes it long enough for a piece of one, "r2" states 2 receipts, and "p2" names part 2 of writer a as its predecessor.
func parsePart(text string) ordering.Record {
	layout := record.Part{Continues: strings.Contains(text, "+"), StartsFrame: strings.Contains(text, "s")}
	if _, count, isFound := strings.Cut(text, "r"); isFound {
		layout.ReceiptCount = uint64(count[0] - '0')
	}
	if _, sequence, isFound := strings.Cut(text, "p"); isFound {
		layout.Predecessor = record.RequestID{Writer: record.Digest{'a'}, Sequence: uint64(sequence[0] - '0')}
	}
	part := newPart(text[0], uint64(text[1]-'0'), layout)
	if strings.Contains(text, "x") {
		part.Checksum++
	}
	if strings.Contains(text, "l") {
		part.Length = record.MinPieceBytes
	}
	return part
}

// runScript adds parts and ends a scan at each "|". It returns the frames, and "?" for a suspected loss.
// After a first field "!", lost parts are skipped, and "-2:3" reports the omission of parts 2 to 3.
func runScript(script string) (output []string, err error) {
	a := NewAssembler(Progress{})
	script, a.SkipsLostParts = strings.CutPrefix(script, "!")
	a.OnOmission = func(err error) {
		fields := strings.Fields(protocol.AsError(err).Message)
		output = append(output, "-"+fields[5]+":"+fields[7])
	}
	for field := range strings.FieldsSeq(script) {
		var isSuspected bool
		if field == "|" {
			isSuspected, err = a.EndScan()
		} else {
			err = a.Add(parsePart(field))
		}
		if err != nil {
			return output, err
		}
		if isSuspected {
			output = append(output, "?")
		}
		for {
			group, err := a.TakeGroup()
			if err != nil {
				return output, err
			}
			if group == nil {
				break
			}
			frame := group.Parts[0].File
			for _, part := range group.Parts {
				frame += fmt.Sprint(part.Request.Sequence)
			}
			output = append(output, frame)
		}
	}
	return output, nil
}

func TestScripts(t *testing.T) {
	testCases := []struct {
		name, script, expected string
		expectedError          error
	}{
		{"order", "a2 b1 a3 a1", "b1 a1 a2 a3", nil},
		{"copies", "a2 a2 a1 a1 a2r1 a3", "a1 a2 a3", nil},
		{"whole frames", "a1+ a3 a4+ | a2+", "a123", nil},
		{"nothing beyond a gap", "a1 a3r1 a4r1 b1 | | | | |", "a1 b1", nil},
		{"a gap ends no writer", "a1 a3 | | | | | a2", "a1 a2 a3", nil},
		{"loss", "a1 a3r2 | | | |", "a1 ? ? ?", protocol.DataLost},
		{"loss inside a frame", "a1+ a3r2 | | | |", "? ? ?", protocol.DataLost},
		{"part on a chain that was listed too early", "a1 a3r2 | | | a2 a5r4 | a4 |", "a1 ? ? ? a2 a3 ? a4 a5", nil},
		{"other bytes of a waiting part", "a2 a2x", "", protocol.ChecksumMismatch},
		{"other bytes of a returned part", "a1 a2 a1x", "a1 a2", protocol.ChecksumMismatch},
		{"other end of a frame", "a1 a1+", "a1", protocol.ChecksumMismatch},
		{"predecessor first", "b1p2 b2 a1 a2 a3", "a1 a2 b1 b2 a3", nil},
		{"successor behind a suspected loss", "b1p2 b2r1 a1 | | | a2 |", "a1 ? ? ? a2 b1 b2", nil},
		{"lost end of a predecessor", "a1 b1p2 | | | |", "a1 ? ? ?", protocol.DataLost},
		{"lost predecessor", "b1p1 | | | |", "? ? ?", protocol.DataLost},
		{"skipped frame", "! a1 a3slr2 | | | | |", "a1 ? ? ? ? -2:2 a3", nil},
		{"skip of several gaps at once", "! a2 a5 a7r6 | | | | |", "? ? ? ? -1:1 a2 -3:4 a5 -6:6 a7", nil},
		{"skipped pieces", "! a1sl+ a3l+ a4l a5lr2 | | | | |", "? ? ? ? -1:4 a5", nil},
		{"part of v0.6 that may be a last piece", "! a2lr1 a3l | | | | |", "? ? ? ? -1:2 a3", nil},
		{"piece that follows a skip later", "! a2l+r1 | | | | a3l a4l", "? ? ? ? -1:2 -3:3 a4", nil},
		{"no skip without a receipt", "! a2r1 a4r2 | | | | | | | |", "? ? ? ? -1:1 a2", nil},
		{"receipt that is stated during the scans", "! a2r1 | | a4r3 | | | a3", "? ? ? ? -1:1 a2 ? a3 a4", nil},
		{"skipped end of a predecessor", "! a1 a2sl+ b1p3 | | | | |", "a1 ? ? ? ? -2:3 b1", nil},
		{"skip behind a predecessor", "! b1sl+p2 b3r2 a2r1 | | | | |", "? ? ? ? -1:1 a2 -1:2 b3", nil},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			output, err := runScript(testCase.script)
			if actual := strings.Join(output, " "); actual != testCase.expected || !errors.Is(err, testCase.expectedError) {
				t.Errorf("output = %q, %v; expected %q, %v", actual, err, testCase.expected, testCase.expectedError)
			}
		})
	}
}

// frameID is the first part of a frame, and its index there.
type frameID struct{ sequence, index uint64 }

// drawStream returns the parts of a writer with some copies, and its frames.
func drawStream(random *rand.Rand, writer byte) (parts []ordering.Record, frames []frameID) {
	for sequence := uint64(1); sequence < 30; {
		layouts := []record.Part{{Frames: []record.FrameRun{{Length: 1, Count: 2 + random.Uint32N(3)}}}}
		if random.IntN(2) == 0 {
			layouts = append(slices.Repeat([]record.Part{{Continues: true}}, random.IntN(3)), record.Part{})
		}
		for index := range layouts[len(layouts)-1].CountFrames() {
			frames = append(frames, frameID{sequence, index})
		}
		for _, layout := range layouts {
			for copyIndex := range 1 + random.Uint64N(5)/3 {
				parts = append(parts, newPart(writer, sequence, layout))
				parts[len(parts)-1].Offset += copyIndex << 5
			}
			sequence++
		}
	}
	return parts, frames
}

// TestResumedReadersReturnEachFrameOnce stops each reader at a random frame. The next one finds only the parts that Progress has not released.
func TestResumedReadersReturnEachFrameOnce(t *testing.T) {
	for seed := range uint64(300 + spillingSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected, actual := map[string][]frameID{}, map[string][]frameID{}
		var stored []ordering.Record
		for _, writer := range []byte("ab") {
			parts, frames := drawStream(random, writer)
			stored, expected[string(writer)] = append(stored, parts...), frames
		}
		var progress Progress
		release := func(r *ordering.Record) {
			stored = slices.DeleteFunc(stored, func(other ordering.Record) bool { return other == *r })
		}
		for isComplete := false; !isComplete; {
			encoded, err := json.Marshal(progress)
			if err := errors.Join(err, json.Unmarshal(encoded, &progress)); err != nil {
				t.Fatalf("seed=%d: %v", seed, err)
			}
			a := newTestAssembler(t, progress, seed >= 300)
			for _, index := range random.Perm(len(stored)) {
				if err := a.Add(stored[index]); err != nil {
					t.Fatalf("seed=%d: %v", seed, err)
				}
			}
			for remainingCount := 1 + random.IntN(12); remainingCount > 0; {
				group, _ := a.TakeGroup()
				if isComplete = group == nil; isComplete {
					break
				}
				for index := range group.Layout.CountFrames() {
					if first := group.Parts[0]; remainingCount > 0 && !group.Processed.Contains(rangeset.Range{Start: index, End: index + 1}) {
						actual[first.File] = append(actual[first.File], frameID{first.Request.Sequence, index})
						progress.Add(group, index, release)
						remainingCount--
					}
				}
			}
		}
		for writer, frames := range expected {
			if !slices.Equal(actual[writer], frames) {
				t.Fatalf("seed=%d: frames of writer %s = %v, expected %v", seed, writer, actual[writer], frames)
			}
		}
		for _, w := range progress.writers {
			if len(w.Parts) != 1 || len(w.Frames) != 0 {
				t.Fatalf("seed=%d: progress = %+v, expected one range", seed, w)
			}
		}
	}
}

// TestResumedReadersSkipExactlyTheFramesOfLostParts stops each reader at a random group, and loses a tenth of the parts.
func TestResumedReadersSkipExactlyTheFramesOfLostParts(t *testing.T) {
	for seed := range uint64(300 + spillingSeedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		expected, actual := map[string][]uint64{}, map[string][]uint64{}
		var stored []ordering.Record
		for _, writer := range []byte("ab") {
			for sequence := uint64(1); sequence < 40; {
				first, partCount, isIntact := sequence, 1+random.Uint64N(3), true
				for ; sequence < first+partCount; sequence++ {
					part := newPart(writer, sequence, record.Part{ReceiptCount: sequence - 1, StartsFrame: sequence == first, Continues: sequence+1 < first+partCount})
					part.Length = record.MinPieceBytes
					isLost := random.IntN(10) == 0
					if isIntact = isIntact && !isLost; !isLost {
						stored = append(stored, part)
					}
				}
				if isIntact {
					expected[string(writer)] = append(expected[string(writer)], first)
				}
			}
		}
		var progress Progress
		release := func(r *ordering.Record) {
			stored = slices.DeleteFunc(stored, func(other ordering.Record) bool { return other == *r })
		}
		for remainingCount := 0; remainingCount == 0; {
			a := newTestAssembler(t, progress, seed >= 300)
			a.SkipsLostParts = true
			for _, index := range random.Perm(len(stored)) {
				if err := a.Add(stored[index]); err != nil {
					t.Fatalf("seed=%d: %v", seed, err)
				}
			}
			remainingCount = 1 + random.IntN(8)
			for isSuspected := true; isSuspected && remainingCount > 0; {
				if group, _ := a.TakeGroup(); group != nil {
					actual[group.Parts[0].File] = append(actual[group.Parts[0].File], group.Parts[0].Request.Sequence)
					progress.Add(group, 0, release)
					remainingCount--
				} else {
					isSuspected, _ = a.EndScan()
				}
			}
		}
		if !reflect.DeepEqual(actual, expected) {
			t.Fatalf("seed=%d: frames = %v, expected %v", seed, actual, expected)
		}
	}
}

func TestSkipOfAHugeGapEnds(t *testing.T) {
	a := NewAssembler(Progress{})
	a.SkipsLostParts = true
	err := errors.Join(a.Add(newPart('a', 1<<60, record.Part{ReceiptCount: 1<<60 - 1})), a.Add(newPart('b', 1, record.Part{Predecessor: record.RequestID{Writer: record.Digest{'a'}, Sequence: math.MaxUint64}})))
	for range lossScanCount {
		_, _ = a.EndScan()
	}
	if group, _ := a.TakeGroup(); err != nil || group == nil {
		t.Fatalf("group = %v, %v; expected the part after the gap", group, err)
	}
	_, _ = a.TakeGroup()
}

func FuzzProgress(f *testing.F) {
	f.Add(`{"61000000000000000000000000000000":{"parts":[{"start":1,"end":3}],"frames":{"3":[{"start":0,"end":1}]}}}`)
	f.Fuzz(func(t *testing.T, text string) {
		var progress Progress
		if json.Unmarshal([]byte(text), &progress) != nil {
			return
		}
		a := NewAssembler(progress.Clone())
		for _, field := range []string{"a1", "a2+", "a3", "b1p3"} {
			if err := a.Add(parsePart(field)); err != nil {
				t.Fatal(err)
			}
		}
		for group, _ := a.TakeGroup(); group != nil; group, _ = a.TakeGroup() {
			progress.Add(group, 0, func(*ordering.Record) {})
		}
	})
}

func TestRetiredWritersTakeNoMemoryAndRepeatNothing(t *testing.T) {
	const writerCount = 3 * minRetiredCount
	newWriterPart := func(index int, sequence uint64) ordering.Record {
		var layout record.Part
		if index > 0 && sequence == 1 {
			layout.Predecessor = record.RequestID{Writer: record.Digest{1, byte(index - 1), byte((index - 1) >> 8)}, Sequence: 1}
		}
		part := newPart(1, sequence, layout)
		part.Request.Writer = record.Digest{1, byte(index), byte(index >> 8)}
		return part
	}
	a := NewAssembler(Progress{})
	defer a.Close()
	expectGroups := func(part ordering.Record, expected int) {
		t.Helper()
		err, actual := a.Add(part), 0
		for group, _ := a.TakeGroup(); group != nil; group, _ = a.TakeGroup() {
			actual++
		}
		if a.IsRetirementDue() {
			a.RetireIdleWriters(100)
		}
		if err != nil || actual != expected || len(a.writers) > minRetiredCount+4 {
			t.Fatalf("part %v gives %d groups, %v with %d writers in memory; expected %d", part.Request, actual, err, len(a.writers), expected)
		}
	}
	expectGroups(parsePart("a2"), 0)
	for _, pass := range []struct {
		sequence uint64
		expected int
	}{{1, 1}, {1, 0}, {2, 1}} {
		for index := range writerCount {
			expectGroups(newWriterPart(index, pass.sequence), pass.expected)
		}
	}
	expectGroups(parsePart("a1"), 2)
}

func TestPartsBehindAGapStayWithinTheMemoryLimit(t *testing.T) {
	const partCount, memoryLimit = 5000, 100
	a := NewAssembler(Progress{})
	defer a.Close()
	a.SkipsLostParts, a.MemoryLimit = true, memoryLimit
	for sequence := uint64(2); sequence <= partCount; sequence++ {
		if err := a.Add(newPart('a', sequence, record.Part{ReceiptCount: sequence - 1})); err != nil {
			t.Fatal(err)
		}
	}
	for range lossScanCount {
		_, _ = a.EndScan()
	}
	for sequence := uint64(2); sequence <= partCount; sequence++ {
		group, err := a.TakeGroup()
		if count := len(a.ordered[0].waiting); group == nil || group.Parts[0] != newPart('a', sequence, group.Layout) || count > memoryLimit {
			t.Fatalf("group = %+v, %v with %d parts in memory; expected part %d with at most %d", group, err, count, sequence, memoryLimit)
		}
	}
}

func TestFailedTemporaryFileIsNoLostPart(t *testing.T) {
	t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "missing"))
	a := newTestAssembler(t, Progress{}, true)
	for _, text := range []string{"a2", "a3", "a4r3", "a1"} {
		_ = a.Add(parsePart(text))
	}
	if _, err := a.TakeGroup(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("error = %v, expected that of the temporary file", err)
	}
}
