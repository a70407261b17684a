package runlist

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func encodeFiles(t testing.TB, files []File) []byte {
	t.Helper()
	var encoded bytes.Buffer
	testutil.RequireNoError(t, Encode(&encoded, slices.Values(files)))
	return encoded.Bytes()
}

func decodeFiles(encoded []byte) (files []File, err error) {
	err = Decode(bytes.NewReader(encoded), func(file File) { files = append(files, file) })
	return files, err
}

func newFile(path, content string) File { return File{path, sha256.Sum256([]byte(content))} }

// A run resumes only if its list has the same bytes in every release.
func TestVersion1Fixture(t *testing.T) {
	fixture, err := os.ReadFile("testdata/version-1")
	testutil.RequireNoError(t, err)
	expected := []File{newFile(" a  b ", ""), newFile("Data.txt", "1"), newFile(`Data/é\x`, "2"), newFile("done", "")}
	if actual, err := decodeFiles(fixture); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("files = %v, %v; expected %v", actual, err, expected)
	}
	if actual := encodeFiles(t, expected); !bytes.Equal(actual, fixture) {
		t.Errorf("encoding = %q, expected %q", actual, fixture)
	}
	if expected := "# chainstore sync-run 1\n# without a marker\n"; WithoutMarker != expected {
		t.Errorf("WithoutMarker = %q, expected %q", WithoutMarker, expected)
	}
}

func TestNames(t *testing.T) {
	for index, expected := range map[int]string{0: ".sync-run", 1: ".sync-run-1", 10: ".sync-run-10"} {
		if actual := FormatName(index); actual != expected || !IsName(actual) {
			t.Errorf("FormatName(%d) = %q with IsName=%t, expected %q and true", index, actual, IsName(actual), expected)
		}
	}
	for _, segment := range []string{"", "sync-run", ".sync-run-", ".sync-run-0", ".sync-run-01", ".sync-run.txt", ".sync-run\n", "a/.sync-run"} {
		if IsName(segment) {
			t.Errorf("IsName(%q) = true, expected false", segment)
		}
	}
}

func TestMalformedListsAreRefused(t *testing.T) {
	digest := strings.Repeat("ab", 32)
	for encoded, expected := range map[string]string{
		"":                           "line 1",
		"user data\n":                "line 1",
		Magic + "2\n":                "newer release",
		WithoutMarker:                "line 2",
		header + digest + "  a":      "no line feed",
		header + digest + " a\n":     "digest",
		header + digest + "  \n":     "sort",
		header + digest + "  a\r\n":  "control character",
		header + digest + "  ../a\n": "segment",
		header + strings.ToUpper(digest) + "  a\n":                "lowercase",
		header + digest + "  b\n" + digest + "  a\n":              "line 3",
		header + digest + "  a\n" + digest + "  a\n":              "line 3",
		header + digest + "  " + strings.Repeat("a", 1025) + "\n": "no line feed",
	} {
		if _, err := decodeFiles([]byte(encoded)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("error for %.200q = %v, expected it to contain %q", encoded, err, expected)
		}
	}
	if err := Decode(io.MultiReader(strings.NewReader(header), iotest.ErrReader(os.ErrClosed)), nil); !errors.Is(err, os.ErrClosed) {
		t.Errorf("error of a failed read = %v, expected ErrClosed", err)
	}
	for _, files := range [][]File{{{Path: "b"}, {Path: "a"}}, {{Path: "a\nb"}}} {
		if Encode(io.Discard, slices.Values(files)) == nil {
			t.Errorf("Encode(%v) succeeded, expected an error", files)
		}
	}
}

// checkSingleEncoding fails if Decode accepts bytes that Encode does not produce.
func checkSingleEncoding(t *testing.T, encoded []byte) {
	if files, err := decodeFiles(encoded); err == nil && !bytes.Equal(encodeFiles(t, files), encoded) {
		t.Errorf("%q decodes to %v, which has another encoding", encoded, files)
	}
}

func TestRandomListsHaveOneEncoding(t *testing.T) {
	fragments := []string{"a", "B", " ", "  ", "/", ".", `\`, "é", "#", "\u2028", strings.Repeat("x", record.MaxNameBytes)}
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		paths := map[string]bool{}
		for range random.IntN(20) {
			path := ""
			for range 1 + random.IntN(5) {
				path += fragments[random.IntN(len(fragments))]
			}
			paths[path] = true
		}
		var expected []File
		for _, path := range slices.Sorted(maps.Keys(paths)) {
			if record.ValidateName(path) == nil {
				expected = append(expected, newFile(path, fmt.Sprint(random.Int())))
			}
		}
		encoded := encodeFiles(t, expected)
		if actual, err := decodeFiles(encoded); err != nil || !slices.Equal(actual, expected) {
			t.Fatalf("seed=%d: files = %v, %v; expected %v", seed, actual, err, expected)
		}
		encoded[random.IntN(len(encoded))] ^= 1 << random.IntN(8)
		if checkSingleEncoding(t, encoded); t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
}

func TestMillionFilesAreStreamed(t *testing.T) {
	const expectedCount = 1_000_000
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		writer.CloseWithError(Encode(writer, func(yield func(File) bool) {
			for index := range expectedCount {
				if !yield(File{Path: fmt.Sprintf("images/%07d.tif", index)}) {
					return
				}
			}
		}))
	}()
	fileCount := 0
	if err := Decode(reader, func(File) { fileCount++ }); err != nil || fileCount != expectedCount {
		t.Errorf("fileCount = %d, %v; expected %d", fileCount, err, expectedCount)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(encodeFiles(f, []File{newFile("a", "1"), newFile("b/c", "2")}))
	f.Add([]byte(WithoutMarker))
	f.Fuzz(checkSingleEncoding)
}
