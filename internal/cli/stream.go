package cli

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"sync"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/deployment"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

const (
	// frameHeaderBytes is the size of the little-endian length that precedes a frame with --framed.
	frameHeaderBytes = 8
	// frameBufferBytes is small, so that most of a large frame goes from stdin straight into its parts.
	frameBufferBytes = 64 << 10
	// pipeBytes is the largest pipe that Linux gives every user by default.
	pipeBytes = 1 << 20
)

type streamCommand struct {
	Prefix    string  `arg:"" help:"Exact prefix."`
	FrameSize *string `xor:"framing" placeholder:"SIZE" help:"Frames of that size, such as 4096 or 8MiB. By default, a frame is whatever has arrived."`
	Framed    bool    `xor:"framing" help:"Each frame follows its length as 8 little-endian bytes."`
	Window    *string `placeholder:"SIZE" help:"Memory for frames without a receipt (default: 256MiB, or a quarter of the cgroup's limit). A frame may be larger."`
	// Spool keeps the unacknowledged frames through a crash or a long outage. It is off, because it needs a local disk, which
	// then limits the rate. Set it if the producer can neither wait nor repeat frames. See journal/streams.md.
	Spool         *string       `placeholder:"DIRECTORY" help:"Sync each frame there first, and keep it until it is acknowledged. The next run sends what is left."`
	SpoolSize     *string       `placeholder:"SIZE" help:"Stop reading stdin while the spool has that much (default: 16GiB)."`
	OutageTimeout time.Duration `placeholder:"DURATION" help:"Fail if a part has no receipt for that long. By default, the stream waits out every outage."`
	PrintStart    bool          `help:"Print a line of JSON with next_frame and window_bytes first."`
	clientFlags
}

// readSizeFlag returns 0 for a flag that is absent.
func readSizeFlag(name string, value *string) (int64, error) {
	if value == nil {
		return 0, nil
	}
	sizeBytes, err := deployment.ParseSize(*value)
	if err != nil || sizeBytes == 0 || sizeBytes > math.MaxInt {
		return 0, protocol.Errorf(protocol.InvalidArgument, "%s is %q, expected a positive size such as 4096, 64KiB or 8MiB", name, *value)
	}
	return int64(sizeBytes), nil
}

func (c *streamCommand) Run(env *environment) error {
	frameBytes, frameError := readSizeFlag("--frame-size", c.FrameSize)
	windowBytes, windowError := readSizeFlag("--window", c.Window)
	spoolBytes, spoolSizeError := readSizeFlag("--spool-size", c.SpoolSize)
	spoolPath, spoolError := readOptionalFlag("--spool", c.Spool)
	switch err := cmp.Or(frameError, windowError, spoolSizeError, spoolError); {
	case err != nil:
		return err
	case c.SpoolSize != nil && spoolPath == "":
		return protocol.Errorf(protocol.InvalidArgument, "--spool-size needs --spool")
	case isClosedStream(env.stdin):
		return protocol.Errorf(protocol.InvalidArgument, "stdin is closed or a read-write /dev/null; to send only the spool, redirect it with </dev/null")
	}
	input, err := openFrameInput(env.stdin)
	if err != nil {
		return err
	}
	output := &streamOutput{env: env}
	config := client.StreamConfig{
		WindowBytes: int(windowBytes), SpoolDirectory: spoolPath, SpoolBytes: spoolBytes, OutageTimeout: c.OutageTimeout,
		OnAcknowledgment: output.printAcknowledgments, OnWarning: output.printWarning,
	}
	return c.withClient(func(store *client.Client) error {
		stream, err := c.openStream(store, config, output)
		if err != nil {
			return err
		}
		// A read of stdin can outlast the stream.
		result := make(chan error, 1)
		go func() {
			err := c.copyFrames(stream, input, frameBytes)
			result <- cmp.Or(ignoreEqual(stream.Close(), err), err)
		}()
		select {
		case err = <-result:
			return err
		case <-stream.Done():
		}
		if err := stream.Err(); err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			return err
		}
		return <-result
	})
}

// ignoreEqual returns err, unless it is the cause of described.
func ignoreEqual(err, described error) error {
	if errors.Is(described, err) {
		return nil
	}
	return err
}

