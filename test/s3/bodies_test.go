//go:build long

package s3_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var checksumTypes = []minio.ChecksumType{
	minio.ChecksumCRC32, minio.ChecksumCRC32C, minio.ChecksumCRC64NVME, minio.ChecksumSHA1, minio.ChecksumSHA256, minio.ChecksumSHA512,
	minio.ChecksumMD5, minio.ChecksumXXHash64, minio.ChecksumXXHash3, minio.ChecksumXXHash128,
}

func testChecksums(t *testing.T, c caller, bucket string) {
	// The larger body is hashed on other goroutines.
	for _, sizeBytes := range []int{100, 1<<20 + 1} {
		content := clustertest.GenerateContent(sizeBytes)
		damaged := bytes.Clone(content)
		damaged[sizeBytes-1]++
		digest := md5.Sum(content)
		headers := [][3]string{
			{"Content-Md5", base64.StdEncoding.EncodeToString(digest[:]), "400 BadDigest"},
			{"X-Amz-Content-Sha256", fmt.Sprintf("%x", sha256.Sum256(content)), "400 XAmzContentSHA256Mismatch"},
		}
		for _, checksumType := range checksumTypes {
			headers = append(headers, [3]string{checksumType.Key(), checksumType.EncodeToString(content), "400 BadDigest"})
		}
		for _, header := range headers {
			name := fmt.Sprint(bucket, "/", header[0], sizeBytes)
			c.send(t, "PUT", name, damaged, header[0], header[1]).expect(t, header[2])
			c.expectAbsent(t, name)
			c.send(t, "PUT", name, content, header[0], header[1]).expect(t, "200")
			stored := c.send(t, "HEAD", name, nil, "X-Amz-Checksum-Mode", "ENABLED")
			if strings.Contains(header[0], "checksum") {
				stored.expectHeaders(t, header[0], header[1])
			} else {
				stored.expectHeaders(t, minio.ChecksumCRC64NVME.Key(), minio.ChecksumCRC64NVME.EncodeToString(content))
			}
		}
	}
	c.send(t, "PUT", bucket+"/a", nil, "Content-Md5", "short").expect(t, "400 InvalidDigest")
	c.send(t, "PUT", bucket+"/a", nil, "X-Amz-Checksum-Crc32", "AAAAAA==", "X-Amz-Checksum-Crc32c", "AAAAAA==").expect(t, "400 InvalidRequest")
}

func testUnsignedChunks(t *testing.T, c caller, bucket string) {
	trailer := "x-amz-checksum-crc32:" + minio.ChecksumCRC32.EncodeToString([]byte("ACGTT")) + "\r\n\r\n"
	const chunks = "3\r\nACG\r\n2\r\nTT\r\n0\r\n"
	headers := []string{
		"X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER", "Content-Encoding", "aws-chunked,gzip", "X-Amz-Decoded-Content-Length", "5", "X-Amz-Trailer", "x-amz-checksum-crc32",
	}
	name := bucket + "/a"
	for body, expected := range map[string]string{
		strings.Replace(chunks, "TT", "TA", 1) + trailer: "400 BadDigest",
		chunks + "\r\n": "400 InvalidRequest",
		chunks + "x-amz-checksum-sha1:AAAA\r\n" + trailer: "400 InvalidRequest",
		"3\r\nACG\r\n0\r\n" + trailer:                     "400 IncompleteBody",
		"3\r\nACG\r\n3\r\nTTT\r\n0\r\n" + trailer:         "400 IncompleteBody",
		"3\r\nACGT\r\n1\r\nT\r\n0\r\n" + trailer:          "400 IncompleteBody",
		"3\r\nACG\r\n2\r\nTT\r\n":                         "400 IncompleteBody",
		"3\r\nACG\r\n2\r\nT":                              "400 IncompleteBody",
		"-5\r\nACGTT\r\n0\r\n" + trailer:                  "400 IncompleteBody",
		strings.Repeat("0", 5000):                         "400 IncompleteBody",
	} {
		c.send(t, "PUT", name, []byte(body), headers...).expect(t, expected)
	}
	// Without the payload's marker the framing would be stored.
	c.send(t, "PUT", name, []byte(chunks+trailer), "Content-Encoding", "aws-chunked").expect(t, "400 InvalidRequest")
	c.expectAbsent(t, name)
	c.send(t, "PUT", name, []byte(chunks+trailer), headers...).expect(t, "200")
	c.expectContent(t, name, []byte("ACGTT"))
	c.send(t, "HEAD", name, nil).expectHeaders(t, "Content-Encoding", "gzip")
}

// closableHash is the hasher that minio-go's signer takes.
type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

func newClosableSHA256() closableHash { return closableHash{sha256.New()} }

func testSignedChunks(t *testing.T, c caller, bucket string) {
	content := bytes.Repeat([]byte("ACGT"), 200_000)
	checksum := minio.ChecksumCRC32C.EncodeToString(content)
	for _, hasTrailer := range []bool{false, true} {
		name := fmt.Sprint(bucket, "/", hasTrailer)
		// sendEdited replaces the first old in the signed body.
		sendEdited := func(old, replacement string) response {
			request := c.newRequest(t, "PUT", name, content)
			if hasTrailer {
				request.Trailer = http.Header{"X-Amz-Checksum-Crc32c": {checksum}}
			}
			request = signer.StreamingSignV4(request, c.credentials.AccessKeyID, c.credentials.SecretAccessKey, "", region, int64(len(content)), time.Now().UTC(), newClosableSHA256())
			body, err := io.ReadAll(request.Body)
			testutil.RequireNoError(t, err)
			request.Body = io.NopCloser(strings.NewReader(strings.Replace(string(body), old, replacement, 1)))
			request.Trailer = nil
			return c.roundTrip(t, request)
		}
		sendEdited("ACGTACGT", "ACGTACGA").expect(t, "403 SignatureDoesNotMatch")
		sendEdited("\n0;chunk-signature=", "\n0;chunk-signaturex").expect(t, "400 IncompleteBody")
		if hasTrailer {
			sendEdited(checksum, "AAAAAA==").expect(t, "403 SignatureDoesNotMatch")
		}
		c.expectAbsent(t, name)
		sendEdited("", "").expect(t, "200")
		c.expectContent(t, name, content)
	}
}
