//go:build long

package http_test

import (
	"bufio"
	"crypto/md5"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// sendRaw sends text on a new connection and returns the response's status and body.
func (c caller) sendRaw(text string) (status int, body []byte) {
	c.t.Helper()
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
	testutil.RequireNoError(c.t, err)
	defer conn.Close()
	testutil.RequireNoError(c.t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, text)
	testutil.RequireNoError(c.t, err)
	received, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testutil.RequireNoError(c.t, err)
	defer received.Body.Close()
	body, err = io.ReadAll(received.Body)
	testutil.RequireNoError(c.t, err)
	return received.StatusCode, body
}

// uploadCase is a request without its method and path.
type uploadCase struct {
	name, query, version string
	// message is the rest of the header, and the body.
	message  string
	expected int
}

func buildUploadCases(content string) []uploadCase {
	encode := base64.StdEncoding.EncodeToString
	formatDigests := func(text string) map[string]string {
		md5Sum, sha256Sum, sha512Sum := md5.Sum([]byte(text)), sha256.Sum256([]byte(text)), sha512.Sum512([]byte(text))
		return map[string]string{
			"X-Checksum":     client.ComputeChecksum([]byte(text)).String(),
			"Content-MD5":    encode(md5Sum[:]),
			"Content-Digest": "unixsum=:AAA=:, sha-256=:" + encode(sha256Sum[:]) + ":",
			"Repr-Digest":    "sha-512=:" + encode(sha512Sum[:]) + ":",
			"Digest":         "SHA-256=" + encode(sha256Sum[:]),
		}
	}
	addHeader := func(lines string) string {
		return fmt.Sprintf("%s\r\nContent-Length: %d\r\n\r\n%s", lines, len(content), content)
	}
	chunks := fmt.Sprintf("%x\r\n%s\r\n0\r\n", len(content), content)
	addTrailer := func(announced, trailer string) string {
		return "Trailer: " + announced + "\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + trailer + "\r\n"
	}
	plain := addHeader("Accept: */*")
	trueDigests := formatDigests(content)
	falseDigests := formatDigests("other")

	cases := []uploadCase{
		{"plain", "", "1.1", plain, 201},
		{"chunked", "", "1.1", addTrailer("", ""), 201},
		{"HTTP/1.0 with a length", "", "1.0", plain, 201},
		{"HTTP/1.0 chunked", "", "1.0", addTrailer("", ""), 411},
		{"HTTP/1.0 chunked with a length", "", "1.0", fmt.Sprintf("Transfer-Encoding: chunked\r\nContent-Length: %d\r\n\r\n%s\r\n", len(chunks)+2, chunks), 400},
		{"HTTP/1.0 last chunk and a trailer", "", "1.0", "Content-Length: 11\r\n\r\n0\r\nA: b\r\n\r\n", 400},
		{"no length", "", "1.1", "\r\n" + content, 411},
		{"misplaced or repeated offset", "offset=100", "1.1", plain, 400},
		{"misplaced length", "length=1", "1.1", plain, 400},
		{"unknown parameter", "partNumber=2", "1.1", plain, 400},
		{"unescaped question mark in the name", "rest", "1.1", plain, 400},
		{"Content-Range", "", "1.1", addHeader("Content-Range: bytes 5-7/8"), 400},
		{"Range", "", "1.1", addHeader("Range: bytes=5-"), 400},
		{"Upload-Offset", "", "1.1", addHeader("Upload-Offset: 5"), 400},
		{"second Content-Encoding", "", "1.1", addHeader("Content-Encoding: identity\r\nContent-Encoding: gzip"), 400},
		{"false If-Match", "", "1.1", addHeader(`If-Match: "nothing"`), 412},
		{"empty If-Match", "", "1.1", addHeader("If-Match:"), 412},
		{"If-Match with a quoted asterisk", "", "1.1", addHeader(`If-Match: "a,*,b"`), 412},
		{"true If-None-Match", "", "1.1", addHeader(`If-None-Match: "nothing"`), 201},
		{"only unknown algorithms", "", "1.1", addHeader("Content-Digest: unixsum=:AAA=:"), 400},
		{"short digest", "", "1.1", addHeader("Content-Digest: sha-256=:AAAA:"), 400},
		{"malformed digest", "", "1.1", addHeader("Content-MD5: !"), 400},
		{"one false digest of two", "", "1.1", addHeader("Content-Digest: " + trueDigests["Content-Digest"] + ", " + falseDigests["Repr-Digest"]), 400},
		{"missing trailer", "", "1.1", addTrailer("X-Checksum", ""), 400},
		{"trailer without chunks", "", "1.1", addHeader("Trailer: X-Checksum"), 400},
		{"Content-Range in the trailer", "", "1.1", addTrailer("", "Content-Range: bytes 5-7/8\r\n"), 400},
		{"true unannounced X-Checksum", "", "1.1", addTrailer("", "X-Checksum: "+trueDigests["X-Checksum"]+"\r\n"), 201},
	}
	for field := range trueDigests {
		trueLine, falseLine := field+": "+trueDigests[field], field+": "+falseDigests[field]
		cases = append(cases,
			uploadCase{"true header " + field, "", "1.1", addHeader(trueLine), 201},
			uploadCase{"false header " + field, "", "1.1", addHeader(falseLine), 400},
			uploadCase{"false second header " + field, "", "1.1", addHeader(trueLine + "\r\n" + falseLine), 400},
			uploadCase{"false header of an empty body " + field, "", "1.1", falseLine + "\r\nContent-Length: 0\r\n\r\n", 400},
			uploadCase{"true trailer " + field, "", "1.1", addTrailer(field, trueLine+"\r\n"), 201},
			uploadCase{"false trailer " + field, "", "1.1", addTrailer(field, falseLine+"\r\n"), 400},
			uploadCase{"false unannounced trailer " + field, "", "1.1", addTrailer("", falseLine+"\r\n"), 400})
	}
	return cases
}

// checkUpload sends testCase to every route that stores a body, and reads the result back.
func checkUpload(c caller, name, content string, testCase uploadCase) {
	reservation := c.expectReceipt("POST", fmt.Sprintf("/v1/reserve/%s?length=%d", name, 2*len(content)+100), nil)
	for _, route := range []struct{ method, path, query string }{
		{"POST", "/v1/append/" + name + "-log", ""},
		{"PUT", "/v1/files/" + reservation.File, "offset=0"},
		{"PUT", "/v1/objects/" + name, ""},
	} {
		target := strings.TrimSuffix(route.path+"?"+strings.Trim(route.query+"&"+testCase.query, "&"), "?")
		status, body := c.sendRaw(fmt.Sprintf("%s %s HTTP/%s\r\nHost: localhost\r\n%s", route.method, target, testCase.version, testCase.message))
		if status != testCase.expected {
			c.t.Errorf("%s: %s %s: status = %d (%s), expected %d", testCase.name, route.method, target, status, body, testCase.expected)
			continue
		}
		switch isAppend := route.method == "POST"; {
		case status == http.StatusCreated && isAppend:
			c.expectContent([]byte(content), "/v1/files/"+decodeJSON[client.Receipt](c.t, body).File, "")
		case status == http.StatusCreated:
			c.expectContent([]byte(content), route.path, "")
		case isAppend:
			c.expectContent([]byte(`{"files":[]}`+"\n"), "/v1/files?prefix="+name+"-log", "")
		case route.query != "":
			c.expectError(409, "unwritten", "GET", route.path, nil)
		default:
			c.expectError(404, "not_found", "GET", route.path, nil)
		}
	}
}

func TestUploadIsStoredAsSentOrRefused(t *testing.T) {
	cluster := clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1})
	// The first content is inline in an object's manifest, and the second is not.
	for _, content := range []string{"12\r\nis not a chunk size, although it is hexadecimal", strings.Repeat("ACGT", 20_000)} {
		t.Run(fmt.Sprint(len(content), " bytes"), func(t *testing.T) {
			for index, testCase := range buildUploadCases(content) {
				checkUpload(newCaller(t, cluster), fmt.Sprintf("upload-%d-%d", len(content), index), content, testCase)
			}
		})
	}
	t.Run("text like chunks with a digest", func(t *testing.T) {
		const content = "1\r\n2\r\n0\r\n"
		message := fmt.Sprintf("Content-MD5: 2TzG+jtqcPaaP3Mt1skgZg==\r\nContent-Length: %d\r\n\r\n%s", len(content), content)
		checkUpload(newCaller(t, cluster), "chunk-like", content, uploadCase{"HTTP/1.0 with a digest", "", "1.0", message, 201})
	})
	t.Run("other ignored input", func(t *testing.T) {
		c := newCaller(t, cluster)
		file := c.expectReceipt("POST", "/v1/reserve/other?length=10", nil).File
		for _, testCase := range []struct {
			requestLine, header, body string
			expected                  int
		}{
			{"POST /v1/reserve/other?length=1&length=2", "", "", 400},
			{"POST /v1/reserve/other?length=1&offset=2", "", "", 400},
			{"POST /v1/reserve/other?length=3", "", "abc", 400},
			{"POST /v1/reserve/other?length=1", "Idempotency-Key: a\r\n", "", 400},
			{"POST /v1/reserve/other?length=1", "If-Match: *\r\n", "", 412},
			{"POST /v1/append/other", "Idempotency-Key: a\r\nIdempotency-Key: b\r\n", "abc", 400},
			{"PUT /v1/objects/other?", "", "abc", 400},
			{"PUT /v1/files/" + file + "?offset=0", "If-Match: *\r\n", "abc", 201},
			{"PUT /v1/files/" + file + "?offset=3", "If-None-Match: *\r\n", "abc", 412},
			{"GET /v1/files?prefx=other", "", "", 400},
			{"GET /v1/files?prefix=other&prefix=another", "", "", 400},
		} {
			text := fmt.Sprintf("%s HTTP/1.1\r\nHost: localhost\r\n%sContent-Length: %d\r\n\r\n%s", testCase.requestLine, testCase.header, len(testCase.body), testCase.body)
			if actual, body := c.sendRaw(text); actual != testCase.expected {
				t.Errorf("%q: status = %d (%s), expected %d", text, actual, body, testCase.expected)
			}
		}
	})
}
