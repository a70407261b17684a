//go:build long

package http_test

import (
	"bytes"
	"fmt"
	"io"
	"mime"
	"mime/multipart"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

const awkwardName = `run 7/é+%41?#&<b>"x"`

func TestAPI(t *testing.T) {
	cluster := clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1})
	for name, test := range map[string]func(*testing.T, caller){
		"append and read":     testAppendAndRead,
		"blob stream":         testBlobStream,
		"bad appends":         testBadAppends,
		"idempotency key":     testIdempotencyKey,
		"reserve and write":   testReserveAndWrite,
		"file listing":        testFileListing,
		"object sizes":        testObjectSizes,
		"object ranges":       testObjectRanges,
		"object is immutable": testObjectIsImmutable,
		"directory index":     testDirectoryIndex,
		"truncated uploads":   testTruncatedUploads,
		"monitoring":          testMonitoring,
		"curl":                testCurl,
	} {
		t.Run(name, func(t *testing.T) { test(t, newCaller(t, cluster)) })
	}
}

func formatRange(offset, length int64) string {
	return fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)
}

func testAppendAndRead(t *testing.T, c caller) {
	for _, size := range []int{1, 4096, 8 << 20} {
		expected := clustertest.GenerateContent(size)
		sum := client.ComputeChecksum(expected)
		receipt := c.expectReceipt("POST", formatPath("/v1/append/", awkwardName), expected, "X-Checksum", sum.String())
		if receipt.Length != int64(size) || receipt.Checksum != sum || receipt.Copies != 3 || !strings.HasPrefix(receipt.File, awkwardName+"/") {
			t.Errorf("receipt = %+v, expected %d bytes with checksum %v and 3 copies", receipt, size, sum)
		}
		path := formatPath("/v1/files/", receipt.File)
		actual := c.expectContent(expected, path, formatRange(receipt.Offset, receipt.Length))
		c.expectHeader(actual, "Content-Range", fmt.Sprintf("bytes %d-%d/*", receipt.Offset, receipt.Offset+receipt.Length-1))
		c.expectContent(expected, path, fmt.Sprintf("bytes=%d-", receipt.Offset))
		c.expectContent(expected[size-1:], path, "bytes=-1")

		end := receipt.Offset + receipt.Length
		for _, header := range []string{formatRange(receipt.Offset, receipt.Length+1), formatRange(end, 1), fmt.Sprintf("bytes=%d-", end), formatRange(0, 1<<50), "bytes=0-99999999999999999999", "bytes=-0"} {
			c.expectError(409, "unwritten", "GET", path, nil, "Range", header)
		}
		for _, header := range []string{"bytes=5-4", "bytes=-1-4"} {
			c.expectError(400, "invalid_argument", "GET", path, nil, "Range", header)
		}
		for _, query := range []string{"?offset=0", "?length=1"} {
			c.expectError(400, "invalid_argument", "GET", path+query, nil)
		}
		for _, unknown := range []string{path[:len(path)-4] + "ffff", "/v1/files/no-such-file"} {
			c.expectError(409, "unwritten", "GET", unknown, nil, "Range", "bytes=0-0")
			c.expectError(409, "unwritten", "GET", unknown, nil)
			c.expectStatus(409, "HEAD", unknown, nil)
		}
	}
}

func testBadAppends(_ *testing.T, c caller) {
	c.expectError(400, "invalid_argument", "POST", "/v1/append/bad", nil)
	c.expectError(400, "invalid_argument", "POST", "/v1/append/bad/../x", []byte("x"))
	c.expectError(400, "checksum_mismatch", "POST", "/v1/append/bad", []byte("x"), "X-Checksum", "crc64nvme:0000000000000000")
	c.expectError(413, "too_large", "POST", "/v1/append/bad", make([]byte, 8<<20+1))
	c.expectError(403, "permission_denied", "POST", "/v1/append/bad", []byte("x"), "Sec-Fetch-Site", "cross-site")
	c.expectError(400, "invalid_argument", "POST", "/v1/reserve/bad?length=-1", nil)
	c.expectError(413, "too_large", "POST", "/v1/reserve/bad?length=9000000000000000", nil)
	c.expectError(400, "invalid_argument", "POST", "/v1/append/bad", []byte("x"), "Idempotency-Key", "")
	c.expectContent([]byte(`{"files":[]}`+"\n"), "/v1/files?prefix=bad", "")
	c.expectContent([]byte(`{"files":[]}`+"\n"), "/v1/files?prefix=bad/", "")
}

