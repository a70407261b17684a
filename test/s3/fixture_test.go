//go:build long

// Package s3_test checks the S3 interface of clusters of real processes. minio-go signs the requests.
package s3_test

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

const region = "us-east-1"

// caller sends requests to one server with one set of credentials.
type caller struct {
	cluster     *clustertest.HTTPCluster
	transport   *http.Transport
	serverIndex int
	credentials security.S3Credentials
}

// startCluster returns an admin of a new cluster.
func startCluster(t *testing.T, isSecure bool) caller {
	t.Helper()
	return startConfiguredCluster(t, localcluster.Config{Secure: isSecure})
}

func startConfiguredCluster(t *testing.T, config localcluster.Config) caller {
	t.Helper()
	config.RegistryNodes, config.S3 = 1, true
	cluster := clustertest.StartHTTP(t, config)
	c := caller{cluster: cluster, transport: &http.Transport{TLSClientConfig: cluster.ClientConfig().TLS, DisableCompression: true}}
	t.Cleanup(c.transport.CloseIdleConnections)
	c.credentials = security.S3Credentials{AccessKeyID: "any", SecretAccessKey: "any"}
	if config.Secure {
		c.credentials = cluster.IssueS3Credentials(t, cluster.ClientConfig().Token)
	}
	return c
}

// runSubtests runs each test in parallel, with a bucket of its own.
func runSubtests(t *testing.T, c caller, tests map[string]func(t *testing.T, c caller, bucket string)) {
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c, strings.ToLower(name))
		})
	}
}

func (c caller) withServer(index int) caller {
	c.serverIndex = index
	return c
}

type response struct {
	*http.Response
	body      []byte
	bodyError error
}

// formatOutcome returns the status, followed by the error code if there is one.
func (r response) formatOutcome() string {
	var failure struct{ Code string }
	if r.StatusCode >= http.StatusBadRequest {
		_ = xml.Unmarshal(r.body, &failure)
	}
	return strings.TrimSpace(fmt.Sprint(r.StatusCode, " ", failure.Code))
}

func (r response) expect(t *testing.T, expected string) response {
	t.Helper()
	if actual := r.formatOutcome(); actual != expected || r.bodyError != nil {
		t.Errorf("%s %.200s with %.400v: %s (%.300s, %v), expected %s", r.Request.Method, r.Request.URL.RequestURI(), r.Request.Header, actual, r.body, r.bodyError, expected)
	}
	return r
}

func (r response) expectHeaders(t *testing.T, pairs ...string) {
	t.Helper()
	for index := 0; index < len(pairs); index += 2 {
		if actual := r.Header.Get(pairs[index]); actual != pairs[index+1] {
			t.Errorf("%s %.200s: %s = %q, expected %q", r.Request.Method, r.Request.URL.RequestURI(), pairs[index], actual, pairs[index+1])
		}
	}
}

func (r response) decode(t *testing.T, document any) {
	t.Helper()
	testutil.RequireNoError(t, xml.Unmarshal(r.expect(t, "200").body, document))
}

// newRequest returns an unsigned request. target is an encoded path and a query, and headers are pairs of a name and a value.
func (c caller) newRequest(t *testing.T, method, target string, body []byte, headers ...string) *http.Request {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, c.cluster.FormatS3URL(c.serverIndex)+"/"+target, bytes.NewReader(body))
	testutil.RequireNoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return request
}

func (c caller) sign(request *http.Request, body []byte) *http.Request {
	request.Header.Set("X-Amz-Content-Sha256", cmp.Or(request.Header.Get("X-Amz-Content-Sha256"), fmt.Sprintf("%x", sha256.Sum256(body))))
	return signer.SignV4(*request, c.credentials.AccessKeyID, c.credentials.SecretAccessKey, "", region)
}

func (c caller) send(t *testing.T, method, target string, body []byte, headers ...string) response {
	t.Helper()
	return c.roundTrip(t, c.sign(c.newRequest(t, method, target, body, headers...), body))
}

