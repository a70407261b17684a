package session

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/test/independent/history"
	"github.com/rivenmoor/chainstore/test/independent/payload"
)

const (
	// streamWindowBytes gives a frame above 32 KiB several parts.
	streamWindowBytes = 256 << 10
	// A writer pauses for burstInterval after each burstFrameCount frames.
	burstFrameCount = 5
	burstInterval   = 100 * time.Millisecond
)

// writeFrames passes the frames of operation from its FirstFrame on to write.
func writeFrames(operation *history.Operation, write func([]byte) error) error {
	for index := operation.FirstFrame; index < len(operation.Blobs); index++ {
		if err := write(operation.Blobs[index].Generate()); err != nil {
			return err
		}
		if index%burstFrameCount == 0 {
			time.Sleep(burstInterval)
		}
	}
	return nil
}

// recordAcknowledgment fails unless the receipts of frame have the checksums of its bytes, and it follows the previous one.
func recordAcknowledgment(operation *history.Operation, frame client.Acknowledgment) error {
	number := int(frame.Frame)
	if number >= len(operation.Blobs) || number != operation.AcknowledgedCount && (operation.AcknowledgedCount > 0 || number > operation.FirstFrame) {
		return fmt.Errorf("frame=%d is acknowledged out of order", number)
	}
	data := operation.Blobs[number].Generate()
	for _, receipt := range frame.Receipts {
		if receipt.Copies < 2 || int(receipt.Length) > len(data) || uint64(receipt.Checksum) != payload.ComputeChecksum(data[:receipt.Length]) {
			return fmt.Errorf("frame=%d has the wrong receipt %+v", number, receipt)
		}
		data = data[receipt.Length:]
	}
	if len(data) > 0 {
		return fmt.Errorf("the receipts of frame=%d lack %d bytes", number, len(data))
	}
	operation.AcknowledgedCount = number + 1
	return nil
}

func (d goDriver) streamFrames(ctx context.Context, operation *history.Operation) error {
	config := client.StreamConfig{WindowBytes: streamWindowBytes, OnAcknowledgment: func(frames []client.Acknowledgment) (err error) {
		for _, frame := range frames {
			err = cmp.Or(err, recordAcknowledgment(operation, frame))
		}
		return err
	}}
	stream, err := d.client.OpenStream(ctx, operation.Name, config)
	if err != nil {
		return err
	}
	return cmp.Or(writeFrames(operation, stream.WriteFrame), stream.Close())
}

// streamFrames continues with the frame that the command names. The end of ctx kills it.
func (d cliDriver) streamFrames(ctx context.Context, operation *history.Operation) error {
	var stderr strings.Builder
	command := d.target.newCommand(ctx, &stderr, "stream", operation.Name, "--framed", "--print-start", "--spool", operation.Spool, "--window", fmt.Sprint(streamWindowBytes))
	stdin, stdinError := command.StdinPipe()
	stdout, stdoutError := command.StdoutPipe()
	if err := cmp.Or(stdinError, stdoutError, command.Start()); err != nil {
		return newUnavailableError(err)
	}
	outputError := readAcknowledgments(operation, bufio.NewReader(stdout), stdin)
	_, _ = io.Copy(io.Discard, stdout) // The command reports a failure.
	return cmp.Or(outputError, describeExit(ctx, command, command.Wait(), &stderr))
}

// readAcknowledgments returns at the end of output, and ignores a line that a kill has torn.
func readAcknowledgments(operation *history.Operation, output *bufio.Reader, input io.WriteCloser) error {
	line, err := output.ReadBytes('\n')
	if err != nil {
		return nil
	}
	var start struct {
		NextFrame int `json:"next_frame"`
	}
	err = json.Unmarshal(line, &start)
	operation.FirstFrame, operation.HasFirstFrame = start.NextFrame, true
	go func() {
		defer input.Close()
		_ = writeFrames(operation, func(frame []byte) error { // The command reports a failure.
			_, err := input.Write(append(binary.LittleEndian.AppendUint64(nil, uint64(len(frame))), frame...))
			return err
		})
	}()
	for err == nil {
		if line, err = output.ReadBytes('\n'); err != nil {
			return nil
		}
		var frame client.Acknowledgment
		if err = json.Unmarshal(line, &frame); err == nil {
			err = recordAcknowledgment(operation, frame)
		}
	}
	return err
}

func (d cliDriver) listFrames(ctx context.Context, operation *history.Operation) error {
	output, err := d.target.RunCommand(ctx, nil, "cat", "--framed", operation.Name)
	for input := bytes.NewBuffer(output); err == nil && input.Len() > 0; {
		var length uint64
		if binary.Read(input, binary.LittleEndian, &length) != nil || length > uint64(input.Len()) {
			return errors.New("the output ends inside a frame")
		}
		operation.Blobs = append(operation.Blobs, payload.Identify(input.Next(int(length))))
	}
	return err
}
