//go:build long

package s3_test

// This file imitates the defaults of particular S3 clients.

import (
	"fmt"
	"testing"
)

func testPlaceholderChecksum(t *testing.T, c caller, bucket string) {
	const (
		algorithm   = "&x-amz-sdk-checksum-algorithm=CRC32"
		placeholder = "x-amz-checksum-crc32=AAAAAA%3D%3D"
	)
	content := []byte("hello")
	for index, testCase := range []struct {
		query    string
		headers  []string
		expected string
	}{
		{placeholder + algorithm, nil, "200"},
		{placeholder + algorithm, []string{"X-Amz-Checksum-Crc32", "NhCmhg=="}, "200"},
		{placeholder + algorithm, []string{"X-Amz-Checksum-Crc32", "AAAAAA=="}, "400 BadDigest"},
		{placeholder + algorithm, []string{"X-Amz-Checksum-Crc32c", "AAAAAQ=="}, "400 BadDigest"},
		{"x-amz-checksum-crc32=AAAAAQ%3D%3D" + algorithm, nil, "400 BadDigest"},
		{placeholder, nil, "400 BadDigest"},
		{"", []string{"X-Amz-Checksum-Crc32", "AAAAAA==", "X-Amz-Sdk-Checksum-Algorithm", "CRC32"}, "400 BadDigest"},
	} {
		name := fmt.Sprint(bucket, "/", index)
		c.send(t, "PUT", name+"?"+testCase.query, content, testCase.headers...).expect(t, testCase.expected)
		if testCase.expected == "200" {
			c.expectContent(t, name, content)
		} else {
			c.expectAbsent(t, name)
		}
	}

	name := bucket + "/parts"
	target := c.createUpload(t, name)
	c.send(t, "PUT", target+"&partNumber=1&"+placeholder+algorithm, content).expect(t, "200")
	c.completeUpload(t, target, formatPartElement(1, content)).expect(t, "200")
	c.expectContent(t, name, content)
}

// testEmptyObjectOfMount sends what s3fs-fuse does for `mkdir a; echo 42 >a/b`.
func testEmptyObjectOfMount(t *testing.T, c caller, bucket string) {
	headers := []string{"User-Agent", "s3fs/1.90 (commit hash unknown; GnuTLS(gcrypt))"}
	c.send(t, "PUT", bucket+"/a/", nil, headers...).expect(t, "200")
	c.send(t, "PUT", bucket+"/a/b", nil, headers...).expect(t, "501 NotImplemented")
	c.send(t, "PUT", bucket+"/a/b", []byte("42\n"), headers...).expect(t, "200")
	c.expectContent(t, bucket+"/a/b", []byte("42\n"))

	c.send(t, "PUT", bucket+"/empty", nil, "User-Agent", "aiobotocore/2.25.0 botocore/1.40.0").expect(t, "200")
	c.expectContent(t, bucket+"/empty", nil)
}
