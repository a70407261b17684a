//go:build long

package cli

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestObjectIdentity(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 2), map[string]func(*shell){
		"put and get tell equal checksums apart": testCollidingFiles,
		"HTTP tells equal checksums apart":       testCollidingBodies,
		"SHA-256 is reported":                    testReportedSHA256,
		"cat refuses an object":                  testCatOfObject,
		"object and stream share a name":         testObjectBesideStream,
		"abandoned upload leaves no stream":      testAbandonedUpload,
	})
}

// collidingSizes are those of an inline object, one blob and two blobs.
var collidingSizes = []int{4096, 128 << 10, client.MaxBlobBytes + 4096}

// generateCollidingPair returns different contents with the same size and checksum: each
// ends in the checksum of its other bytes.
func generateCollidingPair(t testing.TB, sizeBytes int) (first, second string) {
	generate := func(seed byte) []byte {
		data := []byte(generateContent(seed, sizeBytes-8))
		return binary.LittleEndian.AppendUint64(data, uint64(client.ComputeChecksum(data)))
	}
	a, b := generate(1), generate(2)
	checkEqual(t, "checksum of the second content", client.ComputeChecksum(b), client.ComputeChecksum(a))
	return string(a), string(b)
}

func testCollidingFiles(s *shell) {
	for _, sizeBytes := range collidingSizes {
		first, second := generateCollidingPair(s, sizeBytes)
		tree := fmt.Sprintf("colliding/%d", sizeBytes)
		name := tree + "/file"
		s.writeFiles(map[string]string{"first/file": first, "second/file": second, "third/file": second})
		s.run("put", "first/file", name)
		checkContains(s, s.run("put", "first/file", name), "already there")
		s.newCommand("put", "second/file", name).requireFailure("written")
		s.newCommand("put", "-", name).withInput(second).requireFailure("written")
		s.newCommand("put", "-r", "second", tree).requireFailure("written")

		checkContains(s, s.run("get", name, "first/file"), "already there")
		s.newCommand("get", name, "second/file").requireFailure("written")
		s.run("get", "--overwrite", name, "second/file")
		s.run("get", "--overwrite", "-r", tree, "third")
		s.checkFiles(".", map[string]string{"first/file": first, "second/file": first, "third/file": first})
	}
}

// requestObject sends an HTTP request for the object name, with pairs of header names and values.
func (s *shell) requestObject(method, name, body string, headers ...string) (status int, header http.Header, responseBody string) {
	url := fmt.Sprintf("http://%s/v1/objects/%s", s.cluster.Nodes()[0].HTTPAddress, name)
	request, err := http.NewRequestWithContext(s.Context(), method, url, strings.NewReader(body))
	testutil.RequireNoError(s, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(s, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	testutil.RequireNoError(s, err)
	return response.StatusCode, response.Header, string(data)
}

func testCollidingBodies(s *shell) {
	for _, sizeBytes := range collidingSizes {
		first, second := generateCollidingPair(s, sizeBytes)
		name := fmt.Sprintf("bodies/%d", sizeBytes)
		_, header, _ := s.requestObject(http.MethodPut, name, first)
		status, _, _ := s.requestObject(http.MethodPut, name, first)
		checkEqual(s, "status for the same bytes", status, http.StatusCreated)
		status, _, _ = s.requestObject(http.MethodPut, name, second)
		checkEqual(s, "status for other bytes", status, http.StatusConflict)

		s.requestObject(http.MethodPut, name+"-second", second)
		status, _, _ = s.requestObject(http.MethodHead, name, "", "If-None-Match", header.Get("ETag"))
		checkEqual(s, "status for the object's ETag", status, http.StatusNotModified)
		status, _, _ = s.requestObject(http.MethodHead, name+"-second", "", "If-None-Match", header.Get("ETag"))
		checkEqual(s, "status for the ETag of other bytes", status, http.StatusOK)
	}
}

func testReportedSHA256(s *shell) {
	for _, sizeBytes := range []int{0, 100, 300 << 10, 2*client.MaxBlobBytes + 1} {
		content := generateContent(3, sizeBytes)
		directory := fmt.Sprintf("digests/%d/", sizeBytes)
		digest := sha256.Sum256([]byte(content))
		expected := fmt.Sprintf(`"sha256":"%x"`, digest)
		checkContains(s, s.newCommand("put", "-", directory+"cli", "--json").withInput(content).requireSuccess(), expected)
		checkContains(s, s.run("ls", "--json", directory), expected)
		_, _, body := s.requestObject(http.MethodGet, directory+"?format=json", "")
		checkContains(s, body, expected)
		_, header, body := s.requestObject(http.MethodPut, directory+"http", content)
		checkContains(s, body, expected)
		checkEqual(s, "Repr-Digest of a JSON body", header.Get("Repr-Digest"), "")
		for _, method := range []string{http.MethodGet, http.MethodHead} {
			_, header, _ := s.requestObject(method, directory+"http", "", "Range", "bytes=0-9")
			checkEqual(s, "Repr-Digest", header.Get("Repr-Digest"), "sha-256=:"+base64.StdEncoding.EncodeToString(digest[:])+":")
		}
	}
}

func testCatOfObject(s *shell) {
	for name, sizeBytes := range map[string]int{"cat/small": 100, "cat/large": 1 << 20, "cat/" + strings.Repeat("é", 510): 1 << 20} {
		content := generateContent(4, sizeBytes)
		s.newCommand("put", "-", name).withInput(content).requireSuccess()
		checkEqual(s, "content", s.run("get", name, "-"), content)
		s.newCommand("cat", name).requireFailure("invalid argument", "is an object", "get")
		s.newCommand("cat", "--follow", name).requireFailure("invalid argument", "is an object")
	}
	checkEqual(s, "files", s.run("files", "cat"), "")
	const blobPrefix = "cat/large/.object-blobs"
	checkContains(s, s.run("files", blobPrefix), blobPrefix)
	s.newCommand("cat", blobPrefix).requireFailure("invalid argument", "reserved")
	s.newCommand("append", blobPrefix).withInput("frame").requireFailure("invalid argument", "reserved")
	s.newCommand("reserve", blobPrefix, "10").requireFailure("invalid argument", "reserved")
}

func testObjectBesideStream(s *shell) {
	receipt := decodeJSON[client.Receipt](s, s.newCommand("append", "shared", "--pin").withInput("frame").requireSuccess())
	s.newCommand("put", "-", "shared").withInput(generateContent(5, 1<<20)).requireSuccess()
	checkEqual(s, "stream", s.run("cat", "shared"), "frame")
	checkEqual(s, "files", fmt.Sprint(decodeJSON[[]client.File](s, s.run("files", "shared", "--json"))), fmt.Sprint([]client.File{{Name: receipt.File, Size: 5}}))
}

func testAbandonedUpload(s *shell) {
	store := s.connect()
	// The wrong checksum ends the upload after its blobs are stored.
	if _, err := store.PutObject(s.Context(), "abandoned", strings.NewReader(generateContent(6, 1<<20)), client.ExpectChecksum(1)); err == nil {
		s.Fatal("upload succeeded, expected a checksum mismatch")
	}
	checkEqual(s, "stream", s.run("cat", "abandoned"), "")
	checkEqual(s, "files", s.run("files", "abandoned"), "")
}
