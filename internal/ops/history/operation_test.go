package history

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

func encodeOperations(t testing.TB, operations []Operation) string {
	t.Helper()
	var output strings.Builder
	writer := NewWriter(&output)
	for _, operation := range operations {
		writer.Write(operation)
	}
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	return output.String()
}

func TestReadReturnsWhatWasWritten(t *testing.T) {
	expected := []Operation{withKey(newAppend(1<<63+1, 0)), newRead(3, flipByte(newPayload(1), 100)), newChunkListing(newChunk(1, 0))}
	text := "\ufeff" + strings.ReplaceAll(encodeOperations(t, expected), "\n", "\r\n\r\n")
	actual, err := Read(strings.NewReader(text))
	if difference := cmp.Diff(expected, actual); err != nil || difference != "" {
		t.Errorf("Read: error %v, difference:\n%s", err, difference)
	}
}

func TestReadNamesTheInvalidLine(t *testing.T) {
	for _, line := range []string{`{"kind":`, `{"kind":"delete"}`, `{"kind":"read","start":2,"end":1}`, `{"kind":"read","data":[{"length":9,"literal":"AA=="}]}`} {
		if _, err := Read(strings.NewReader("\n" + line)); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("Read(%s) = %v, expected an error about line 2", line, err)
		}
	}
}

func FuzzReadAndCheck(f *testing.F) {
	f.Add(encodeOperations(f, []Operation{newAppend(1, 0), newRead(0, newPayload(1)), newChunkListing(newChunk(1, 0)), newPut(1), newGet(1)}))
	f.Fuzz(func(_ *testing.T, text string) {
		if operations, err := Read(strings.NewReader(text)); err == nil {
			_ = Check(operations, 0).Err()
		}
	})
}

func FuzzEncodeSpansIsLossless(f *testing.F) {
	f.Add(slices.Concat(newPayload(1)[5:], newPayload(2)[:3], newPayload(3)[:40], make([]byte, 50)))
	f.Fuzz(func(t *testing.T, expected []byte) {
		var actual []byte
		for _, span := range encodeSpans(expected) {
			for index := range span.Length {
				actual = append(actual, span.getByte(index))
			}
		}
		if !bytes.Equal(actual, expected) {
			t.Errorf("decoded spans = %x, expected %x", actual, expected)
		}
	})
}

func TestEncodeSpansIdentifiesPayloads(t *testing.T) {
	actual := encodeSpans(slices.Concat(newPayload(1)[5:], newPayload(2)[:100]))
	expected := []Span{{Length: blobBytes - 5, Seed: 1, Position: 5}, {Length: 100, Seed: 2}}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
}
