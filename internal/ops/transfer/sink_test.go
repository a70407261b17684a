package transfer

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestDirectWriterStoresExactBytes(t *testing.T) {
	content := make([]byte, (directWriteDepth+2)*directWriteBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	for _, size := range []int{0, 1, directWriteBytes - 1, directWriteBytes, len(content)} {
		for _, chunkBytes := range []int{999_983, len(content)} {
			file, err := os.Create(filepath.Join(t.TempDir(), "target"))
			if err != nil {
				t.Fatal(err)
			}
			writer := newDirectWriter(file, int64(size))
			for chunk := range slices.Chunk(content[:size], chunkBytes) {
				_, writeError := writer.Write(chunk)
				err = errors.Join(err, writeError)
			}
			err = errors.Join(err, writer.Close(), file.Close())
			if actual, _ := os.ReadFile(file.Name()); err != nil || !bytes.Equal(actual, content[:size]) {
				t.Errorf("chunk_bytes=%d: file has %d bytes, error = %v; expected the %d bytes written", chunkBytes, len(actual), err, size)
			}
		}
	}
}

func TestDirectWriterReportsFailedWrite(t *testing.T) {
	readOnly, err := os.Open(os.DevNull)
	if err != nil {
		t.Fatal(err)
	}
	defer readOnly.Close()
	writer := newDirectWriter(readOnly, 0)
	_, writeError := writer.Write(make([]byte, (directWriteDepth+1)*directWriteBytes))
	if closeError := writer.Close(); writeError == nil || closeError == nil {
		t.Errorf("errors = %v, %v; expected both Write and Close to fail", writeError, closeError)
	}
}
