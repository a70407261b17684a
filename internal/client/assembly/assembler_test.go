package assembly

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/client/ordering"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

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
// "r2" states 2 receipts, and "p2" names part 2 of writer a as its predecessor.
func parsePart(text string) ordering.Record {
	layout := record.Part{Continues: strings.Contains(text, "+")}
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
	return part
}

// runScript adds parts and ends a scan at each "|". It returns the frames, and "?" for a suspected loss.
func runScript(script string) (output []string, err error) {
	a := NewAssembler(Progress{})
	for field := range strings.FieldsSeq(script) {
		if field == "|" {
			isSuspected, err := a.EndScan()
			if err != nil {
				return output, err
			}
			if isSuspected {
				output = append(output, "?")
			}
			continue
		}
		if err := a.Add(parsePart(field)); err != nil {
			return output, err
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
	for seed := range uint64(300) {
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
			a := NewAssembler(progress.Clone())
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
