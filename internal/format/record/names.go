package record

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
)

const (
	// MaxNameBytes bounds a prefix or an object name.
	MaxNameBytes = 1024
	// SystemDirectory holds the objects in which servers keep their own state.
	SystemDirectory = ".chainstore/"
	// MaxOffset bounds the end of any file range, so that it fits an int64.
	MaxOffset = 1<<63 - 1

	fileSuffixFormat = "%04x.%08x.%016x.%08x"
	fileSuffixBytes  = 4 + 1 + 8 + 1 + 16 + 1 + 8
)

// ValidateName checks a prefix or an object name.
func ValidateName(name string) error {
	switch {
	case len(name) > MaxNameBytes:
		return fmt.Errorf("prefix or name has %d bytes, the limit is %d", len(name), MaxNameBytes)
	case !utf8.ValidString(name):
		return fmt.Errorf("prefix or name %q is not valid UTF-8", name)
	case strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("prefix or name %q contains a control character", name)
	}
	for segment := range strings.SplitSeq(name, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return fmt.Errorf(`prefix or name %q has an empty, "." or ".." segment`, name)
		}
	}
	return nil
}

// ValidateRange checks that a file range is not empty and ends at or below MaxOffset.
func ValidateRange(offset, length uint64) error {
	if length == 0 || offset > MaxOffset || length > MaxOffset-offset {
		return fmt.Errorf("range with offset=%d length=%d is empty or ends above %d", offset, length, uint64(MaxOffset))
	}
	return nil
}

// FileName is a parsed file name: PREFIX/CHAIN.EPOCH.CHECKSUM.COUNTER in
// fixed-width hex, so that one chain's files of a prefix sort in creation order.
type FileName struct {
	Prefix  string
	Chain   uint32
	Epoch   cluster.EpochID
	Counter uint32
}

func (f FileName) String() string {
	return f.Prefix + "/" + fmt.Sprintf(fileSuffixFormat, f.Chain, f.Epoch.Number, f.Epoch.Checksum, f.Counter)
}

// ParseFileName is the inverse of FileName.String.
func ParseFileName(name string) (FileName, error) {
	prefix, suffix := SplitFileName(name)
	var fields [4]uint64
	isValid := len(suffix) == fileSuffixBytes && suffix == strings.ToLower(suffix) && ValidateName(prefix) == nil
	for index, width := range [...]int{4, 8, 16, 8} {
		var digits string
		digits, suffix, _ = strings.Cut(suffix, ".")
		value, err := strconv.ParseUint(digits, 16, 64)
		fields[index] = value
		isValid = isValid && err == nil && len(digits) == width
	}
	if !isValid {
		return FileName{}, fmt.Errorf("file %.1100q is not a name from a receipt (PREFIX/CHAIN.EPOCH.CHECKSUM.COUNTER)", name)
	}
	return FileName{prefix, uint32(fields[0]), cluster.EpochID{Number: fields[1], Checksum: fields[2]}, uint32(fields[3])}, nil
}

// SplitFileName splits name at its last slash without validating it.
func SplitFileName(name string) (prefix, suffix string) {
	index := strings.LastIndexByte(name, '/')
	return name[:max(index, 0)], name[index+1:]
}
