//go:build long

package s3_test

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
)

func testRoundTrip(t *testing.T, c caller, bucket string) {
	for key, sizeBytes := range map[string]int{
		"empty": 0, "a b+c/été 100%": 1, "%41?x#y&z=~*!'()": 64 << 10, `<b>"\;:,@$`: 64<<10 + 1, "日本/ /...": 9 << 20, strings.Repeat("é", 500): 300_000,
	} {
		name := bucket + "/" + key
		content := clustertest.GenerateContent(sizeBytes)
		c.send(t, "GET", s3utils.EncodePath(name), nil).expect(t, "404 NoSuchKey")
		c.send(t, "PUT", s3utils.EncodePath(name), content).expect(t, "200").expectHeaders(t, "Etag", formatMD5Tag(content))
		c.withServer(4).send(t, "HEAD", s3utils.EncodePath(name), nil).expect(t, "200").expectHeaders(t, "Etag", formatMD5Tag(content), "Content-Length", fmt.Sprint(sizeBytes))
		c.withServer(4).expectContent(t, name, content)
	}
}

func testWriteOnce(t *testing.T, c caller, bucket string) {
	for _, sizeBytes := range []int{10, 3 << 20} {
		name := fmt.Sprint(bucket, "/", sizeBytes)
		content := clustertest.GenerateContent(sizeBytes)
		c.cluster.PutObject(t, name, content)
		// Without an MD5 the ETag must not look like one.
		tag := c.send(t, "HEAD", name, nil).expect(t, "200").Header.Get("Etag")
		if !strings.HasSuffix(tag, `-1"`) {
			t.Errorf("ETag = %s, expected that of a multipart upload", tag)
		}
		c.send(t, "PUT", name, content).expect(t, "200").expectHeaders(t, "Etag", tag)
		for _, refused := range []response{
			c.send(t, "PUT", name, make([]byte, sizeBytes)), c.send(t, "PUT", name, slices.Repeat(content, 4)), c.send(t, "PUT", name, nil),
			c.send(t, "DELETE", name, nil), c.send(t, "DELETE", name+"-absent", nil), c.send(t, "DELETE", bucket, nil),
			c.send(t, "POST", bucket+"?delete", []byte("<Delete><Object><Key>10</Key></Object></Delete>")),
		} {
			if !bytes.Contains(refused.expect(t, "403 AccessDenied").body, []byte("object lock")) {
				t.Errorf("body = %s, expected it to name the object lock", refused.body)
			}
		}
		c.expectContent(t, name, content)
	}
}

func testExclusiveCreation(t *testing.T, c caller, bucket string) {
	for round := range 10 {
		outcomes := make([]string, 6)
		var group sync.WaitGroup
		for index := range outcomes {
			group.Go(func() {
				outcomes[index] = c.withServer(index).send(t, "PUT", fmt.Sprint(bucket, "/", round), []byte("lock"), "If-None-Match", "*").formatOutcome()
			})
		}
		group.Wait()
		slices.Sort(outcomes)
		if expected := append([]string{"200"}, slices.Repeat([]string{"412 PreconditionFailed"}, 5)...); !slices.Equal(outcomes, expected) {
			t.Errorf("outcomes = %q, expected %q", outcomes, expected)
		}
	}
}

func testRangesAndConditions(t *testing.T, c caller, bucket string) {
	name := bucket + "/a"
	tag := c.send(t, "PUT", name, []byte("0123456789")).expect(t, "200").Header.Get("Etag")
	past := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	future := time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)
	for _, testCase := range []struct{ header, value, outcome, body string }{
		{"Range", "bytes=2-4", "206", "234"}, {"Range", "bytes=-3", "206", "789"}, {"Range", "bytes=8-99", "206", "89"},
		{"Range", "bytes=10-", "416 InvalidRange", ""}, {"Range", "bytes=4-2", "400 InvalidArgument", ""},
		{"If-Match", tag, "200", "0123456789"}, {"If-Match", strings.Trim(tag, `"`), "200", "0123456789"}, {"If-Match", `"other"`, "412 PreconditionFailed", ""},
		{"If-None-Match", tag, "304", ""}, {"If-Modified-Since", future, "304", ""}, {"If-Unmodified-Since", past, "412 PreconditionFailed", ""},
	} {
		actual := c.send(t, "GET", name, nil, testCase.header, testCase.value).expect(t, testCase.outcome)
		if actual.StatusCode < http.StatusBadRequest && string(actual.body) != testCase.body {
			t.Errorf("%s %s: body = %q, expected %q", testCase.header, testCase.value, actual.body, testCase.body)
		}
	}
	c.send(t, "HEAD", name, nil, "Range", "bytes=2-4").expect(t, "206").expectHeaders(t, "Content-Length", "3", "Content-Range", "bytes 2-4/10")
	c.send(t, "GET", name, nil, "Range", "bytes=2-4", "X-Amz-Checksum-Mode", "ENABLED").expect(t, "206").expectHeaders(t, "X-Amz-Checksum-Crc64nvme", "")
	c.send(t, "PUT", bucket+"/b", []byte("x"), "If-Match", tag).expect(t, "404 NoSuchKey")
	c.send(t, "PUT", name, []byte("x"), "If-Match", `"other"`).expect(t, "412 PreconditionFailed")
}

