package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const (
	smallBlobBytes = 1000
	stagedBytes    = 20*smallBlobBytes + 500
)

// memoryCheckpoint returns earlier lines to Read, and collects them with the new ones.
type memoryCheckpoint struct {
	io.Reader
	mutex sync.Mutex
	lines []byte
}

func newMemoryCheckpoint(lines []byte) *memoryCheckpoint {
	return &memoryCheckpoint{Reader: bytes.NewReader(lines), lines: slices.Clone(lines)}
}

func (m *memoryCheckpoint) Write(line []byte) (int, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lines = append(m.lines, line...)
	return len(line), nil
}

func (m *memoryCheckpoint) copyLines() []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.lines)
}

func connectWithSmallBlobs(t *testing.T) (*client.Client, string) {
	c, prefix := connectTest(t)
	c.SetObjectLayout(manifest.Layout{InlineBytes: 10, BlobBytes: smallBlobBytes, RootPointers: 2, IndexPointers: 3})
	return c, prefix
}

func stageContent(t *testing.T, c *client.Client, name string, content []byte) (lines []byte) {
	checkpoint := newMemoryCheckpoint(nil)
	requireSuccess(t, c.StageObject(t.Context(), name, bytes.NewReader(content), checkpoint))
	client.ExpectCode(t, dropValue(c.StatObject(t.Context(), name)), client.ErrNotFound)
	return checkpoint.copyLines()
}

// resumeUpload checks the object's content, and returns the content bytes that were sent.
func resumeUpload(t *testing.T, c *client.Client, name string, content, lines []byte) int {
	t.Helper()
	var sentBytes atomic.Int64
	countBytes := client.WithRateLimit(func(_ context.Context, sizeBytes int) error {
		sentBytes.Add(int64(sizeBytes))
		return nil
	})
	requireSuccess(t, dropValue(c.PutObject(t.Context(), name, bytes.NewReader(content), client.WithCheckpoint(newMemoryCheckpoint(lines)), countBytes)))
	if actual, err := client.ReadObjectRange(t, c, name, 0, len(content)); err != nil || !bytes.Equal(actual, content) {
		t.Fatalf("object has %d other bytes, %v", len(actual), err)
	}
	return int(sentBytes.Load())
}

func TestResumedUploadSendsOnlyChangedBlobs(t *testing.T) {
	c, prefix := connectWithSmallBlobs(t)
	original := client.GenerateBytes(stagedBytes)
	testCases := map[string]struct {
		content  []byte
		expected int
	}{
		"unchanged":          {original, 0},
		"appended":           {slices.Concat(original, []byte("line")), 4},
		"truncated":          {original[:2500], 500},
		"header rewritten":   {slices.Concat([]byte("new header"), original[10:]), smallBlobBytes},
		"equal checksum":     {testutil.BuildCollision(original, 5100), smallBlobBytes},
		"different contents": {slices.Concat([]byte("x"), original), stagedBytes + 1},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			lines := stageContent(t, c, prefix+"/"+name, original)
			if actual := resumeUpload(t, c, prefix+"/"+name, testCase.content, lines); actual != testCase.expected {
				t.Errorf("sent bytes = %d, expected %d", actual, testCase.expected)
			}
		})
	}
}

// The first digits of a line.
const (
	receiptKind = "01"
	requestKind = "02"
)

func selectLines(lines []byte, kind string) (selected []byte) {
	for line := range bytes.FieldsSeq(lines) {
		if bytes.HasPrefix(line, []byte(kind)) {
			selected = fmt.Appendf(selected, "\n%s\n", line)
		}
	}
	return selected
}

// failingCheckpoint fails for each line of failedKind, as if the process were killed there. It keeps only request lines.
type failingCheckpoint struct {
	*memoryCheckpoint
	failedKind string
}

func (f failingCheckpoint) Write(line []byte) (int, error) {
	_, _ = f.memoryCheckpoint.Write(selectLines(line, requestKind)) // It never fails.
	if len(selectLines(line, f.failedKind)) > 0 {
		return 0, io.ErrClosedPipe
	}
	return len(line), nil
}

