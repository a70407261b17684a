package manifest

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/format/record"
)

const (
	summaryFixture = "04" + "0500000000000000" + "0600000000000000"
	digestFixture  = "1dff3e84fe7877e0673b69bbddcf40124e396e3f9943dd890c91b6a09adb9af0"
	nodeFixture    = "0101" + "0102" + "0300000000000000" + "040704" + "0500000000000000" + "04"
)

// TestFormatsAreStable holds stored bytes of every version. A fixture is never changed.
func TestFormatsAreStable(t *testing.T) {
	content := []byte("ACGT")
	version1 := Summary{Size: 4, Checksum: 5, UnixNanos: 6}
	version2 := Summary{Size: 4, Checksum: 5, UnixNanos: 6, SHA256: sha256.Sum256(content)}
	withSourceTime := version2
	withSourceTime.HasSourceTime, withSourceTime.SourceUnixNanos = true, -2
	version3 := withSourceTime
	version3.Tag = "ab"
	root := Node{1, []BlobPointer{{record.FileName{Chain: 1, Epoch: cluster.EpochID{Number: 2, Checksum: 3}, Counter: 4}, 7, 4, 5, 4}}}
	testCases := []struct {
		encoded    string
		expected   *Manifest
		blobPrefix string
	}{
		{"01" + summaryFixture + "00" + "41434754", &Manifest{Summary: version1, Inline: content}, "name"},
		{"01" + summaryFixture + nodeFixture, &Manifest{Summary: version1, Root: root}, "name"},
		{"02" + summaryFixture + digestFixture + "00" + "00" + "00" + "41434754", &Manifest{Summary: version2, Inline: content}, "name/.object-blobs"},
		{
			"02" + summaryFixture + digestFixture + "01" + "feffffffffffffff" + "02" + "016100" + "01620163" + nodeFixture,
			&Manifest{Summary: withSourceTime, Metadata: Metadata{"b": "c", "a": ""}, Root: root}, "name/.object-blobs",
		},
		{
			"03" + summaryFixture + digestFixture + "01" + "feffffffffffffff" + "026162" + "01" + "01620163" + nodeFixture,
			&Manifest{Summary: version3, Metadata: Metadata{"b": "c"}, Root: root}, "name/.object-blobs",
		},
	}
	for _, testCase := range testCases {
		if actual := hex.EncodeToString(testCase.expected.Encode()); actual != testCase.encoded {
			t.Errorf("encoded %s, expected %s", actual, testCase.encoded)
		}
		encoded, _ := hex.DecodeString(testCase.encoded)
		actual, err := Decode(encoded)
		if err != nil || !reflect.DeepEqual(actual, testCase.expected) {
			t.Fatalf("decoded %+v, %v; expected %+v", actual, err, testCase.expected)
		}
		if prefix := actual.SelectBlobPrefix("name"); prefix != testCase.blobPrefix {
			t.Errorf("blob prefix = %q, expected %q", prefix, testCase.blobPrefix)
		}
	}
}

func TestDecodeRejectsMalformedFields(t *testing.T) {
	const start, content = "02" + summaryFixture, "00" + "41434754"
	for name, text := range map[string]string{
		"zero SHA-256":  start + strings.Repeat("00", 32) + "00" + "00" + content,
		"unknown flag":  start + digestFixture + "02" + "00" + content,
		"empty key":     start + digestFixture + "00" + "01" + "0000" + content,
		"repeated key":  start + digestFixture + "00" + "02" + "016100" + "016100" + content,
		"invalid UTF-8": start + digestFixture + "00" + "01" + "016101ff" + content,
		"empty tag":     "03" + summaryFixture + digestFixture + "00" + "00" + "00" + content,
		"long tag":      "03" + summaryFixture + digestFixture + "00" + "39" + strings.Repeat("61", MaxTagBytes+1) + "00" + content,
		"huge count":    start + digestFixture + "00" + "ffffffffffffffff7f" + content,
	} {
		encoded, _ := hex.DecodeString(text)
		if _, err := Decode(encoded); err == nil || errors.Is(err, ErrNewerVersion) {
			t.Errorf("%s: error = %v, expected a malformed manifest", name, err)
		}
	}
}

func TestMetadataIsBounded(t *testing.T) {
	// The count, the key and the two lengths take 5 bytes.
	for valueBytes, expected := range map[int]bool{MaxMetadataBytes - 5: true, MaxMetadataBytes - 4: false} {
		m := Manifest{Summary: Summary{SHA256: [32]byte{1}}, Metadata: Metadata{"k": strings.Repeat("v", valueBytes)}}
		if _, err := Decode(m.Encode()); (err == nil) != expected || (m.Metadata.Validate() == nil) != expected {
			t.Errorf("value_bytes=%d: error = %v, expected valid=%t", valueBytes, err, expected)
		}
	}
}

func TestBlobPrefixOfLongNameIsValid(t *testing.T) {
	for _, unit := range []string{"a", "é", "€", ".", "/a", "/..a"} {
		for sizeBytes := record.MaxNameBytes - 30; sizeBytes <= record.MaxNameBytes; sizeBytes++ {
			name := "lab/x" + strings.Repeat("x", (sizeBytes-5)%len(unit)) + strings.Repeat(unit, (sizeBytes-5)/len(unit))
			prefix := FormatBlobPrefix(name)
			if err := record.ValidateName(prefix); err != nil || !IsBlobPrefix(prefix) || !strings.HasPrefix(prefix, name[:990]) {
				t.Errorf("unit=%q size=%d: prefix = %q, %v; expected a valid blob prefix", unit, sizeBytes, prefix, err)
			}
		}
	}
}
