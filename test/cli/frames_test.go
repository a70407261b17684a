//go:build long

package cli

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestStreams(t *testing.T) {
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"frames of any size":    testFramesOfAnySize,
		"fixed and any frames":  testUnframedInput,
		"bad input":             testBadStreamInput,
		"position":              testFramePosition,
		"signal inside a frame": testSignalInsideAFrame,
		"killed writer":         testKilledStreamWriter,
		"new objects":           testNewObjects,
	})
}

func encodeFrames(frames ...string) string {
	var encoded []byte
	for _, frame := range frames {
		encoded = append(binary.LittleEndian.AppendUint64(encoded, uint64(len(frame))), frame...)
	}
	return string(encoded)
}

// decodeAcknowledgments requires consecutive frames from firstFrame on.
func decodeAcknowledgments(t testing.TB, output string, firstFrame int64) (frames []client.Acknowledgment) {
	t.Helper()
	for line := range strings.Lines(output) {
		frame := decodeJSON[client.Acknowledgment](t, line)
		if expected := firstFrame + int64(len(frames)); frame.Frame != expected || frame.Receipts == nil {
			t.Fatalf("line = %q, expected frame %d with receipts", line, expected)
		}
		frames = append(frames, frame)
	}
	return frames
}

func (s *shell) expectOutput(expected string, arguments ...string) {
	s.Helper()
	if actual := s.run(arguments...); actual != expected {
		s.Errorf("%q wrote %d bytes, expected %d others", arguments, len(actual), len(expected))
	}
}

func testFramesOfAnySize(s *shell) {
	frames := []string{"first", "", generateContent(1, 2304*2304*2), generateContent(2, client.MaxBlobBytes), generateContent(3, 70_000)}
	for index := range 500 {
		frames = append(frames, generateContent(byte(index), index%40))
	}
	for _, window := range []string{"256MiB", "1MiB"} {
		prefix := "any/" + window
		acknowledged := decodeAcknowledgments(s, s.newCommand("stream", prefix, "--framed", "--window", window).withInput(encodeFrames(frames...)).requireSuccess(), 0)
		if len(acknowledged) != len(frames) {
			s.Fatalf("%d frames are acknowledged, expected %d", len(acknowledged), len(frames))
		}
		for _, index := range []int{0, 1, 4, 300} {
			var actual string
			for _, receipt := range acknowledged[index].Receipts {
				data := s.run("read", receipt.File, fmt.Sprint(receipt.Offset), fmt.Sprint(receipt.Length))
				if client.ComputeChecksum([]byte(data)) != receipt.Checksum || receipt.Copies != 3 {
					s.Errorf("receipt %+v does not match its bytes", receipt)
				}
				actual += data
			}
			if actual != frames[index] {
				s.Errorf("the receipts of frame %d have %d other bytes", index, len(actual))
			}
		}
		s.expectOutput(encodeFrames(frames...), "cat", prefix, "--framed")
		s.expectOutput(strings.Join(frames, ""), "cat", prefix)
		var decoded []string
		for line := range strings.Lines(s.run("cat", prefix, "--json")) {
			decoded = append(decoded, string(decodeJSON[client.Blob](s, line).Data))
		}
		if !slices.Equal(decoded, frames) {
			s.Errorf("cat --json has %d lines, expected one for each of %d frames", len(decoded), len(frames))
		}
	}
}

func testUnframedInput(s *shell) {
	s.newCommand("stream", "fixed", "--frame-size", "3").withInput("abcdef").requireSuccess()
	s.newCommand("append", "fixed").withInput("blob").requireSuccess()
	s.expectOutput(encodeFrames("abc", "def", "blob"), "cat", "fixed", "--framed")
	content := generateContent(4, 3<<20)
	s.newCommand("stream", "arrivals").withInput(content).requireSuccess()
	s.expectOutput(content, "cat", "arrivals")
	if actual, expected := s.newCommand("stream", "empty", "--print-start", "--window", "1MiB").withInput("").requireSuccess(), `{"next_frame":0,"window_bytes":1048576}`+"\n"; actual != expected {
		s.Errorf("stdout = %q, expected %q", actual, expected)
	}
}