func testMetadata(t *testing.T, c caller, bucket string) {
	headers := []string{
		"X-Amz-Meta-Sample", "é  b", "X-Amz-Meta-Long", strings.Repeat("a", 1950), "Content-Type", "text/html", "Content-Encoding", "gzip",
		"Content-Disposition", "inline", "Cache-Control", "max-age=1", "Content-Language", "fr",
	}
	c.send(t, "PUT", bucket+"/a", []byte("x"), headers...).expect(t, "200")
	c.send(t, "PUT", bucket+"/a", []byte("x"), "X-Amz-Meta-Sample", "other").expect(t, "200")
	stored := c.send(t, "GET", bucket+"/a", nil).expect(t, "200")
	stored.expectHeaders(t, headers...)
	if policy := stored.Header.Get("Content-Security-Policy"); !strings.Contains(policy, "sandbox") {
		t.Errorf("stored HTML has the policy %q, expected a sandbox", policy)
	}
	c.send(t, "GET", bucket+"/a?response-content-type=text/plain", nil).expect(t, "200").expectHeaders(t, "Content-Type", "text/plain")
	c.send(t, "GET", bucket+"/a", nil, "Range", "bytes=5-").expect(t, "416 InvalidRange").expectHeaders(t, "Content-Encoding", "")
	c.send(t, "PUT", bucket+"/b", []byte("x"), "X-Amz-Meta-Long", strings.Repeat("a", 2300)).expect(t, "400 MetadataTooLarge")
	c.send(t, "PUT", bucket+"/b", []byte("x"), "X-Amz-Meta-A", "\xff").expect(t, "400 InvalidArgument")
	c.send(t, "PUT", bucket+"/b?x-amz-meta-%3Achecksum=a", []byte("x")).expect(t, "400 InvalidArgument")
	c.expectAbsent(t, bucket+"/b")
}

func testInvalidNames(t *testing.T, c caller, bucket string) {
	for target, expected := range map[string]string{
		bucket + "/a//b": "400 InvalidArgument", bucket + "//": "400 InvalidArgument", bucket + "/a/../b": "400 InvalidArgument", bucket + "/a%0Ab": "400 InvalidArgument",
		bucket + "/%FF": "400 InvalidArgument", bucket + "/" + strings.Repeat("a", 1024): "400 KeyTooLongError", "/a": "400 InvalidBucketName",
		".chainstore/uploads/a": "400 InvalidBucketName", ".chainstore": "400 InvalidBucketName",
	} {
		c.send(t, "PUT", target, nil).expect(t, expected)
		c.send(t, "GET", target, nil).expect(t, expected)
	}
	c.send(t, "PUT", bucket+"/a/", []byte("x")).expect(t, "400 InvalidArgument")
	c.send(t, "POST", bucket+"/a/?uploads", nil).expect(t, "400 InvalidArgument")
	c.send(t, "HEAD", bucket+"/a/", nil).expect(t, "404")
	c.send(t, "PUT", bucket+"/a/", nil).expect(t, "200")
	c.send(t, "HEAD", bucket+"/a/", nil).expect(t, "200").expectHeaders(t, "Content-Length", "0")
	c.send(t, "HEAD", bucket+"/a", nil).expect(t, "404")
}

