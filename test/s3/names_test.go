//go:build long

package s3_test

import (
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/rivenmoor/chainstore/internal/wire/access"
)

func testPlusInCopySource(t *testing.T, c caller, bucket string) {
	for _, key := range []string{"only space", "only+plus", "GFP RFP", "GFP+RFP", "a b/x", "a+b/x"} {
		c.cluster.PutObject(t, bucket+"/"+key, []byte(key))
	}
	// An empty expectedKey stands for a refusal.
	for _, testCase := range []struct{ source, destination, expectedKey string }{
		{"only+space", "1", "only space"},
		{"only%2Bplus", "2", "only+plus"},
		{"only+plus", "3", ""},
		{"GFP%20RFP", "4", "GFP RFP"},
		{"GFP%2BRFP", "5", "GFP+RFP"},
		{"GFP+RFP", "6", ""},
		{"GFP+RFP", "7/GFP+RFP", ""},
		{"GFP+RFP", "8/GFP RFP", "GFP RFP"},
		{"a+b/x", "9/x", ""},
		{"a+b/x", "10/a b/x", "a b/x"},
	} {
		name := bucket + "/copies/" + testCase.destination
		actual := c.send(t, "PUT", strings.NewReplacer(" ", "%20", "+", "%2B").Replace(name), nil, "X-Amz-Copy-Source", bucket+"/"+testCase.source)
		if testCase.expectedKey == "" {
			actual.expect(t, "400 InvalidArgument")
			c.expectAbsent(t, name)
		} else {
			actual.expect(t, "200")
			c.expectContent(t, name, []byte(testCase.expectedKey))
		}
	}
	c.send(t, "PUT", c.createUpload(t, bucket+"/parts")+"&partNumber=1", nil, "X-Amz-Copy-Source", bucket+"/GFP+RFP").expect(t, "400 InvalidArgument")
}

// sendWithRawPath signs a request for signedPath, and sends it with rawPath.
func (c caller) sendWithRawPath(t *testing.T, method, signedPath, rawPath string, body []byte) response {
	t.Helper()
	request := c.sign(c.newRequest(t, method, signedPath, body), body)
	request.URL.Opaque = "/" + rawPath
	return c.roundTrip(t, request)
}

func testPlusInPath(t *testing.T, c caller, bucket string) {
	c.sendWithRawPath(t, "PUT", bucket+"/a%20b", bucket+"/a+b", []byte("space")).expect(t, "200")
	c.expectContent(t, bucket+"/a b", []byte("space"))
	c.expectAbsent(t, bucket+"/a+b")
	c.sendWithRawPath(t, "GET", bucket+"/a%20b", bucket+"/a+b", nil).expect(t, "200")

	c.send(t, "PUT", bucket+"/a%2Bb", []byte("plus")).expect(t, "200")
	c.expectContent(t, bucket+"/a+b", []byte("plus"))
	c.sendWithRawPath(t, "GET", bucket+"/a%20b", bucket+"/a+b", nil).expect(t, "400 InvalidArgument")

	// net/url encodes a path again if it has an unencoded character.
	c.sendWithRawPath(t, "PUT", bucket+"/%C3%A9%2B", bucket+"/é%2B", []byte("raw")).expect(t, "200")
	c.expectContent(t, bucket+"/é+", []byte("raw"))
}

func testPlusInPresignedURL(t *testing.T, c caller, bucket string) {
	c.cluster.PutObject(t, bucket+"/a b", []byte("space"))
	request := signer.PreSignV4(*c.newRequest(t, "GET", bucket+"/a%2Bb", nil), c.credentials.AccessKeyID, c.credentials.SecretAccessKey, "", region, 600)
	request.URL.Opaque = "/" + bucket + "/a+b"
	c.roundTrip(t, request).expect(t, "403 SignatureDoesNotMatch")
}

// testPlusOutsideScope expects an answer that does not show whether an object outside the scope exists.
func testPlusOutsideScope(t *testing.T, admin caller, bucket string) {
	admin.cluster.PutObject(t, bucket+"/a+b/x", []byte("plus"))
	c, _, _ := admin.withToken(t, access.RoleRead, 0, bucket+"/a b")
	c.sendWithRawPath(t, "GET", bucket+"/a%20b/x", bucket+"/a+b/x", nil).expect(t, "404 NoSuchKey")
}