func testBadStreamInput(s *shell) {
	large := encodeFrames(generateContent(5, 20<<20))
	for index, rest := range []string{"\x05\x00", encodeFrames("frame")[:8], encodeFrames("frame")[:10], large[:len(large)-1], "plain text"} {
		prefix := fmt.Sprint("bad/", index)
		c := s.newCommand("stream", prefix, "--framed").withInput(encodeFrames("whole") + rest)
		c.requireFailure("invalid argument", "frame 1")
		if acknowledged := decodeAcknowledgments(s, c.stdout.String(), 0); len(acknowledged) != 1 {
			s.Errorf("%d frames are acknowledged, expected the whole one", len(acknowledged))
		}
		s.expectOutput("whole", "cat", prefix)
	}
	s.newCommand("stream", "bad/fixed", "--frame-size", "2").withInput("abc").requireFailure("invalid argument", "inside frame 1")
	s.expectOutput("ab", "cat", "bad/fixed")
	for _, flags := range [][]string{{"--frame-size", "0"}, {"--frame-size", "x"}, {"--window", "1"}, {"--framed", "--frame-size", "1"}, {"--spool", ""}, {"--spool-size", "1GiB"}} {
		s.newCommand(append([]string{"stream", "bad/flags"}, flags...)...).withInput("x").requireFailure("invalid argument")
	}
	s.newCommand("cat", "bad/fixed", "--framed", "--json").requireFailure("invalid argument", "--framed")
	c := s.newCommand("stream", "bad/spool", "--framed", "--spool", "spool", "--spool-size", "1MiB", "--print-start").withInput(encodeFrames("whole") + large[:100])
	c.requireFailure("too large", "spool")
	s.expectOutput("whole", "cat", "bad/spool")
	s.newCommand("stream", "bad/other", "--spool", "spool").withInput("x").requireFailure("invalid argument", `"bad/spool"`)
}

// startWithPipes starts c, whose stdin stays open.
func (c *command) startWithPipes() (stdin io.WriteCloser, stdout *bufio.Reader) {
	c.Stdout = nil
	stdin, stdinError := c.StdinPipe()
	output, stdoutError := c.StdoutPipe()
	testutil.RequireNoError(c.t, errors.Join(stdinError, stdoutError, c.Start()))
	return stdin, bufio.NewReader(output)
}

func testFramePosition(s *shell) {
	writer := s.newCommand("stream", "position", "--framed")
	stdin, acknowledgments := writer.startWithPipes()
	for round := range 3 {
		follower := s.newCommand("cat", "position", "--framed", "--follow", "--position-file", "position.json")
		_, output := follower.startWithPipes()
		for range 3 {
			frames := []string{fmt.Sprint("round ", round), "", generateContent(byte(round), 9<<20), "a", "b", "c"}
			expected := encodeFrames(frames...)
			_, err := io.WriteString(stdin, expected)
			for range frames {
				_, lineError := acknowledgments.ReadString('\n')
				testutil.RequireNoError(s, errors.Join(err, lineError))
			}
			actual := make([]byte, len(expected))
			if _, err := io.ReadFull(output, actual); err != nil || string(actual) != expected {
				s.Fatalf("the follower of round %d wrote other bytes, %v", round, err)
			}
		}
		testutil.RequireNoError(s, follower.Process.Signal(syscall.SIGTERM))
		follower.requireSuccess()
	}
	testutil.RequireNoError(s, stdin.Close())
	writer.requireSuccess()
	s.expectOutput("", "cat", "position", "--position-file", "position.json")
}