// openStream says where the stream starts, before the acknowledgments of a spool's frames.
func (c *streamCommand) openStream(store *client.Client, config client.StreamConfig, output *streamOutput) (*client.Stream, error) {
	output.mutex.Lock()
	defer output.mutex.Unlock()
	stream, err := store.OpenStream(output.env.ctx, c.Prefix, config)
	switch {
	case err != nil:
	case c.PrintStart:
		err = output.env.printJSON(map[string]int64{"next_frame": stream.NextFrame(), "window_bytes": int64(stream.WindowBytes())})
	case c.Spool != nil:
		fmt.Fprintf(output.env.stderr, "next frame: %d\n", stream.NextFrame())
	}
	return stream, err
}

// copyFrames writes the frames of input. frameBytes is 0 unless they have a fixed size.
func (c *streamCommand) copyFrames(stream *client.Stream, input io.Reader, frameBytes int64) error {
	if !c.Framed && frameBytes == 0 {
		return copyArrivals(stream, input)
	}
	buffered := bufio.NewReaderSize(input, frameBufferBytes)
	for {
		if _, err := buffered.Peek(1); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		err := copyFrame(stream, buffered, frameBytes)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			refusal := protocol.Errorf(protocol.InvalidArgument, "stdin ended inside frame %d, which is not stored", stream.NextFrame())
			return fmt.Errorf("%w (%w)", refusal, err)
		} else if err != nil {
			return err
		}
	}
}

// copyFrame writes the next frame of input. If frameBytes is 0, its length precedes it.
func copyFrame(stream *client.Stream, input *bufio.Reader, frameBytes int64) error {
	if frameBytes == 0 {
		header, err := input.Peek(frameHeaderBytes)
		if errors.Is(err, io.EOF) {
			return io.ErrUnexpectedEOF
		} else if err != nil {
			return err
		}
		length := binary.LittleEndian.Uint64(header)
		// Text, or a length of another size or byte order, would otherwise be stored for as long as it arrives.
		if length > protocol.MaxReservationBytes {
			return protocol.Errorf(protocol.InvalidArgument, "frame %d has the length %d, expected at most 1 TiB as 8 little-endian bytes", stream.NextFrame(), length)
		}
		frameBytes = int64(length)
		_, _ = input.Discard(frameHeaderBytes) // They are buffered.
	}
	if frameBytes > int64(input.Buffered()) {
		return stream.CopyFrame(input, frameBytes)
	}
	frame, _ := input.Peek(int(frameBytes))
	_, _ = input.Discard(len(frame))
	return stream.WriteFrame(frame)
}

// copyArrivals writes the result of each read as a frame.
func copyArrivals(stream *client.Stream, input io.Reader) error {
	frame := make([]byte, pipeBytes)
	for {
		count, readError := input.Read(frame)
		if count > 0 {
			if err := stream.WriteFrame(frame[:count]); err != nil {
				return err
			}
		}
		if readError != nil {
			return ignoreEqual(readError, io.EOF)
		}
	}
}

// streamOutput prints what a stream reports. It is safe for concurrent use.
type streamOutput struct {
	env *environment
	// mutex guards stdout and lines, and warningMutex stderr.
	mutex, warningMutex sync.Mutex
	lines               []byte
}

func (o *streamOutput) printWarning(err error) {
	o.warningMutex.Lock()
	defer o.warningMutex.Unlock()
	if errors.Is(err, client.ErrDataLost) {
		fmt.Fprintln(o.env.stderr, "warning:", err)
	} else {
		fmt.Fprintln(o.env.stderr, "warning: the stream waits:", err)
	}
}

// printAcknowledgments writes the JSON of each frame as one line. Package json would take longer than storing a small frame.
func (o *streamOutput) printAcknowledgments(frames []client.Acknowledgment) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	lines := o.lines[:0]
	var file string
	var quotedFile []byte
	for _, frame := range frames {
		lines = append(strconv.AppendInt(append(lines, `{"frame":`...), frame.Frame, 10), `,"receipts":[`...)
		for index, receipt := range frame.Receipts {
			if receipt.File != file {
				file = receipt.File
				quotedFile, _ = json.Marshal(file) // Every string has an encoding.
			}
			if index > 0 {
				lines = append(lines, ',')
			}
			lines = append(append(lines, `{"file":`...), quotedFile...)
			lines = strconv.AppendInt(append(lines, `,"offset":`...), receipt.Offset, 10)
			lines = strconv.AppendInt(append(lines, `,"length":`...), receipt.Length, 10)
			lines = append(append(lines, `,"checksum":"`...), receipt.Checksum.String()...)
			lines = append(strconv.AppendInt(append(lines, `","copies":`...), int64(receipt.Copies), 10), '}')
		}
		lines = append(lines, "]}\n"...)
	}
	o.lines = lines
	_, err := o.env.stdout.Write(lines)
	return err
}