func TestResumedUploadFindsBlobsWithoutReceipts(t *testing.T) {
	c, prefix := connectWithSmallBlobs(t)
	original := client.GenerateBytes(smallBlobBytes / 2)
	testCases := map[string]struct {
		// failedKinds has one element for each failed attempt.
		failedKinds []string
		content     []byte
		expected    int
	}{
		"unchanged":      {[]string{receiptKind}, original, 0},
		"appended":       {[]string{receiptKind}, slices.Concat(original, []byte("line")), 4},
		"equal checksum": {[]string{receiptKind}, testutil.BuildCollision(original, 100), len(original)},
		"never sent":     {[]string{requestKind}, original, len(original)},
		"second attempt": {[]string{requestKind, receiptKind}, original, 0},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			var lines []byte
			for _, failedKind := range testCase.failedKinds {
				checkpoint := failingCheckpoint{newMemoryCheckpoint(lines), failedKind}
				if err := c.StageObject(t.Context(), prefix+"/"+name, bytes.NewReader(original), checkpoint); !errors.Is(err, io.ErrClosedPipe) {
					t.Fatalf("error = %v, expected %v", err, io.ErrClosedPipe)
				}
				lines = checkpoint.copyLines()
			}
			// These appends make the servers forget every acknowledged request ID. Writer IDs differ by name, so they use the same one.
			laterLines := stageContent(t, c, prefix+"/"+name, client.GenerateBytes(200*smallBlobBytes))
			for line := range bytes.FieldsSeq(lines) {
				// In hexadecimal, the writer follows the kind, the offset 0, the key and the tag.
				const writerStart, writerDigits = 2 * (1 + 1 + 16 + 16), 2 * 16
				if writer := line[writerStart:][:writerDigits]; bytes.Contains(laterLines, writer) {
					t.Errorf("later appends use writer %s, and so acknowledge its request without a recorded receipt", writer)
				}
			}
			if actual := resumeUpload(t, c, prefix+"/"+name, testCase.content, lines); actual != testCase.expected {
				t.Errorf("sent bytes = %d, expected %d", actual, testCase.expected)
			}
		})
	}
}

func TestDamagedCheckpointCostsOnlyTime(t *testing.T) {
	c, prefix := connectWithSmallBlobs(t)
	content := client.GenerateBytes(20 * smallBlobBytes)
	testCases := map[string]struct {
		damage   func(lines []byte) []byte
		expected int
	}{
		"torn last line": {func(lines []byte) []byte { return lines[:len(lines)-9] }, smallBlobBytes},
		"one wrong digit": {func(lines []byte) []byte {
			return slices.Concat(lines[:101], []byte{"01"[1-lines[101]&1]}, lines[102:])
		}, smallBlobBytes},
		"leading garbage":  {func(lines []byte) []byte { return slices.Concat(client.GenerateBytes(5000), lines) }, 0},
		"zeros":            {func(lines []byte) []byte { return make([]byte, len(lines)) }, len(content)},
		"another object's": {func([]byte) []byte { return stageContent(t, c, prefix+"/foreign", content) }, len(content)},
	}
	for name, testCase := range testCases {
		t.Run(name, func(t *testing.T) {
			lines := testCase.damage(selectLines(stageContent(t, c, prefix+"/"+name, content), receiptKind))
			if actual := resumeUpload(t, c, prefix+"/"+name, content, lines); actual != testCase.expected {
				t.Errorf("sent bytes = %d, expected %d", actual, testCase.expected)
			}
		})
	}
}

func TestFailedUploadResumesWithAnotherBlobSize(t *testing.T) {
	c, name := connectWithSmallBlobs(t)
	content := client.GenerateBytes(200 * smallBlobBytes)
	checkpoint := newMemoryCheckpoint(nil)
	failure := errors.New("source failed")
	source := io.MultiReader(bytes.NewReader(content[:170*smallBlobBytes]), iotest.ErrReader(failure))
	if _, err := c.PutObject(t.Context(), name, source, client.WithCheckpoint(checkpoint)); !errors.Is(err, failure) {
		t.Fatalf("error = %v, expected %v", err, failure)
	}
	c.SetObjectLayout(manifest.Layout{InlineBytes: 10, BlobBytes: 7777, RootPointers: 2, IndexPointers: 3})
	lines := selectLines(checkpoint.copyLines(), receiptKind)
	recordedCount := len(bytes.Fields(lines))
	if actual, expected := resumeUpload(t, c, name, content, lines), len(content)-recordedCount*smallBlobBytes; actual != expected || recordedCount < 100 {
		t.Errorf("sent bytes = %d with %d recorded blobs, expected %d and at least 100", actual, recordedCount, expected)
	}
}

func TestCompareObject(t *testing.T) {
	c, prefix := connectWithSmallBlobs(t)
	modificationTime := time.Date(1969, 7, 20, 20, 17, 0, 1, time.UTC)
	for name, content := range map[string][]byte{prefix + "/inline": []byte("123456789"), prefix + "/blobs": client.GenerateBytes(stagedBytes)} {
		client.ExpectCode(t, dropValue(c.CompareObject(t.Context(), name, bytes.NewReader(content))), client.ErrNotFound)
		var putCopies, compareCopies int
		expected, err := c.PutObject(t.Context(), name, bytes.NewReader(content), client.WithModificationTime(modificationTime), client.ReportCopies(&putCopies))
		requireSuccess(t, err)
		actual, err := c.CompareObject(t.Context(), name, bytes.NewReader(content), client.ReportCopies(&compareCopies))
		if err != nil || actual != expected || actual.ModificationTime != modificationTime || putCopies != 3 || compareCopies != 3 {
			t.Errorf("object = %+v, %v with %d and %d copies; expected %+v with 3", actual, err, putCopies, compareCopies, expected)
		}
		for _, other := range [][]byte{nil, content[1:], slices.Concat(content, []byte{0}), testutil.BuildCollision(content, 0)} {
			client.ExpectCode(t, dropValue(c.CompareObject(t.Context(), name, bytes.NewReader(other))), client.ErrWritten)
		}
	}
}
