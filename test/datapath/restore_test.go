package datapath

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/record"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// damageEveryCopy inverts length bytes of every stored copy of content, from index on.
func (f *damageFixture) damageEveryCopy(t *testing.T, content []byte, index, length int) {
	t.Helper()
	var directories []string
	for _, node := range f.cluster.Nodes() {
		directories = append(directories, node.DataDirectories...)
	}
	testutil.InvertStoredBytes(t, directories, content[index:index+32], length)
}

func (f *damageFixture) readObject(t *testing.T, name string) ([]byte, error) {
	return f.runCommand(t, "get", name, "-")
}

func TestRepeatedPutRestoresALostObject(t *testing.T) {
	f := newDamageFixture(t)
	interfaces := map[string]func(name string, content []byte) error{
		"client": func(name string, content []byte) error {
			_, err := f.store.PutObject(t.Context(), name, bytes.NewReader(content))
			return err
		},
		"CLI": func(name string, content []byte) error {
			path := filepath.Join(t.TempDir(), "source")
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			_, err := f.runCommand(t, "put", path, name)
			return err
		},
		"HTTP": func(name string, content []byte) error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+f.cluster.Nodes()[0].HTTPAddress+"/v1/objects/"+name, bytes.NewReader(content))
			testutil.RequireNoError(t, err)
			response, err := http.DefaultClient.Do(request)
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			if response.StatusCode < http.StatusMultipleChoices {
				return nil
			}
			refusal := &client.Error{}
			testutil.RequireNoError(t, json.NewDecoder(response.Body).Decode(refusal))
			return refusal
		},
	}
	seed := uint64(100)
	for interfaceName, putObject := range interfaces {
		for _, sizeBytes := range []int{10_000, client.MaxBlobBytes + 300_000} {
			seed++
			name := fmt.Sprintf("%s/%d", interfaceName, sizeBytes)
			content := generateData(seed, sizeBytes)
			index := sizeBytes - 6000
			testutil.RequireNoError(t, putObject(name, content))
			f.damageEveryCopy(t, content, index, 4096)
			checkError(t, name+": put of a collision", putObject(name, testutil.BuildCollision(content, index+100)), client.ErrWritten)
			_, err := f.readObject(t, name)
			checkError(t, name+": get before the restoration", err, client.ErrDataLost)

			testutil.RequireNoError(t, putObject(name, content))
			if actual, err := f.readObject(t, name); err != nil || !bytes.Equal(actual, content) {
				t.Errorf("%s: get after a successful put = %d bytes, %v; expected the content", name, len(actual), err)
			}
		}
	}
	_, err := f.runCommand(t, "verify")
	testutil.RequireNoError(t, err)
}

func TestRepeatedPutRestoresAnObjectWithMetadata(t *testing.T) {
	f := newDamageFixture(t)
	const note = "metadata that is longer than the pattern of a search"
	attributes := client.Attributes{Tag: "tag", Metadata: map[string]string{"mtime": "1800000000", "note": note}}
	putObject := func(name string, content []byte) error {
		_, err := f.store.PutObject(t.Context(), name, bytes.NewReader(content), client.WithAttributes(func() client.Attributes { return attributes }))
		return err
	}
	// The manifest of the larger object has two blocks.
	for seed, sizeBytes := range []int{10_000, record.BlockBytes} {
		name, content := fmt.Sprint("object-", sizeBytes), generateData(uint64(200+seed), sizeBytes)
		testutil.RequireNoError(t, putObject(name, content))
		f.damageEveryCopy(t, content, sizeBytes-4096, 4096)
		if seed == 0 {
			f.damageEveryCopy(t, []byte(note), 0, 1)
		}
		checkError(t, name+": put of a collision", putObject(name, testutil.BuildCollision(content, sizeBytes-100)), client.ErrWritten)
		_, err := f.readObject(t, name)
		checkError(t, name+": get before the restoration", err, client.ErrDataLost)

		testutil.RequireNoError(t, putObject(name, content))
		if actual, err := f.readObject(t, name); err != nil || !bytes.Equal(actual, content) {
			t.Errorf("%s: get after a successful put = %d bytes, %v; expected the content", name, len(actual), err)
		}
	}
}