func testIdempotencyKey(t *testing.T, c caller) {
	expected := c.expectReceipt("POST", "/v1/append/keyed", []byte("once"), "Idempotency-Key", "frame-1")
	if actual := c.expectReceipt("POST", "/v1/append/keyed", []byte("once"), "Idempotency-Key", "frame-1"); actual != expected {
		t.Errorf("repeated receipt = %+v, expected %+v", actual, expected)
	}
	c.expectError(400, "invalid_argument", "POST", "/v1/append/keyed", []byte("other"), "Idempotency-Key", "frame-1")
}

func testReserveAndWrite(_ *testing.T, c caller) {
	reservation := c.expectReceipt("POST", "/v1/reserve/sparse?length=9", nil)
	path := formatPath("/v1/files/", reservation.File)
	c.expectReceipt("PUT", path+"?offset=0", []byte("abc"))
	c.expectReceipt("PUT", path+"?offset=6", []byte("ghi"))
	for _, header := range []string{"", "bytes=2-3", "bytes=0-", "bytes=-4", "bytes=0-1,4-4"} {
		c.expectError(409, "unwritten", "GET", path, nil, "Range", header)
	}
	c.expectStatus(409, "HEAD", path, nil)
	c.expectError(409, "unwritten", "GET", path, nil, "If-None-Match", "*")
	c.expectError(412, "precondition_failed", "GET", path, nil, "Range", "bytes=0-2", "If-Match", `"a"`)
	c.expectStatus(304, "GET", path, nil, "Range", "bytes=0-2", "If-None-Match", "*")
	c.expectError(409, "written", "PUT", path+"?offset=2", []byte("CD"))
	c.expectError(400, "invalid_argument", "PUT", path, []byte("def"))
	c.expectError(400, "checksum_mismatch", "PUT", path+"?offset=3", []byte("DEF"), "X-Checksum", client.ComputeChecksum([]byte("def")).String())
	c.expectReceipt("PUT", path+"?offset=3", []byte("def"))
	c.expectContent([]byte("abcdefghi"), path, "")
	c.expectHeader(c.expectStatus(200, "HEAD", path, nil), "Content-Length", "9")
}

func testFileListing(t *testing.T, c caller) {
	var expected, actual []client.File
	for index := range 6 {
		// Without a key, a slow append is also stored on the other chain, in a second file.
		receipt := c.expectReceipt("POST", fmt.Sprintf("/v1/append/listed/%d", index), []byte("abc"), "Idempotency-Key", "listed")
		expected = append(expected, client.File{Name: receipt.File, Size: 3})
	}
	c.expectReceipt("POST", "/v1/append/listed2", []byte("abc"))
	type page struct {
		Files     []client.File `json:"files"`
		NextAfter string        `json:"next_after"`
	}
	for after, pageCount := "", 0; pageCount == 0 || after != ""; pageCount++ {
		current := decodeJSON[page](t, c.expectStatus(200, "GET", "/v1/files?prefix=listed&limit=2&after="+url.QueryEscape(after), nil).body)
		if len(current.Files) != 2 || pageCount == 3 {
			t.Fatalf("page %d = %+v, expected 3 pages of 2 files", pageCount, current)
		}
		actual = append(actual, current.Files...)
		after = current.NextAfter
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("files = %v, expected %v", actual, expected)
	}
}

func testObjectSizes(t *testing.T, c caller) {
	for _, size := range []int{0, 1, 100_000, 20<<20 + 3} {
		expected := clustertest.GenerateContent(size)
		name := fmt.Sprintf("%s/%d.html", awkwardName, size)
		created := c.expectStatus(201, "PUT", formatPath("/v1/objects/", name), expected, "Content-Type", "text/html")
		if object := decodeJSON[client.Object](t, created.body); object.Name != name || object.Checksum != client.ComputeChecksum(expected) {
			t.Errorf("object = %+v, expected name %q and the content's checksum", object, name)
		}
		path := created.Header.Get("Location")
		for _, actual := range []response{c.expectContent(expected, path, ""), c.expectStatus(200, "HEAD", path, nil, "Range", "bytes=0-0")} {
			c.expectHeader(actual, "Content-Length", fmt.Sprint(size))
			c.expectHeader(actual, "Content-Type", "application/octet-stream")
			c.expectHeader(actual, "X-Content-Type-Options", "nosniff")
			c.expectHeader(actual, "Accept-Ranges", "bytes")
			c.expectHeader(actual, "Etag", created.Header.Get("Etag"))
			c.expectHeader(actual, "Last-Modified", created.Header.Get("Last-Modified"))
		}
		c.expectStatus(304, "GET", path, nil, "If-None-Match", created.Header.Get("Etag"))
		c.expectStatus(304, "GET", path, nil, "If-Modified-Since", created.Header.Get("Last-Modified"))
	}
	c.expectStatus(200, "GET", formatPath("/v1/objects/", awkwardName+"/0.html"), nil, "Range", "bytes=0-")
	c.expectError(404, "not_found", "GET", "/v1/objects/absent", nil, "Range", "bytes=0-")
	c.expectStatus(404, "HEAD", "/v1/objects/absent", nil)
}

