package protocol

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

var sampleFile = record.FileName{Prefix: "lab 1/é.run", Chain: 0x12, Epoch: cluster.EpochID{Number: 7, Checksum: 0xabcdef}, Counter: 3}

func TestValidateName(t *testing.T) {
	for _, name := range []string{"a", "lab 1/run.2/é", "...", ".hidden", `a\b`, "<b>%2f", strings.Repeat("a", record.MaxNameBytes)} {
		if err := ValidateName(name); err != nil {
			t.Errorf("ValidateName(%q) = %v, expected nil", name, err)
		}
	}
	for _, name := range []string{"", "/", "/a", "a/", "a//b", ".", "..", "a/../b", "a/./b", "a\x00", "a\n", "\x7f", "\u0085", "\xff", strings.Repeat("a", record.MaxNameBytes+1)} {
		if err := ValidateName(name); !errors.Is(err, InvalidArgument) {
			t.Errorf("ValidateName(%q) = %v, expected %v", name, err, InvalidArgument)
		}
	}
}

func TestValidateRange(t *testing.T) {
	for _, testCase := range []struct {
		offset, length uint64
		expected       error
	}{
		{0, 1, nil},
		{0, record.MaxOffset, nil},
		{record.MaxOffset - 1, 1, nil},
		{0, 0, InvalidArgument},
		{record.MaxOffset, 1, InvalidArgument},
		{math.MaxUint64, 2, InvalidArgument},
		{2, math.MaxUint64, InvalidArgument},
	} {
		if actual := ValidateRange(testCase.offset, testCase.length); !errors.Is(actual, testCase.expected) {
			t.Errorf("ValidateRange(%d, %d) = %v, expected %v", testCase.offset, testCase.length, actual, testCase.expected)
		}
	}
}

func TestFileNameFormatIsStable(t *testing.T) {
	const expected = "lab 1/é.run/0012.00000007.0000000000abcdef.00000003"
	if actual := sampleFile.String(); actual != expected {
		t.Errorf("name = %q, expected %q", actual, expected)
	}
	if actual, err := ParseFileName(expected); err != nil || actual != sampleFile {
		t.Errorf("ParseFileName = %+v, %v; expected %+v", actual, err, sampleFile)
	}
}

func TestFileNamesSortInCreationOrder(t *testing.T) {
	names := []string{
		record.FileName{Prefix: "p", Epoch: cluster.EpochID{Number: 9, Checksum: math.MaxUint64}, Counter: 15}.String(),
		record.FileName{Prefix: "p", Epoch: cluster.EpochID{Number: 9, Checksum: math.MaxUint64}, Counter: 16}.String(),
		record.FileName{Prefix: "p", Epoch: cluster.EpochID{Number: 16}}.String(),
	}
	if !slices.IsSorted(names) {
		t.Errorf("names = %q, expected ascending order", names)
	}
}

// FuzzParseFileName checks that a file has exactly one valid spelling.
func FuzzParseFileName(f *testing.F) {
	_, suffix := record.SplitFileName(sampleFile.String())
	for _, name := range []string{
		sampleFile.String(), "", suffix, "/" + suffix, "../" + suffix, "p/" + strings.ToUpper(suffix),
		"p/" + suffix + ".", "p/+" + suffix[1:], "p/012.000000007.0000000000abcdef.00000003",
	} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, expected string) {
		parsed, err := ParseFileName(expected)
		if err != nil && !errors.Is(err, InvalidArgument) {
			t.Errorf("error = %v, expected %v", err, InvalidArgument)
		}
		if err == nil && (parsed.String() != expected || ValidateName(parsed.Prefix) != nil) {
			t.Errorf("name = %q, expected %q with a valid prefix", parsed, expected)
		}
	})
}