// testSignalInsideAFrame stops a follower whose consumer has read one byte of a frame of several parts.
func testSignalInsideAFrame(s *shell) {
	frames := []string{generateContent(1, 20<<20), generateContent(2, 20<<20)}
	s.newCommand("stream", "signal", "--framed").withInput(encodeFrames(frames...)).requireSuccess()
	follower := s.newCommand("cat", "signal", "--framed", "--follow", "--position-file", "position.json")
	_, output := follower.startWithPipes()
	_, err := output.Peek(1)
	testutil.RequireNoError(s, errors.Join(err, follower.Process.Signal(syscall.SIGTERM)))
	first, err := io.ReadAll(output)
	testutil.RequireNoError(s, err)
	follower.requireSuccess()
	if actual := string(first) + s.run("cat", "signal", "--framed", "--position-file", "position.json"); actual != encodeFrames(frames...) {
		s.Errorf("the two runs wrote %d and %d bytes, expected each frame once", len(first), len(actual)-len(first))
	}
}

// testKilledStreamWriter continues with the frame that each new process names.
func testKilledStreamWriter(s *shell) {
	var frames []string
	for index := range 600 {
		frames = append(frames, generateContent(byte(index), []int{100, 4096, 300_000}[index%3]+index))
	}
	for _, killedFrame := range []int64{0, 100, 101, 300, 599, 600} {
		writer := s.newCommand("stream", "killed", "--framed", "--spool", "spool", "--spool-size", "8MiB", "--print-start")
		stdin, stdout := writer.startWithPipes()
		line, err := stdout.ReadString('\n')
		testutil.RequireNoError(s, err)
		nextFrame := decodeJSON[map[string]int](s, line)["next_frame"]
		if killedFrame == 0 {
			s.newCommand("stream", "killed", "--spool", "spool").withInput("").requireFailure("unavailable", "another writer")
		}
		go func() {
			_, _ = io.WriteString(stdin, encodeFrames(frames[nextFrame:]...)) // The process may be killed.
			stdin.Close()
		}()
		for line, err = stdout.ReadString('\n'); err == nil; line, err = stdout.ReadString('\n') {
			if decodeJSON[client.Acknowledgment](s, line).Frame >= killedFrame {
				_ = writer.Process.Kill() // It may have exited.
				break
			}
		}
		if exitCode := writer.waitForExit(); exitCode > 0 {
			s.Fatalf("exit code = %d, stderr = %q", exitCode, &writer.stderr)
		}
	}
	s.expectOutput(encodeFrames(frames...), "cat", "killed", "--framed")
	if entries, err := os.ReadDir(filepath.Join(s.directory, "spool")); err != nil || len(entries) != 4 {
		s.Errorf("the spool has %v, %v; expected its lock, its marks, its tombstone and one segment", entries, err)
	}
}

func testNewObjects(s *shell) {
	putObject := func(name string) { s.newCommand("put", "-", name).withInput("content").requireSuccess() }
	for round := range 3 {
		putObject(fmt.Sprintf("runs/%d/0/DONE", round))
		follower := s.newCommand("ls", "-r", "runs/", "--follow", "--json", "--include", "DONE", "--position-file", "position.json")
		_, output := follower.startWithPipes()
		for index := range 3 {
			expected := fmt.Sprintf("runs/%d/%d/DONE", round, index)
			if index > 0 {
				putObject(expected + ".not")
				putObject(expected)
			}
			line, err := output.ReadString('\n')
			testutil.RequireNoError(s, err)
			if actual := decodeJSON[client.Object](s, line).Name; actual != expected {
				s.Fatalf("name = %q, expected %q", actual, expected)
			}
		}
		testutil.RequireNoError(s, follower.Process.Signal(syscall.SIGTERM))
		follower.requireSuccess()
	}
	s.newCommand("ls", "-r", "runs/", "--follow", "--include", "*.not", "--position-file", "position.json").requireFailure("invalid argument", `"DONE"`)
	s.newCommand("ls", "-r", "other/", "--follow", "--include", "DONE", "--position-file", "position.json").requireFailure("invalid argument", `"runs/"`)
	s.newCommand("cat", "runs", "--position-file", "position.json").requireFailure("invalid argument", "version")
	s.newCommand("ls", "runs/", "--follow").requireFailure("invalid argument", "-r")
	s.newCommand("ls", "-r", "runs/", "--include", "DONE").requireFailure("invalid argument", "--follow")
}
