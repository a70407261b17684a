//go:build long

package s3_test

import (
	"crypto/md5"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// createUpload returns the path and the query that address a new upload.
func (c caller) createUpload(t *testing.T, name string, headers ...string) (target string) {
	t.Helper()
	var result struct {
		UploadID string `xml:"UploadId"`
	}
	c.send(t, "POST", name+"?uploads", nil, headers...).decode(t, &result)
	return name + "?uploadId=" + result.UploadID
}

func formatPartElement(number int, content []byte) string {
	return fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", number, formatMD5Tag(content))
}

// putPart returns the part's element for completeUpload.
func (c caller) putPart(t *testing.T, target string, number int, content []byte) string {
	t.Helper()
	c.send(t, "PUT", fmt.Sprint(target, "&partNumber=", number), content).expect(t, "200").expectHeaders(t, "Etag", formatMD5Tag(content))
	return formatPartElement(number, content)
}

func (c caller) completeUpload(t *testing.T, target, elements string, headers ...string) response {
	t.Helper()
	return c.send(t, "POST", target, []byte("<CompleteMultipartUpload>"+elements+"</CompleteMultipartUpload>"), headers...)
}

func testMultipart(t *testing.T, c caller, bucket string) {
	name := bucket + "/a"
	first := clustertest.GenerateContent(5 << 20)
	second := clustertest.GenerateContent(100)
	source := clustertest.GenerateContent(300_000)
	c.cluster.PutObject(t, bucket+"/source", source)
	target := c.withServer(3).createUpload(t, name, "X-Amz-Meta-A", "b")

	// Server 0 hashes the first attempt of part 2 in advance, and must not use that.
	elements := c.putPart(t, target, 1, first)
	c.putPart(t, target, 2, make([]byte, len(second)))
	elements += c.withServer(1).putPart(t, target, 2, second)
	c.putPart(t, target, 3, []byte("never listed"))
	elements += c.withServer(2).putPart(t, target, 7, nil)
	c.withServer(4).send(t, "PUT", target+"&partNumber=10000", nil, "X-Amz-Copy-Source", bucket+"/source", "X-Amz-Copy-Source-Range", "bytes=5-200004").expect(t, "200")
	elements += formatPartElement(10000, source[5:200_005])

	var page struct {
		IsTruncated bool
		Part        []struct {
			PartNumber, Size int
			ETag             string
		}
	}
	c.withServer(5).send(t, "GET", target+"&part-number-marker=1&max-parts=1", nil).decode(t, &page)
	if actual, expected := fmt.Sprint(page), fmt.Sprintf("{true [{2 100 %s}]}", formatMD5Tag(second)); actual != expected {
		t.Errorf("parts = %s, expected %s", actual, expected)
	}
	if actual, _ := c.listKeys(t, bucket, listQuery{}); !slices.Equal(actual, []string{"source"}) {
		t.Errorf("the bucket lists %q during the upload, expected only the source", actual)
	}
	for object, err := range c.cluster.Client.ListObjects(t.Context(), ".") {
		t.Errorf("the Go client lists %q, %v; expected no state of an upload", object.Name, err)
	}
	for file, err := range c.cluster.Client.ListFiles(t.Context(), bucket) {
		t.Errorf("the Go client lists the file %q, %v; expected none", file.Name, err)
	}

	parts := [][]byte{first, second, nil, source[5:200_005]}
	var digests []byte
	for _, part := range parts {
		digest := md5.Sum(part)
		digests = append(digests, digest[:]...)
	}
	expectedTag := fmt.Sprintf(`"%x-4"`, md5.Sum(digests))
	for serverIndex := range 2 {
		var result struct{ ETag string }
		c.withServer(serverIndex).completeUpload(t, target, elements).decode(t, &result)
		if result.ETag != expectedTag {
			t.Errorf("ETag = %s, expected %s", result.ETag, expectedTag)
		}
	}
	content := slices.Concat(parts...)
	c.expectContent(t, name, content)
	c.send(t, "HEAD", name, nil).expectHeaders(t, "Etag", expectedTag, "X-Amz-Meta-A", "b")
	c.send(t, "GET", name+"?partNumber=1", nil).expect(t, "501 NotImplemented")
	c.send(t, "PUT", target+"&partNumber=1", nil).expect(t, "404 NoSuchUpload")
	c.send(t, "DELETE", target, nil).expect(t, "404 NoSuchUpload")

	// Equality is that of the content, however it was divided.
	c.send(t, "PUT", name, content).expect(t, "200")
	target = c.createUpload(t, name)
	elements = c.putPart(t, target, 1, content[:10]) + c.putPart(t, target, 2, content[10:])
	c.completeUpload(t, target, elements, "If-None-Match", "*").expect(t, "412 PreconditionFailed")
	c.completeUpload(t, target, formatPartElement(1, content[:10])).expect(t, "403 AccessDenied")
	c.completeUpload(t, target, c.putPart(t, target, 1, make([]byte, 10))+formatPartElement(2, content[10:])).expect(t, "403 AccessDenied")
	c.completeUpload(t, target, elements).expect(t, "200")
	c.expectContent(t, name, content)

	target = c.createUpload(t, bucket+"/uniform")
	c.completeUpload(t, target, c.putPart(t, target, 1, []byte("AC"))+c.putPart(t, target, 2, []byte("GT"))+c.putPart(t, target, 3, []byte("A"))).expect(t, "200")
	for number, expected := range map[int]string{1: "bytes 0-1/5", 3: "bytes 4-4/5"} {
		c.send(t, "GET", fmt.Sprint(bucket, "/uniform?partNumber=", number), nil).expect(t, "206").expectHeaders(t, "Content-Range", expected, "X-Amz-Mp-Parts-Count", "3")
	}
	c.send(t, "GET", bucket+"/uniform?partNumber=4", nil).expect(t, "416 InvalidPartNumber")
	c.send(t, "GET", bucket+"/source?partNumber=1", nil).expect(t, "206").expectHeaders(t, "Content-Range", "bytes 0-299999/300000")

	target = c.createUpload(t, bucket+"/empty")
	c.completeUpload(t, target, c.putPart(t, target, 1, nil)).expect(t, "200")
	c.expectContent(t, bucket+"/empty", nil)
}

// An upload with more parts takes longer between the check of its condition and its write.
func testExclusiveCompletion(t *testing.T, c caller, bucket string) {
	partCounts := []int{1, 20, 60}
	for round := range 10 {
		var completions []func() response
		for index, partCount := range partCounts {
			target := c.createUpload(t, fmt.Sprint(bucket, "/", round))
			var elements strings.Builder
			for number := range partCount {
				elements.WriteString(c.putPart(t, target, number+1, []byte("A")))
			}
			completions = append(completions, func() response {
				return c.withServer(index).completeUpload(t, target, elements.String(), "If-None-Match", "*")
			})
		}
		outcomes := make([]string, len(completions))
		var group sync.WaitGroup
		for index, complete := range completions {
			group.Go(func() { outcomes[index] = complete().formatOutcome() })
			time.Sleep(time.Duration(round) * time.Millisecond)
		}
		group.Wait()
		slices.Sort(outcomes)
		if expected := []string{"200", "412 PreconditionFailed", "412 PreconditionFailed"}; !slices.Equal(outcomes, expected) {
			t.Errorf("outcomes = %q, expected %q", outcomes, expected)
		}
	}
}

func testMultipartChecksums(t *testing.T, c caller, bucket string) {
	parts := [][]byte{clustertest.GenerateContent(300_000), clustertest.GenerateContent(7)}
	for _, algorithm := range checksumTypes {
		var partChecksums []byte
		for _, part := range parts {
			partChecksums = append(partChecksums, algorithm.ChecksumBytes(part).Raw()...)
		}
		for checksumType, expected := range map[string]string{"COMPOSITE": algorithm.EncodeToString(partChecksums) + "-2", "FULL_OBJECT": algorithm.EncodeToString(slices.Concat(parts...))} {
			name := bucket + "/" + algorithm.String() + checksumType
			target := c.createUpload(t, name, "X-Amz-Checksum-Algorithm", algorithm.String(), "X-Amz-Checksum-Type", checksumType)
			var elements string
			for index, part := range parts {
				checksum := fmt.Sprintf("<Checksum%[1]s>%[2]s</Checksum%[1]s></Part>", algorithm, algorithm.EncodeToString(part))
				elements += strings.Replace(c.putPart(t, target, index+1, part), "</Part>", checksum, 1)
			}
			wrong := algorithm.EncodeToString([]byte("other"))
			c.completeUpload(t, target, strings.Replace(elements, algorithm.EncodeToString(parts[1]), wrong, 1)).expect(t, "400 InvalidPart")
			c.completeUpload(t, target, elements, algorithm.Key(), wrong).expect(t, "400 BadDigest")
			c.expectAbsent(t, name)
			c.completeUpload(t, target, elements, algorithm.Key(), expected).expect(t, "200")
			c.send(t, "HEAD", name, nil, "X-Amz-Checksum-Mode", "ENABLED").expectHeaders(t, algorithm.Key(), expected, "X-Amz-Checksum-Type", checksumType)
		}
	}
}

func testMultipartRefusals(t *testing.T, c caller, bucket string) {
	name := bucket + "/a"
	target := c.createUpload(t, name)
	first := c.putPart(t, target, 1, []byte("AC"))
	second := c.putPart(t, target, 2, []byte("GT"))
	for elements, expected := range map[string]string{
		"": "400 MalformedXML", "<Part>": "400 MalformedXML", second + first: "400 InvalidPartOrder", first + first: "400 InvalidPartOrder",
		formatPartElement(1, []byte("GT")): "400 InvalidPart", first + formatPartElement(3, nil): "400 InvalidPart",
	} {
		c.completeUpload(t, target, elements).expect(t, expected)
	}
	c.completeUpload(t, target, first+second, "X-Amz-Mp-Object-Size", "5").expect(t, "400 InvalidRequest")
	c.send(t, "PUT", target+"&partNumber=0", nil).expect(t, "400 InvalidArgument")
	c.send(t, "PUT", target+"&partNumber=10001", nil).expect(t, "400 InvalidArgument")
	c.send(t, "PUT", target+"&partNumber=3", []byte("x"), "X-Amz-Checksum-Crc32", "AAAAAA==").expect(t, "400 BadDigest")
	c.completeUpload(t, target, formatPartElement(3, []byte("x"))).expect(t, "400 InvalidPart")
	for _, other := range []string{strings.Replace(target, "/a?", "/b?", 1), name + "?uploadId=" + strings.Repeat("A", 26), name + "?uploadId=../a"} {
		c.send(t, "PUT", other+"&partNumber=1", nil).expect(t, "404 NoSuchUpload")
		c.completeUpload(t, other, first).expect(t, "404 NoSuchUpload")
	}
	c.withServer(1).send(t, "DELETE", target, nil).expect(t, "204")
	c.completeUpload(t, target, first+second).expect(t, "404 NoSuchUpload")
	c.send(t, "GET", target, nil).expect(t, "404 NoSuchUpload")
	c.expectAbsent(t, name)
}

// testStoredUploadRecords holds the stored records of version 1. A fixture is never changed.
func testStoredUploadRecords(t *testing.T, c caller, bucket string) {
	const id = "AAAAAAAAAAAAAAAAAAAAAAAAAB"
	c.cluster.PutObject(t, ".chainstore/uploads/"+id+"/start", []byte(`{"version":1,"name":"`+bucket+`/a","metadata":{"a":"b",":content-type":"text/plain"},"algorithm":"crc32","checksum_type":"FULL_OBJECT"}`))
	target := bucket + "/a?uploadId=" + id
	elements := c.putPart(t, target, 1, []byte("ACGT"))
	for object, err := range c.cluster.Client.ListObjects(t.Context(), ".chainstore/uploads/"+id+"/parts/") {
		testutil.RequireNoError(t, err)
		if !strings.Contains(object.Name, "/parts/00001.") || `"`+object.Tag+`"` != formatMD5Tag([]byte("ACGT")) {
			t.Errorf("record = %+v, expected the part's number and MD5", object)
		}
	}
	c.cluster.PutObject(t, ".chainstore/uploads/"+id+"/end", []byte(`"completed"`))
	c.completeUpload(t, target, elements).expect(t, "200")
	c.send(t, "HEAD", bucket+"/a", nil, "X-Amz-Checksum-Mode", "ENABLED").
		expectHeaders(t, "X-Amz-Meta-A", "b", "Content-Type", "text/plain", "X-Amz-Checksum-Crc32", minio.ChecksumCRC32.EncodeToString([]byte("ACGT")))
}

// testPartReplacesOneFromALaterClock holds the stored attempt of a gateway whose clock says 2116.
func testPartReplacesOneFromALaterClock(t *testing.T, c caller, bucket string) {
	target := c.createUpload(t, bucket+"/a")
	_, id, _ := strings.Cut(target, "uploadId=")
	c.cluster.PutObject(t, ".chainstore/uploads/"+id+"/times/00001.0", []byte(`{"unix_nanos":4611686018427387904,"nonce":"A"}`))
	c.cluster.PutObject(t, ".chainstore/uploads/"+id+"/parts/00001.4000000000000000.A", []byte("{}"))
	c.putPart(t, target, 1, []byte("ACGT"))
	var page struct{ Part []struct{ ETag string } }
	c.send(t, "GET", target, nil).decode(t, &page)
	if len(page.Part) != 1 || page.Part[0].ETag != formatMD5Tag([]byte("ACGT")) {
		t.Errorf("parts = %+v, expected the last upload", page.Part)
	}
}

// recordCompletion leaves the state of a completion that failed before it created the object.
func (c caller) recordCompletion(t *testing.T, target string) {
	t.Helper()
	_, uploadID, _ := strings.Cut(target, "uploadId=")
	c.cluster.PutObject(t, client.SystemDirectory+"uploads/"+uploadID+"/end", []byte(`"completed"`))
}

func testFailedCompletion(t *testing.T, c caller, bucket string) {
	target := c.createUpload(t, bucket+"/a")
	elements := c.putPart(t, target, 1, []byte("AC"))
	c.recordCompletion(t, target)
	c.send(t, "GET", target, nil).expect(t, "200")
	c.send(t, "DELETE", target, nil).expect(t, "409 OperationAborted")
	c.completeUpload(t, target, elements+c.putPart(t, target, 2, []byte("GT"))).expect(t, "200")
	c.expectContent(t, bucket+"/a", []byte("ACGT"))
	c.send(t, "GET", target, nil).expect(t, "404 NoSuchUpload")
}

func testRepeatedExclusiveCompletion(t *testing.T, c caller, bucket string) {
	first, second := c.createUpload(t, bucket+"/a"), c.createUpload(t, bucket+"/a")
	elements := c.putPart(t, first, 1, []byte("AC"))
	otherElements := c.putPart(t, first, 2, []byte("GT"))
	c.putPart(t, second, 1, []byte("AC"))
	c.recordCompletion(t, second)
	for serverIndex := range 2 {
		c.withServer(serverIndex).completeUpload(t, first, elements, "If-None-Match", "*").expect(t, "200")
	}
	c.completeUpload(t, first, otherElements, "If-None-Match", "*").expect(t, "412 PreconditionFailed")
	c.completeUpload(t, first, elements, "If-Match", `"other"`).expect(t, "412 PreconditionFailed")
	c.completeUpload(t, second, elements, "If-None-Match", "*").expect(t, "412 PreconditionFailed")
}

func testFailedCompletionWithTakenKey(t *testing.T, c caller, bucket string) {
	for name, takeKey := range map[string]func(name string){
		bucket + "/put": func(name string) { c.send(t, "PUT", name, []byte("AC")).expect(t, "200") },
		bucket + "/multipart": func(name string) {
			target := c.createUpload(t, name)
			c.completeUpload(t, target, c.putPart(t, target, 1, []byte("AC"))).expect(t, "200")
		},
	} {
		aborted, repeated := c.createUpload(t, name), c.createUpload(t, name)
		elements := c.putPart(t, aborted, 1, []byte("AC"))
		c.putPart(t, repeated, 1, []byte("AC"))
		c.recordCompletion(t, aborted)
		c.recordCompletion(t, repeated)
		takeKey(name)
		c.send(t, "GET", aborted, nil).expect(t, "200")
		c.send(t, "DELETE", aborted, nil).expect(t, "204")
		c.completeUpload(t, aborted, elements).expect(t, "404 NoSuchUpload")
		for range 2 {
			c.completeUpload(t, repeated, elements).expect(t, "200")
			c.send(t, "DELETE", repeated, nil).expect(t, "404 NoSuchUpload")
		}
	}
}

// The literal keys and records are a fixture of the stored format.
func testStoredUploadState(t *testing.T, c caller, bucket string) {
	for name, testCase := range map[string]struct {
		hasID                       bool
		outcome, expectedCompletion string
	}{
		"own":     {true, "", "200"},
		"785233b": {false, "", "412 PreconditionFailed"},
		"aborted": {false, `"aborted"`, "404 NoSuchUpload"},
	} {
		target := c.createUpload(t, bucket+"/"+name)
		elements := c.putPart(t, target, 1, []byte("AC"))
		c.recordCompletion(t, target)
		_, uploadID, _ := strings.Cut(target, "uploadId=")
		attributes := client.Attributes{Tag: "f800766e259ac64cd25b66ea3bfaa89d-1"}
		if testCase.hasID {
			attributes.Metadata = map[string]string{":upload-id": uploadID}
		}
		if testCase.outcome != "" {
			c.cluster.PutObject(t, client.SystemDirectory+"uploads/"+uploadID+"/outcome", []byte(testCase.outcome))
		}
		_, err := c.cluster.Client.PutObject(t.Context(), bucket+"/"+name, strings.NewReader("AC"), client.WithAttributes(func() client.Attributes { return attributes }))
		testutil.RequireNoError(t, err)
		c.completeUpload(t, target, elements, "If-None-Match", "*").expect(t, testCase.expectedCompletion)
		c.send(t, "GET", target, nil).expect(t, "404 NoSuchUpload")
	}
}

func testCompletionWithLongestMetadata(t *testing.T, c caller, bucket string) {
	formatHeaders := func(sizeBytes int) []string {
		return []string{"X-Amz-Checksum-Algorithm", "SHA512", "X-Amz-Meta-A", strings.Repeat("a", sizeBytes)}
	}
	const longestBytes = 2153
	c.send(t, "PUT", bucket+"/a", nil, "X-Amz-Meta-A", strings.Repeat("a", longestBytes+1)).expect(t, "400 MetadataTooLarge")
	c.send(t, "POST", bucket+"/a?uploads", nil, formatHeaders(longestBytes+1)...).expect(t, "400 MetadataTooLarge")
	target := c.createUpload(t, bucket+"/a", formatHeaders(longestBytes)...)
	elements := c.putPart(t, target, 1, []byte("AC"))
	otherTarget := c.createUpload(t, bucket+"/a", formatHeaders(longestBytes)...)
	otherElements := c.putPart(t, otherTarget, 1, []byte("AC"))
	for range 2 {
		c.completeUpload(t, target, elements, "If-None-Match", "*").expect(t, "200")
	}
	c.completeUpload(t, otherTarget, otherElements, "If-None-Match", "*").expect(t, "412 PreconditionFailed")

	// The key and the length are a fixture of the stored format.
	object, err := c.cluster.Client.OpenObject(t.Context(), bucket+"/a")
	testutil.RequireNoError(t, err)
	_, uploadID, _ := strings.Cut(target, "uploadId=")
	if actual := object.Metadata()[":u"]; actual != uploadID[:8] {
		t.Errorf("short upload ID = %q, expected %q", actual, uploadID[:8])
	}
}
