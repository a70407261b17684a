//go:build long

package s3_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/base/checksum"
	"github.com/rivenmoor/chainstore/internal/format/manifest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

// encodeUnwrittenPart returns a client.Part with the size and the checksum of content, and without its bytes.
func (c caller) encodeUnwrittenPart(t *testing.T, bucket string, content []byte) []byte {
	receipt, err := c.cluster.Client.Append(t.Context(), bucket+"/stream", []byte("A"))
	testutil.RequireNoError(t, err)
	file, err := protocol.ParseFileName(receipt.File)
	testutil.RequireNoError(t, err)
	length := uint64(len(content))
	return manifest.Node{Height: 1, Pointers: []manifest.BlobPointer{{File: file, Offset: 1000, Length: length, Span: length, Checksum: checksum.Compute(content)}}}.Append(nil)
}

// testHeadReadsNoContent matters because a token that may not read can send HEAD.
func testHeadReadsNoContent(t *testing.T, c caller, bucket string) {
	var part client.Part
	testutil.RequireNoError(t, part.UnmarshalBinary(c.encodeUnwrittenPart(t, bucket, []byte("ACGT"))))
	_, err := c.cluster.Client.ComposeObject(t.Context(), bucket+"/a", []client.Part{part}, 0, client.SHA256{1})
	testutil.RequireNoError(t, err)
	c.send(t, "HEAD", bucket+"/a", nil, "Range", "bytes=0-0,2-2").expect(t, "206")
}

// testOtherBytesAreRefusedBeforeHashing completes an upload whose part cannot be read, so only its pointer can give the refusal.
func testOtherBytesAreRefusedBeforeHashing(t *testing.T, c caller, bucket string) {
	name := bucket + "/a"
	c.cluster.PutObject(t, name, []byte("ACGT"))
	target := c.createUpload(t, name)
	_, uploadID, _ := strings.Cut(target, "=")

	other := []byte("TGCA")
	record, err := json.Marshal(map[string][]byte{"location": c.encodeUnwrittenPart(t, bucket, other)})
	testutil.RequireNoError(t, err)
	describe := func() client.Attributes { return client.Attributes{Tag: strings.Trim(formatMD5Tag(other), `"`)} }
	_, err = c.cluster.Client.PutObject(t.Context(), fmt.Sprintf(".chainstore/uploads/%s/parts/00001.0.A", uploadID), bytes.NewReader(record), client.WithAttributes(describe))
	testutil.RequireNoError(t, err)

	if !c.completeUpload(t, target, formatPartElement(1, other)).expect(t, "403 AccessDenied").Close {
		t.Error("the connection stays open after the refusal, so samtools would exit with 0")
	}
}

// sendRaw sends text as the only request of a connection without TLS.
func (c caller) sendRaw(t *testing.T, text string) int {
	conn, err := net.Dial("tcp", strings.TrimPrefix(c.cluster.FormatS3URL(0), "http://"))
	testutil.RequireNoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte(text))
	testutil.RequireNoError(t, err)
	received, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testutil.RequireNoError(t, err)
	defer received.Body.Close()
	return received.StatusCode
}

func testContradictoryBodies(t *testing.T, c caller, bucket string) {
	const chunks = "5\r\nhello\r\n0\r\n"
	name := bucket + "/a"
	c.send(t, "PUT", name, []byte(chunks+"\r\n"), "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD", "X-Amz-Decoded-Content-Length", "5").expect(t, "400 IncompleteBody")
	for rest, expected := range map[string]int{
		"HTTP/1.0\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\nContent-Length: 15\r\n\r\n" + chunks + "\r\n":             http.StatusBadRequest,
		"HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks + "x-amz-checksum-crc32: AAAAAA==\r\n\r\n": http.StatusNotImplemented,
	} {
		if actual := c.sendRaw(t, "PUT /"+name+" "+rest); actual != expected {
			t.Errorf("%q: status = %d, expected %d", rest, actual, expected)
		}
	}
	c.expectAbsent(t, name)

	for key, rest := range map[string]string{
		"numbers": "Content-Length: 14\r\n\r\n48211\r\n48190\r\n",
		"digest":  "Content-Length: 6\r\nContent-MD5: gc3uTqCFDz1OXuon5L5Jbg==\r\n\r\n1\r\n2\r\n",
	} {
		if actual := c.sendRaw(t, "PUT /"+bucket+"/"+key+" HTTP/1.0\r\nHost: localhost\r\n"+rest); actual != http.StatusOK {
			t.Errorf("%q: status = %d, expected 200", rest, actual)
		}
	}
}

// testDenseDocument expects a refusal before the decoding, after which the answer is NoSuchUpload.
func testDenseDocument(t *testing.T, c caller, bucket string) {
	target := bucket + "/a?uploadId=absent"
	c.completeUpload(t, target, "<Part>"+strings.Repeat("<a/>", 300_000)+"</Part>").expect(t, "400 MalformedXML")
	c.completeUpload(t, target, "<Part"+strings.Repeat(` a=""`, 300_000)+"/>").expect(t, "400 MalformedXML")
	part := strings.Replace(formatPartElement(1, nil), "</Part>", "<ChecksumCRC32>AAAAAA==</ChecksumCRC32></Part>", 1)
	c.completeUpload(t, target, strings.Repeat(part, 10_000)).expect(t, "404 NoSuchUpload")
}

func testGeneralOptionsClosesConnection(t *testing.T, c caller, _ string) {
	request := c.newRequest(t, "OPTIONS", "", nil)
	request.URL.Opaque = "*"
	if actual := c.roundTrip(t, request); !actual.Close {
		t.Errorf("the connection stays open after status %d, expected its end for a caller without a token", actual.StatusCode)
	}
}
