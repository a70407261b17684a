package s3_test

import (
	"bytes"
	"encoding/json"
	"fmt"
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
