//go:build long

package http_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"mime"
	"mime/multipart"
	"net/http"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// expectRanges requests ranges of path, whose bytes are content.
func (c caller) expectRanges(path string, content []byte, ranges []client.Range) {
	var specs []string
	for _, r := range ranges {
		specs = append(specs, fmt.Sprintf("%d-%d", r.Offset, r.Offset+r.Length-1))
	}
	actual := c.expectStatus(http.StatusPartialContent, http.MethodGet, path, nil, "Range", "bytes="+strings.Join(specs, ","))
	_, parameters, err := mime.ParseMediaType(actual.Header.Get("Content-Type"))
	testutil.RequireNoError(c.t, err)
	parts := multipart.NewReader(bytes.NewReader(actual.body), parameters["boundary"])
	for index, r := range ranges {
		part, err := parts.NextRawPart()
		testutil.RequireNoError(c.t, err)
		data, err := io.ReadAll(part)
		if label := part.Header.Get("Content-Range"); err != nil || !bytes.Equal(data, content[r.Offset:][:r.Length]) || !strings.HasPrefix(label, "bytes "+specs[index]+"/") {
			c.t.Fatalf("%s %v: part %d is %q with %d bytes, %v; expected the bytes of its range", path, specs, index, label, len(data), err)
		}
	}
	if _, err := parts.NextRawPart(); err != io.EOF { // A truncated body gives an error that wraps io.EOF.
		c.t.Fatalf("%s %v: %v follows the last part, expected the closing boundary", path, specs, err)
	}
}

// The ranges overlap, have no order, and in some requests exceed the gateway's window.
func TestManyRangesArriveInOrder(t *testing.T) {
	t.Parallel()
	c := newCaller(t, clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1, Secure: true}))
	object, blob := clustertest.GenerateContent(40<<20), clustertest.GenerateContent(8<<20)
	c.PutObject(t, "lab/large", object)
	c.PutObject(t, "lab/inline", object[:5000])
	receipt, err := c.Client.Append(t.Context(), "lab/file", blob)
	testutil.RequireNoError(t, err)
	filePath := formatPath("/v1/files/", receipt.File)
	random := rand.New(rand.NewPCG(1, 2))
	for path, content := range map[string][]byte{"/v1/objects/lab/large": object, "/v1/objects/lab/inline": object[:5000], filePath: blob} {
		for _, maxLengthBits := range []int{1, 8, 14, 18, 22, 25} {
			var ranges []client.Range
			for range 2 + random.IntN(63) {
				length := min(1+random.IntN(2<<random.IntN(maxLengthBits)), len(content))
				ranges = append(ranges, client.Range{Offset: int64(random.IntN(len(content) - length + 1)), Length: int64(length)})
			}
			c.expectRanges(path, content, ranges)
		}
	}
	c.expectRanges("/v1/objects/lab/large", object, []client.Range{{Offset: 9, Length: 2}, {Offset: 0, Length: 1}, {Offset: 5, Length: 30 << 20}, {Offset: 1, Length: 1}})
	c.expectError(http.StatusConflict, "unwritten", http.MethodGet, filePath, nil, "Range", fmt.Sprintf("bytes=0-%d,0-1,%d-%d", len(blob)-1, len(blob)-1, len(blob)))
}