func testUnsupportedFeatures(t *testing.T, c caller, bucket string) {
	name := bucket + "/a"
	for _, header := range [][]string{
		{"X-Amz-Server-Side-Encryption", "AES256"}, {"X-Amz-Server-Side-Encryption-Customer-Algorithm", "AES256"}, {"X-Amz-Acl", "public-read"},
		{"X-Amz-Storage-Class", "GLACIER"}, {"X-Amz-Tagging", "a=b"}, {"X-Amz-Write-Offset-Bytes", "5"}, {"X-Amz-Object-Lock-Mode", "GOVERNANCE"},
		{"X-Amz-Checksum-Blake3", "AAAAAAAAAAA="}, {"X-Amz-Sdk-Checksum-Algorithm", "BLAKE3"}, {"X-Amz-From-The-Future", "1"},
		{"X-Amz-Content-Sha256", "STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD"},
	} {
		c.send(t, "PUT", name, []byte("x"), header...).expect(t, "501 NotImplemented")
	}
	for _, request := range [][2]string{
		{"PUT", name + "?acl"}, {"PUT", name + "?tagging"}, {"PUT", name + "?partNumber=1"}, {"PUT", name + "?x-amz-acl=public-read"}, {"PUT", bucket + "?versioning"},
		{"GET", name + "?versionId=7"}, {"GET", name + "?attributes"}, {"GET", bucket + "?versions"}, {"GET", bucket + "?uploads"}, {"GET", bucket + "?policy"},
		{"GET", bucket + "?list-type=3"}, {"POST", name + "?restore"}, {"POST", bucket}, {"DELETE", name + "?tagging"}, {"PATCH", name},
	} {
		c.send(t, request[0], request[1], nil).expect(t, "501 NotImplemented")
	}
	c.send(t, "PUT", name, []byte("x"), "Content-Range", "bytes 0-0/5").expect(t, "400 InvalidArgument")
	c.expectAbsent(t, name)
	c.send(t, "PUT", name+"?x-id=PutObject", []byte("x"), "X-Amz-Acl", "private", "X-Amz-Storage-Class", "STANDARD").expect(t, "200")
}

func testCopy(t *testing.T, c caller, bucket string) {
	for _, sizeBytes := range []int{0, 10, 5 << 20} {
		content := clustertest.GenerateContent(sizeBytes)
		source := s3utils.EncodePath(fmt.Sprint(bucket, "/a+é ?", sizeBytes))
		name := fmt.Sprint(bucket, "/copy", sizeBytes)
		c.send(t, "PUT", source, content, "X-Amz-Meta-A", "first").expect(t, "200")
		c.send(t, "PUT", name, nil, "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-Match", `"other"`).expect(t, "412 PreconditionFailed")
		c.send(t, "PUT", name, nil, "X-Amz-Copy-Source", source, "X-Amz-Copy-Source-If-None-Match", formatMD5Tag(content)).expect(t, "412 PreconditionFailed")
		c.send(t, "PUT", name, nil, "X-Amz-Copy-Source", source+"-absent").expect(t, "404 NoSuchKey")
		for range 2 {
			var result struct{ ETag string }
			c.send(t, "PUT", name, nil, "X-Amz-Copy-Source", "/"+source).decode(t, &result)
			if result.ETag != formatMD5Tag(content) {
				t.Errorf("ETag = %s, expected %s", result.ETag, formatMD5Tag(content))
			}
		}
		c.expectContent(t, name, content)
		c.send(t, "HEAD", name, nil).expectHeaders(t, "X-Amz-Meta-A", "first")
		replacement := []string{"X-Amz-Copy-Source", source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-B", "second"}
		c.send(t, "PUT", name+"b", nil, replacement...).expect(t, "200")
		c.send(t, "HEAD", name+"b", nil).expectHeaders(t, "X-Amz-Meta-A", "", "X-Amz-Meta-B", "second")
		c.send(t, "PUT", source, nil, replacement...).expect(t, "403 AccessDenied")
	}
	c.send(t, "PUT", bucket+"/copy10", nil, "X-Amz-Copy-Source", bucket+"/copy0").expect(t, "403 AccessDenied")
	c.send(t, "PUT", bucket+"/state", nil, "X-Amz-Copy-Source", ".chainstore/uploads/a").expect(t, "400 InvalidBucketName")
}

func testOtherSites(t *testing.T, c caller, bucket string) {
	c.send(t, "PUT", bucket+"/a", []byte("x"), "Sec-Fetch-Site", "cross-site").expect(t, "403 AccessDenied")
	c.send(t, "PUT", bucket+"/a", []byte("x")).expect(t, "200")
	for host, expected := range map[string]string{"rebound.example": "403 AccessDenied", bucket + ".localhost:1": "200"} {
		request := c.newRequest(t, "GET", "a", nil)
		request.Host = host
		c.roundTrip(t, request).expect(t, expected)
	}
}
