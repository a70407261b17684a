// Package runlist encodes the list of files that identifies a run of sync.
//
// A run called NAME has its first list in the object NAME/.sync-run, and later ones in
// NAME/.sync-run-1, NAME/.sync-run-2 and so on. A list is UTF-8 text:
//
//	# chainstore sync-run 1
//	DIGEST  PATH
//	...
//
// The first line has the format version. Each further line has the SHA-256 of a file as 64 lowercase
// hex digits, two spaces, and its path below NAME. A path is a valid object name, so it needs no escapes.
// Paths ascend strictly in byte order, and every line ends with a line feed. So a set of files has exactly one
// encoding, and equal digests of two lists mean equal runs. A run without a marker has WithoutMarker instead.
package runlist

import (
	"bufio"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strconv"
	"strings"

	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	// Magic starts a list of any version.
	Magic  = "# chainstore sync-run "
	header = Magic + "1\n"
	// WithoutMarker is the whole object of a run whose files are not known in advance. Decode refuses it.
	WithoutMarker = header + "# without a marker\n"

	firstName    = ".sync-run"
	separator    = "  "
	maxLineBytes = 2*len(checksum.SHA256{}) + len(separator) + record.MaxNameBytes + 1
)

var namePattern = regexp.MustCompile(`^\.sync-run(-[1-9][0-9]*)?$`)

// FormatName returns the last segment of the name of a run's list. The first list has index 0.
func FormatName(index int) string {
	if index == 0 {
		return firstName
	}
	return firstName + "-" + strconv.Itoa(index)
}

// IsName reports whether segment is a result of FormatName.
func IsName(segment string) bool {
	return strings.HasPrefix(segment, firstName) && namePattern.MatchString(segment)
}

// File is one line of a list.
type File struct {
	Path   string
	SHA256 checksum.SHA256
}

// checkPath fails unless path may follow previousPath, which is empty for the first file.
func checkPath(previousPath, path string) error {
	if path <= previousPath {
		return fmt.Errorf("path %q does not sort after %q", path, previousPath)
	}
	return record.ValidateName(path)
}

// Encode writes the list of files, with constant memory. It fails for a path that is invalid or out of order.
func Encode(w io.Writer, files iter.Seq[File]) error {
	// A bufio.Writer repeats its first error, so only the last write is checked.
	output := bufio.NewWriter(w)
	_, _ = output.WriteString(header)
	previousPath := ""
	for file := range files {
		if err := checkPath(previousPath, file.Path); err != nil {
			return err
		}
		previousPath = file.Path
		line := append(hex.AppendEncode(output.AvailableBuffer(), file.SHA256[:]), separator...)
		_, _ = output.Write(append(append(line, file.Path...), '\n'))
	}
	return output.Flush()
}

// Decode calls visit for each file of the list in r, with constant memory. It accepts only a result of Encode.
func Decode(r io.Reader, visit func(File)) error {
	input := bufio.NewReaderSize(r, maxLineBytes)
	var file File
	for lineNumber := 1; ; lineNumber++ {
		line, err := input.ReadSlice('\n')
		switch {
		case errors.Is(err, io.EOF) && len(line) == 0 && lineNumber > 1:
			return nil
		case errors.Is(err, io.EOF), errors.Is(err, bufio.ErrBufferFull):
			err = fmt.Errorf("it has no line feed within %d bytes", maxLineBytes)
		case err != nil:
			return err
		case lineNumber == 1:
			err = checkHeader(string(line))
		default:
			if file, err = parseLine(string(line[:len(line)-1]), file.Path); err == nil {
				visit(file)
			}
		}
		if err != nil {
			return fmt.Errorf("line %d of the list: %w", lineNumber, err)
		}
	}
}

func checkHeader(line string) error {
	switch version, hasMagic := strings.CutPrefix(line, Magic); {
	case line == header:
		return nil
	case hasMagic:
		return fmt.Errorf("format version %.20q needs a newer release of this program", strings.TrimSuffix(version, "\n"))
	}
	return fmt.Errorf("it is %.40q, expected %q", line, header)
}

func parseLine(line, previousPath string) (File, error) {
	digest, path, _ := strings.Cut(line, separator)
	file := File{Path: path}
	if file.SHA256.UnmarshalText([]byte(digest)) != nil || digest != strings.ToLower(digest) {
		return File{}, fmt.Errorf("digest is %.100q, expected 64 lowercase hex digits", digest)
	}
	return file, checkPath(previousPath, path)
}