// roundTrip may be called from any goroutine.
func (c caller) roundTrip(t *testing.T, request *http.Request) response {
	t.Helper()
	received, err := c.transport.RoundTrip(request)
	if err != nil {
		return response{Response: &http.Response{Request: request}, bodyError: err}
	}
	defer received.Body.Close()
	body, err := io.ReadAll(received.Body)
	return response{received, body, err}
}

// expectContent checks the object through S3 and through the Go client, which verifies its SHA-256.
func (c caller) expectContent(t *testing.T, name string, expected []byte) {
	t.Helper()
	if actual := c.send(t, "GET", s3utils.EncodePath(name), nil).expect(t, "200").body; !bytes.Equal(actual, expected) {
		t.Errorf("S3 returns %d bytes of %q that differ from the %d expected", len(actual), name, len(expected))
	}
	reader, err := c.cluster.Client.OpenObject(t.Context(), name)
	testutil.RequireNoError(t, err)
	if err := reader.WriteRange(t.Context(), io.Discard, 0, reader.Size); err != nil || reader.SHA256 != sha256.Sum256(expected) {
		t.Errorf("object %q has SHA-256 %v, %v; expected %x", name, reader.SHA256, err, sha256.Sum256(expected))
	}
}

func (c caller) expectAbsent(t *testing.T, name string) {
	t.Helper()
	if _, err := c.cluster.Client.StatObject(t.Context(), name); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("stat %q: %v, expected ErrNotFound", name, err)
	}
}

func formatMD5Tag(content []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(content)) }

func TestOpenCluster(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, false), map[string]func(*testing.T, caller, string){
		"ExclusiveCompletion": testExclusiveCompletion, "RepeatedCompletion": testRepeatedExclusiveCompletion, "FailedCompletion": testFailedCompletion,
		"TakenKey": testFailedCompletionWithTakenKey, "StoredUploadState": testStoredUploadState, "LongestMetadata": testCompletionWithLongestMetadata,
		"RoundTrip": testRoundTrip, "WriteOnce": testWriteOnce, "ExclusiveCreation": testExclusiveCreation, "RangesAndConditions": testRangesAndConditions,
		"Metadata": testMetadata, "InvalidNames": testInvalidNames, "Unsupported": testUnsupportedFeatures, "Copy": testCopy, "Buckets": testBuckets,
		"Checksums": testChecksums, "UnsignedChunks": testUnsignedChunks, "Listing": testListingMatchesModel, "LongMarkers": testLongMarkers, "LongPrefixes": testLongCommonPrefixes,
		"Multipart": testMultipart, "MultipartChecksums": testMultipartChecksums, "MultipartRefusals": testMultipartRefusals, "OtherSites": testOtherSites,
		"PartFromALaterClock": testPartReplacesOneFromALaterClock,
		"StoredUploadRecords": testStoredUploadRecords, "EarlyRefusal": testOtherBytesAreRefusedBeforeHashing, "HeadWithRanges": testHeadReadsNoContent,
		"ContradictoryBodies": testContradictoryBodies, "DenseDocument": testDenseDocument, "PlusInCopySource": testPlusInCopySource, "PlusInPath": testPlusInPath,
		"PlaceholderChecksum": testPlaceholderChecksum, "EmptyObjectOfMount": testEmptyObjectOfMount,
	})
}

func TestSecureCluster(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, true), map[string]func(*testing.T, caller, string){
		"RoundTrip": testRoundTrip, "SignedChunks": testSignedChunks, "Signatures": testSignatures, "RolesAndScopes": testRolesAndScopes,
		"Presigned": testPresignedURLs, "ExpiryAndRevocation": testExpiryAndRevocation, "UploadState": testUploadStateNeedsAdmin,
		"GeneralOptions": testGeneralOptionsClosesConnection, "PlusInPath": testPlusInPath, "PlusInPresignedURL": testPlusInPresignedURL, "PlusOutsideScope": testPlusOutsideScope,
	})
}
