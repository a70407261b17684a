package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func TestPositionHasOnlyConfirmedBlobs(t *testing.T) {
	const blobCount = 3
	for confirmations, expectedBlobCount := range map[string]int{"": 0, "999\n": 0, "1000\n": 1, "1000\r\n2999\n": 2, "3000": 3} {
		stdoutReader, stdout := io.Pipe()
		stdin, stdinWriter := io.Pipe()
		output := openTestOutput(t, stdout, false)
		output.needsConfirmations = true
		go func() {
			_, _ = io.Copy(io.Discard, stdoutReader)
			fmt.Fprint(stdinWriter, confirmations)
			stdinWriter.Close()
		}()
		err := output.run(t.Context(), stdin, func(context.Context) error {
			for index := range blobCount {
				if err := output.writeBlob(newOutputBlob(index)); err != nil {
					return err
				}
			}
			return protocol.DataLost
		})
		if actual := readSavedBytes(t, output); actual != expectedBlobCount*outputBlobBytes || !errors.Is(err, protocol.DataLost) {
			t.Errorf("after the confirmations %q, the position has %d bytes and run = %v; expected %d blobs and the writer's error", confirmations, actual, err, expectedBlobCount)
		}
	}
}

func TestOmittedObjectsTakeOneItemPerChain(t *testing.T) {
	const chainCount, objectsPerLine, line = 3, 999, "marker\n"
	output := openTestOutput(t, io.Discard, false)
	output.needsConfirmations = true
	var lastObjects [chainCount]int
	for index := range 2 * objectsPerLine {
		var data []byte
		if index%objectsPerLine == 0 {
			data = []byte(line)
		}
		chain := index % chainCount
		testutil.RequireNoError(t, output.writeItem(outputItem{addToPosition: func() { lastObjects[chain] = index }, chain: chain}, nil, data, false))
	}
	if len(output.unconsumed) != 2*chainCount {
		t.Errorf("unconsumed has %d items, expected %d", len(output.unconsumed), 2*chainCount)
	}
	for lineCount, expected := range [][chainCount]int{{}, {996, 997, 998}, {1995, 1996, 1997}} {
		testutil.RequireNoError(t, output.confirmBytes(int64(lineCount*len(line))))
		if lastObjects != expected {
			t.Errorf("after %d lines, the position has the objects %v, expected %v", lineCount, lastObjects, expected)
		}
	}
	testutil.RequireNoError(t, output.close())
}

func TestEndOfConfirmationsEndsABlockedOutput(t *testing.T) {
	output := openTestOutput(t, io.Discard, false)
	output.needsConfirmations = true
	waitForTestEnd := func(context.Context) error {
		<-t.Context().Done()
		return nil
	}
	testutil.RequireNoError(t, output.run(t.Context(), strings.NewReader(""), waitForTestEnd))
}