func testObjectRanges(t *testing.T, c caller) {
	const size, path = 18_000_000, "/v1/objects/ranges"
	content := clustertest.GenerateContent(size)
	etag := c.expectStatus(201, "PUT", path, content).Header.Get("Etag")
	for header, expected := range map[string][2]int{
		"bytes=0-0":                 {0, 1},
		"bytes=8388600-16777300":    {8388600, 16777301},
		"bytes=17000000-":           {17000000, size},
		"bytes=-28":                 {size - 28, size},
		"bytes=-99999999":           {0, size},
		"bytes=17999999-99999999":   {size - 1, size},
		"bytes=5-6,18000000-":       {5, 7},
		"bytes=1-99999999999999999": {1, size},
	} {
		actual := c.expectContent(content[expected[0]:expected[1]], path, header)
		c.expectHeader(actual, "Content-Range", fmt.Sprintf("bytes %d-%d/%d", expected[0], expected[1]-1, size))
	}
	c.expectHeader(c.expectError(416, "range_not_satisfiable", "GET", path, nil, "Range", "bytes=18000000-"), "Content-Range", "bytes */18000000")
	c.expectStatus(206, "GET", path, nil, "Range", "bytes=0-0", "If-Range", etag)
	c.expectStatus(200, "GET", path, nil, "Range", "bytes=0-0", "If-Range", `"other"`)
	c.expectError(412, "precondition_failed", "GET", path, nil, "If-Match", `"other"`)

	multiple := c.expectStatus(206, "GET", path, nil, "Range", "bytes=-10,100-199999")
	_, parameters, _ := mime.ParseMediaType(multiple.Header.Get("Content-Type"))
	parts := multipart.NewReader(bytes.NewReader(multiple.body), parameters["boundary"])
	for _, expected := range [][2]int{{size - 10, size}, {100, 200000}} {
		part, err := parts.NextPart()
		if err != nil {
			t.Fatalf("part %v: %v", expected, err)
		}
		actual, err := io.ReadAll(part)
		if err != nil || !bytes.Equal(actual, content[expected[0]:expected[1]]) || part.Header.Get("Content-Range") != fmt.Sprintf("bytes %d-%d/%d", expected[0], expected[1]-1, size) {
			t.Errorf("part with header %v has %d bytes, %v; expected range %v", part.Header, len(actual), err, expected)
		}
	}
}

func testObjectIsImmutable(t *testing.T, c caller) {
	for round := range 10 {
		statuses := make([]int, 6)
		var group sync.WaitGroup
		for index := range statuses {
			group.Go(func() {
				if actual, err := c.sendRequest("PUT", fmt.Sprint("/v1/objects/exclusive/", round), []byte("lock"), "If-None-Match", "*"); err == nil {
					statuses[index] = actual.StatusCode
				}
			})
		}
		group.Wait()
		slices.Sort(statuses)
		if expected := []int{201, 412, 412, 412, 412, 412}; !slices.Equal(statuses, expected) {
			t.Errorf("concurrent uploads with If-None-Match: statuses = %v, expected %v", statuses, expected)
		}
	}
	const path = "/v1/objects/immutable"
	c.expectError(400, "checksum_mismatch", "PUT", path, []byte("damaged"), "X-Checksum", client.ComputeChecksum([]byte("first")).String())
	etag := c.expectStatus(201, "PUT", path, []byte("first"), "If-None-Match", "*").Header.Get("Etag")
	c.expectHeader(c.expectStatus(201, "PUT", path, []byte("first")), "Etag", etag)
	c.expectError(412, "precondition_failed", "PUT", path, []byte("first"), "If-None-Match", "*")
	c.expectError(409, "written", "PUT", path, []byte("other"))
	c.expectError(405, "method_not_allowed", "DELETE", path, nil)
	c.expectError(400, "invalid_argument", "PUT", path+"/", []byte("other"))
	c.expectContent([]byte("first"), path, "")
}

