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
