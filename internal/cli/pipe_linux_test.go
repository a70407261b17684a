package cli

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"testing"
	"testing/iotest"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestPipeReaderReturnsEachByteOnce(t *testing.T) {
	expected := make([]byte, 3*pipeBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	for _, isBlocking := range []bool{false, true} {
		output, input, err := os.Pipe()
		testutil.RequireNoError(t, err)
		defer output.Close()
		if isBlocking {
			output.Fd()
		}
		written := make(chan error, 1)
		go func() {
			_, err := io.Copy(input, iotest.HalfReader(bytes.NewReader(expected)))
			written <- errors.Join(err, input.Close())
		}()
		reader, err := openFrameInput(output)
		testutil.RequireNoError(t, err)
		actual, err := io.ReadAll(reader)
		if _, isPipeReader := reader.(*pipeReader); errors.Join(err, <-written) != nil || !isPipeReader || !bytes.Equal(actual, expected) {
			t.Errorf("is_blocking=%t: %T returned %d bytes, %v; expected the input", isBlocking, reader, len(actual), err)
		}
	}
}