func testDirectoryIndex(t *testing.T, c caller) {
	for _, name := range []string{"<i>.txt", "sub/a", "sub/b", "é ?#%/c", "z"} {
		c.PutObject(t, "tree/"+name, []byte("abc"))
	}
	c.PutObject(t, "tree2/d", nil)

	for query, expected := range map[string][]string{
		"":                {"tree/<i>.txt 3", "tree/sub/ 0", "tree/z 3", "tree/é ?#%/ 0"},
		"?recursive=true": {"tree/<i>.txt 3", "tree/sub/a 3", "tree/sub/b 3", "tree/z 3", "tree/é ?#%/c 3"},
	} {
		var actual []string
		index := c.expectStatus(200, "GET", "/v1/objects/tree/"+query, nil, "Accept", "application/json")
		for _, entry := range decodeJSON[map[string][]client.Object](t, index.body)["entries"] {
			actual = append(actual, fmt.Sprint(entry.Name, " ", entry.Size))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("entries for query %q = %q, expected %q", query, actual, expected)
		}
	}
	c.expectError(400, "invalid_argument", "GET", "/v1/objects/tree/?recursive=1", nil)
	c.expectError(404, "not_found", "GET", "/v1/objects/tre/?recursive=true", nil)
	if page := string(c.expectStatus(200, "GET", "/v1/objects/tree/", nil).body); !strings.Contains(page, `href="%3Ci%3E.txt">&lt;i&gt;.txt<`) {
		t.Errorf("index lacks the escaped name:\n%s", page)
	}

	c.expectHeader(c.expectStatus(307, "HEAD", formatPath("/v1/objects/", "tree/é ?#%"), nil), "Location", "%C3%A9%20%3F%23%25/")
	c.expectError(400, "invalid_argument", "GET", "/v1/objects/tree/?since=2999-01-01", nil)
	c.expectHeader(c.expectStatus(307, "GET", "/v1/objects/tree?format=json", nil), "Location", "tree/?format=json")
	c.expectHeader(c.expectStatus(307, "GET", "/v1/objects", nil), "Location", "objects/")
	c.expectStatus(200, "HEAD", "/v1/objects/tree/sub/", nil)
	c.expectError(404, "not_found", "GET", "/v1/objects/tre/", nil)
	c.expectError(404, "not_found", "GET", "/v1/objects/tre", nil)
}

func testTruncatedUploads(t *testing.T, c caller) {
	for _, sentBytes := range []int{3, 9 << 20} {
		body := strings.Repeat("x", sentBytes)
		for _, framing := range []string{
			fmt.Sprintf("Content-Length: %d\r\n\r\n%s", sentBytes+1, body),
			fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n", sentBytes, body),
		} {
			sendTruncated(t, c, "PUT /v1/objects/truncated-object", framing)
			if sentBytes == 3 {
				sendTruncated(t, c, "POST /v1/append/truncated-blob", framing)
			}
		}
	}
	c.expectStatus(404, "HEAD", "/v1/objects/truncated-object", nil)
	c.expectContent([]byte(`{"files":[]}`+"\n"), "/v1/files?prefix=truncated-blob", "")
}

// sendTruncated half-closes the connection after a partial body, and expects 400.
func sendTruncated(t *testing.T, c caller, requestLine, framing string) {
	t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if _, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: localhost\r\n%s", requestLine, framing); err != nil {
		t.Fatal(err)
	}
	_ = conn.(*net.TCPConn).CloseWrite()
	if actual, err := io.ReadAll(conn); !bytes.HasPrefix(actual, []byte("HTTP/1.1 400 ")) {
		t.Errorf("%s: response = %q, %v; expected 400", requestLine, actual, err)
	}
}

func testMonitoring(t *testing.T, c caller) {
	c.expectStatus(201, "POST", "/v1/append/monitored", []byte("x"))
	for path, expected := range map[string]string{
		"/healthz":  `{"status":"ok"}`,
		"/metrics":  fmt.Sprintf(`chainstore_chain_members{chain="0",server=%q} 3`, c.ServerName),
		"/":         "6 of 6 servers up",
		"/?chain=0": c.ServerName,
	} {
		if actual := c.expectStatus(http.StatusOK, "GET", path, nil); !strings.Contains(string(actual.body), expected) {
			t.Errorf("GET %s lacks %q:\n%s", path, expected, actual.body)
		}
	}
	c.expectError(400, "invalid_argument", "GET", "/?chain=2", nil)
}

func testCurl(t *testing.T, c caller) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed; test/tools requires it")
	}
	runCurl := func(arguments ...string) []byte {
		output, err := exec.CommandContext(t.Context(), "curl", append([]string{"-fsS", "--noproxy", "*"}, arguments...)...).CombinedOutput()
		if err != nil {
			t.Fatalf("curl %q: %v: %s", arguments, err, output)
		}
		return output
	}
	receipt := decodeJSON[client.Receipt](t, runCurl("--data-binary", "a=ACGT&b", c.URL+"/v1/append/curl"))
	if actual := runCurl("-r", fmt.Sprintf("%d-%d", receipt.Offset+2, receipt.Offset+5), c.URL+"/v1/files/"+receipt.File); string(actual) != "ACGT" {
		t.Errorf("range = %q, expected %q", actual, "ACGT")
	}
}