func TestRepeatedPutRestoresOneByteOfAManifestOrAnIndexBlob(t *testing.T) {
	f := newDamageFixture(t)
	// The pointers of partCount parts do not fit into a manifest.
	const partCount = 70
	for _, testCase := range []struct {
		name                    string
		damagesIndex            bool
		partBytes, damagedBytes int
	}{{"manifest-1", false, 2000, 1}, {"small", false, 100, 1}, {"index-1", true, 2000, 1}, {"manifest-2", false, 2000, 2}, {"index-2", true, 2000, 2}} {
		name, partContent := testCase.name, generateData(300, testCase.partBytes)
		content, note := bytes.Repeat(partContent, partCount), name+" has metadata that is longer than the pattern of a search"
		part, err := f.store.PutPart(t.Context(), name, bytes.NewReader(partContent))
		testutil.RequireNoError(t, err)
		describe := func() client.Attributes { return client.Attributes{Metadata: map[string]string{"note": note}} }
		_, err = f.store.ComposeObject(t.Context(), name, slices.Repeat([]client.Part{part}, partCount), checksum.Compute(content), sha256.Sum256(content), client.WithAttributes(describe))
		testutil.RequireNoError(t, err)
		pattern := []byte(note)
		if testCase.damagesIndex {
			node, err := part.MarshalBinary()
			testutil.RequireNoError(t, err)
			pattern = slices.Concat([]byte{node[0], partCount}, node[2:], node[2:])
		}
		f.damageEveryCopy(t, pattern, 0, testCase.damagedBytes)
		_, err = f.store.CompareObject(t.Context(), name, bytes.NewReader(content))
		checkError(t, name+": comparison before the restoration", err, client.ErrDataLost)

		_, err = f.store.PutObject(t.Context(), name, bytes.NewReader(content))
		if testCase.damagedBytes > 1 {
			checkError(t, name+": put", err, client.ErrDataLost)
			continue
		}
		testutil.RequireNoError(t, err)
		if actual, err := f.readObject(t, name); err != nil || !bytes.Equal(actual, content) {
			t.Errorf("%s: get after a successful put = %d bytes, %v; expected the content", name, len(actual), err)
		}
	}
}

func TestVerifyAndDeclareLostNameFilesAndObjects(t *testing.T) {
	f := newDamageFixture(t)
	contents := map[string][]byte{"lab/inline": generateData(2, 1000), "lab/large": generateData(3, 200_000), "lab/intact": generateData(4, 200_000)}
	for name, content := range contents {
		_, err := f.store.PutObject(t.Context(), name, bytes.NewReader(content))
		testutil.RequireNoError(t, err)
	}
	f.damageEveryCopy(t, f.blob, damagedIndex, 1)
	f.damageEveryCopy(t, contents["lab/inline"], 0, 1)
	f.damageEveryCopy(t, contents["lab/large"], 100_000, 1)
	lostOffset := f.receipt.Offset + damagedIndex/record.BlockBytes*record.BlockBytes
	expected := []string{fmt.Sprintf("file %q offset %d length %d", f.receipt.File, lostOffset, record.BlockBytes), `object "lab/inline"`, `object "lab/large"`}
	for _, arguments := range [][]string{{"verify"}, {"admin", "declare-lost", "range", "0", "--dry-run"}} {
		var output []byte
		testutil.WaitUntilTrue(t, "the servers report their damage", func() bool {
			var err error
			output, err = f.runCommand(t, arguments...)
			return err == nil || errors.Is(err, client.ErrDataLost)
		})
		for _, text := range expected {
			if !strings.Contains(string(output), text) || strings.Contains(string(output), "lab/intact") {
				t.Errorf("output of %v = %q, expected %s and no intact object", arguments, output, text)
			}
		}
	}
	output, _ := f.runCommand(t, "verify", "--json") // The loss makes it fail.
	var reports []struct{ Lost struct{ Objects []string } }
	if err := json.Unmarshal(output, &reports); err != nil || len(reports) == 0 || fmt.Sprint(reports[0].Lost.Objects) != "[lab/inline lab/large]" {
		t.Errorf("JSON output = %s, %v; expected two lost objects", output, err)
	}
}
