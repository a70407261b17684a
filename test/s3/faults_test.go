//go:build long

package s3_test

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/rivenmoor/chainstore/internal/format/cluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestUploadSurvivesItsServerAndOutageIsNotAbsence(t *testing.T) {
	t.Parallel()
	c := startCluster(t, false)
	clusterMap, err := c.cluster.Client.ClusterMap(t.Context())
	testutil.RequireNoError(t, err)
	// findName returns a name whose manifest belongs to chain.
	findName := func(prefix string, chain uint32) string {
		for index := 0; ; index++ {
			if name := fmt.Sprint(prefix, index); clusterMap.SlotOwner(cluster.ComputeSlot([]byte(name))) == chain {
				return name
			}
		}
	}

	// Servers 3 to 5 are chain 1. The object is larger than a gateway's read-ahead and the sockets' buffers.
	name := findName("lab/large", 0)
	parts := [][]byte{clustertest.GenerateContent(5 << 20), clustertest.GenerateContent(90 << 20)}
	target := c.withServer(3).createUpload(t, name)
	elements := c.withServer(3).putPart(t, target, 1, parts[0])
	testutil.RequireNoError(t, c.cluster.Kill("server-3"))
	elements += c.withServer(1).putPart(t, target, 2, parts[1])
	testutil.RequireNoError(t, c.cluster.Restart("server-3"))
	c.cluster.WaitForRecovery(t)
	c.completeUpload(t, target, elements).expect(t, "200")
	content := slices.Concat(parts...)
	c.expectContent(t, name, content)

	// This object was stored while both chains were complete, so both have some of its later blobs.
	spread := findName("lab/spread", 0)
	c.cluster.PutObject(t, spread, content)
	download, err := c.transport.RoundTrip(c.newRequest(t, "GET", spread, nil))
	testutil.RequireNoError(t, err)
	defer download.Body.Close()
	for _, server := range []string{"server-3", "server-4", "server-5"} {
		testutil.RequireNoError(t, c.cluster.Kill(server))
	}
	var requests sync.WaitGroup
	requests.Go(func() {
		actual, err := io.ReadAll(download.Body)
		if err == nil || !bytes.HasPrefix(content, actual) {
			t.Errorf("read %d bytes with error %v, expected a prefix of the object and an abort", len(actual), err)
		}
	})
	for _, target := range []string{findName("lab/absent", 1), "lab?list-type=2&prefix=absent", "absent", ""} {
		requests.Go(func() { c.send(t, "GET", target, nil).expect(t, "503 ServiceUnavailable") })
	}
	requests.Go(func() { c.send(t, "GET", "lab?location", nil).expect(t, "200") })
	requests.Go(func() {
		// The walk of s3fs takes a timeout and every complete error response for an empty directory.
		actual := c.send(t, "GET", "lab?list-type=2&prefix=absent", nil, "User-Agent", "aiobotocore/3.9.1 md/Botocore#1.43.75")
		if !bytes.HasPrefix(actual.body, []byte(xml.Header+" ")) || actual.bodyError == nil {
			t.Errorf("listing by s3fs: body = %q, error = %v; expected white space and an abort", actual.body, actual.bodyError)
		}
	})
	requests.Go(func() { c.send(t, "HEAD", "absent", nil).expect(t, "503") })
	requests.Go(func() {
		// The response has begun with white space when the copy fails.
		actual := c.send(t, "PUT", findName("lab/copy", 0), nil, "X-Amz-Copy-Source", spread)
		var failure struct {
			XMLName xml.Name `xml:"Error"`
			Code    string
		}
		if err := xml.Unmarshal(actual.expect(t, "200").body, &failure); err != nil || failure.Code != "ServiceUnavailable" || !actual.Close {
			t.Errorf("copy: body = %q, %v, close = %t; expected white space, an error document and the end of the connection", actual.body, err, actual.Close)
		}
	})
	requests.Go(func() {
		// minio-go does not look for an error document in a 200 response.
		store, err := minio.New(strings.TrimPrefix(c.cluster.FormatS3URL(0), "http://"), &minio.Options{Region: region, Transport: c.transport, MaxRetries: 1})
		if err != nil {
			t.Error(err)
			return
		}
		destination := minio.CopyDestOptions{Bucket: "lab", Object: strings.TrimPrefix(findName("lab/copy", 0), "lab/")}
		if result, err := store.CopyObject(t.Context(), destination, minio.CopySrcOptions{Bucket: "lab", Object: strings.TrimPrefix(spread, "lab/")}); err == nil {
			t.Errorf("minio-go's copy = %+v, expected an error", result)
		}
	})
	c.send(t, "GET", findName("lab/absent", 0), nil).expect(t, "404 NoSuchKey")
	requests.Wait()
	c.expectAbsent(t, findName("lab/copy", 0))
}
