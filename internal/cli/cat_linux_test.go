package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/platform"
	"github.com/rivenmoor/chainstore/internal/base/rangeset"
	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const outputBlobBytes = 1000

func newOutputBlob(index int) client.Blob {
	return client.Blob{File: "camera/file", Offset: int64(index * outputBlobBytes), Data: make([]byte, outputBlobBytes)}
}

func openTestOutput(t *testing.T, stdout io.Writer, isJSON bool) *blobOutput {
	output := newBlobOutput(stdout, isJSON, false, filepath.Join(t.TempDir(), "position"))
	testutil.RequireNoError(t, output.loadPosition())
	return output
}

func readSavedBytes(t *testing.T, output *blobOutput) int {
	encoded, err := os.ReadFile(output.positionPath)
	testutil.RequireNoError(t, err)
	var position struct{ Files map[string]rangeset.Set }
	testutil.RequireNoError(t, json.Unmarshal(encoded, &position))
	return int(position.Files["camera/file"].Length())
}

func TestPositionIsSavedWhileTheConsumerStalls(t *testing.T) {
	reader, writer := io.Pipe()
	output := openTestOutput(t, writer, false)
	done := make(chan error)
	go func() {
		for index := 0; output.writeBlob(newOutputBlob(index)) == nil; {
			index++
		}
		done <- output.close()
	}()
	defer func() {
		reader.Close()
		if err := <-done; !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("close = %v, expected io.ErrClosedPipe", err)
		}
	}()
	_, err := io.CopyN(io.Discard, reader, catBufferBytes)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, platform.PollUntil(t.Context(), time.Minute, func() error {
		if actual, expected := readSavedBytes(t, output), catBufferBytes/outputBlobBytes*outputBlobBytes; actual != expected {
			return fmt.Errorf("the position has %d bytes, expected %d", actual, expected)
		}
		return nil
	}))
}

// limitedWriter fails like a disk that has freeBytes left.
type limitedWriter struct {
	file      *os.File
	freeBytes int
}

func (w *limitedWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data[:min(len(data), w.freeBytes)])
	w.freeBytes -= count
	if err == nil && count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

func TestFullOutputEndsWithTheSavedPosition(t *testing.T) {
	const expectedBytes = 100 * outputBlobBytes
	file, err := os.Create(filepath.Join(t.TempDir(), "output"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	output := openTestOutput(t, file, false)
	output.stdout = &limitedWriter{file, expectedBytes + outputBlobBytes/2}
	for index := 0; output.writeBlob(newOutputBlob(index)) == nil; {
		index++
	}
	if err := output.close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("close = %v, expected ENOSPC", err)
	}
	info, err := file.Stat()
	testutil.RequireNoError(t, err)
	if savedBytes := readSavedBytes(t, output); savedBytes != expectedBytes || info.Size() != expectedBytes {
		t.Errorf("the position has %d bytes and the output %d, expected %d", savedBytes, info.Size(), expectedBytes)
	}
}

func TestOutputEndsWithTheSavedPositionIfSavingFails(t *testing.T) {
	const savedCount = 3
	file, err := os.Create(filepath.Join(t.TempDir(), "output"))
	testutil.RequireNoError(t, err)
	defer file.Close()
	output := openTestOutput(t, file, false)
	for index := range savedCount {
		testutil.RequireNoError(t, output.writeBlob(newOutputBlob(index)))
	}
	testutil.RequireNoError(t, errors.Join(output.buffered.Flush(), output.commitBlobs()))
	testutil.RequireNoError(t, os.RemoveAll(filepath.Dir(output.positionPath)))
	testutil.RequireNoError(t, output.writeBlob(newOutputBlob(savedCount)))
	if err := output.close(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("close = %v, expected the failure to save the position", err)
	}
	info, err := file.Stat()
	testutil.RequireNoError(t, err)
	if info.Size() != savedCount*outputBlobBytes {
		t.Errorf("the output has %d bytes, expected %d", info.Size(), savedCount*outputBlobBytes)
	}
}

func TestFailedSaveKeepsTheBytesOfAnotherWriter(t *testing.T) {
	const foreignText = "another stream"
	path := filepath.Join(t.TempDir(), "output")
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	testutil.RequireNoError(t, err)
	defer file.Close()
	output := openTestOutput(t, file, false)
	testutil.RequireNoError(t, os.RemoveAll(filepath.Dir(output.positionPath)))
	testutil.RequireNoError(t, errors.Join(output.writeBlob(newOutputBlob(0)), output.buffered.Flush()))
	_, err = file.WriteString(foreignText)
	testutil.RequireNoError(t, errors.Join(err, output.writeBlob(newOutputBlob(1))))
	if err := output.close(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("close = %v, expected the failure to save the position", err)
	}
	if actual, err := os.ReadFile(path); err != nil || !bytes.Contains(actual, []byte(foreignText)) {
		t.Errorf("the output has %d bytes, %v; expected it to contain %q", len(actual), err, foreignText)
	}
}

func TestResumedJSONStartsOnANewLine(t *testing.T) {
	for _, earlier := range []string{`{"file":"came`, "{}\n"} {
		path := filepath.Join(t.TempDir(), "output")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(earlier), 0o600))
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		testutil.RequireNoError(t, err)
		output := openTestOutput(t, file, true)
		testutil.RequireNoError(t, errors.Join(output.writeBlob(newOutputBlob(0)), output.close(), file.Close()))
		actual, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		if lines := bytes.Split(actual, []byte("\n")); len(lines) != 3 || !json.Valid(lines[1]) {
			t.Errorf("output after %q = %.80q, expected the blob on the second line", earlier, actual)
		}
	}
}

func TestUnprintableReceiptIsInTheError(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	err := (&environment{stdout: writer}).printReceipt(client.Receipt{File: "camera/file"}, nil)
	if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), "camera/file") {
		t.Errorf("printReceipt = %v, expected ErrUnavailable with the receipt", err)
	}
}

func TestUnprintableResultDoesNotDenyTheTransfer(t *testing.T) {
	reader, writer := io.Pipe()
	reader.Close()
	err := (&transferFlags{}).reportResult(&environment{stdout: writer}, transfer.Result{})
	if !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("reportResult = %v, expected ErrUnavailable", err)
	}
}

func TestPositionFileMayHaveByteOrderMark(t *testing.T) {
	const position = `{"version":1,"files":{"camera/file":[{"start":0,"end":1000}]}}`
	output := newBlobOutput(io.Discard, false, false, filepath.Join(t.TempDir(), "position"))
	testutil.RequireNoError(t, os.WriteFile(output.positionPath, []byte("\ufeff"+position+" \r\n"), 0o600))
	testutil.RequireNoError(t, output.loadPosition())
	if actual := readSavedBytes(t, output); actual != outputBlobBytes {
		t.Errorf("position has %d bytes, expected %d", actual, outputBlobBytes)
	}
}
