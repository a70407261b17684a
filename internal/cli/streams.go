package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"runtime"
	"slices"
	"strings"
	"text/tabwriter"

	"golang.org/x/term"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
)

// standardStream is the PATH argument that selects stdin or stdout.
const standardStream = "-"

// sourceFlags are the flags of the commands that read local files.
type sourceFlags struct {
	// AssumeClosed allows uploads where the kernel reports no writers. It is off, because an idle writer's fragment would take
	// the name permanently. Turn it on if no writer can be idle. See journal/bugs/K6.md.
	AssumeClosed bool `env:"CHAINSTORE_ASSUME_CLOSED" help:"Accept a file whose writers are hidden, as on NFS, overlayfs, macOS or in another account, once it is unchanged for 2 s."`
}

// openInput returns input as a reader that does not block after a signal. If input is a
// stored file, the reader fails unless that file has no writer and stays unchanged.
func (e *environment) openInput(input io.Reader, flags sourceFlags) (io.ReadCloser, error) {
	if file, isFile := input.(*os.File); isFile && transfer.IsStoredFile(file) {
		return transfer.NewStableReader(file, flags.AssumeClosed)
	}
	return transfer.NewStreamReader(e.ctx, input), nil
}

// isClosedStdin reports whether path selects stdin, and that was closed at the start.
func (e *environment) isClosedStdin(path string) bool {
	return slices.Contains([]string{standardStream, "/dev/stdin", "/dev/fd/0", "/proc/self/fd/0"}, path) && isClosedStream(e.stdin)
}

// isClosedStream reports whether a standard stream was closed at the start. The Go runtime replaces a closed
// descriptor with a read-write /dev/null, whereas "</dev/null" opens it read-only, and ">/dev/null" write-only.
func isClosedStream(stream any) bool {
	file, isFile := stream.(*os.File)
	if !isFile || runtime.GOOS == "windows" {
		return false
	}
	streamInfo, streamError := file.Stat()
	nullInfo, nullError := os.Stat(os.DevNull)
	if errors.Join(streamError, nullError) != nil || !os.SameFile(streamInfo, nullInfo) {
		return false
	}
	_, readError := file.Read([]byte{0})
	_, writeError := file.Write([]byte{0})
	return errors.Is(readError, io.EOF) && writeError == nil
}

// isStdout reports whether path is a link or a device that leads to stdout, as /dev/fd/1 does.
func (e *environment) isStdout(path string) bool {
	file, isFile := e.stdout.(*os.File)
	if !isFile {
		return false
	}
	own, ownError := file.Stat()
	resolved, resolvedError := os.Stat(path)
	named, namedError := os.Lstat(path)
	return errors.Join(ownError, resolvedError, namedError) == nil && !named.Mode().IsRegular() && os.SameFile(own, resolved)
}

func isTerminal(stream io.Writer) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// printListing streams entries as lines of text or as one JSON array. After an
// error the array stays open, so that a partial listing does not parse.
func printListing[Entry any](env *environment, isJSON bool, entries iter.Seq2[Entry, error], formatLine func(Entry) string) error {
	// A bufio.Writer repeats its first error, so only the last write is checked.
	output := bufio.NewWriter(env.stdout)
	buffered := &environment{stdout: output}
	separator := "["
	for entry, err := range entries {
		if err == nil && isJSON {
			_, _ = output.WriteString(separator)
			separator = ","
			err = buffered.printJSON(entry)
		} else if err == nil {
			_, err = output.WriteString(formatLine(entry) + "\n")
		}
		if err != nil {
			_ = output.Flush()
			return err
		}
	}
	if isJSON {
		if separator == "[" {
			_, _ = output.WriteString(separator)
		}
		_, _ = output.WriteString("]\n")
	}
	return output.Flush()
}

// printResult prints value as JSON, or lines as text.
func printResult(env *environment, isJSON bool, value any, lines []string) error {
	if isJSON {
		return env.printJSON(value)
	}
	for _, line := range lines {
		if _, err := fmt.Fprintln(env.stdout, line); err != nil {
			return err
		}
	}
	return nil
}

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func (e *environment) newTable(headings ...string) *tabwriter.Writer {
	table := tabwriter.NewWriter(e.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, strings.Join(headings, "\t"))
	return table
}
