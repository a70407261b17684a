package objectstore

import (
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// A presigned URL shows the host and the region of a request, and needs no connection.
func TestS3AddressesTheRegionOfAnAmazonEndpoint(t *testing.T) {
	for _, testCase := range []struct{ endpoint, region, expectedHost, expectedRegion string }{
		{"https://s3.eu-west-1.amazonaws.com", "", "bucket.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		{"https://s3.dualstack.eu-west-1.amazonaws.com", "", "bucket.s3.dualstack.eu-west-1.amazonaws.com", "eu-west-1"},
		{"https://s3.amazonaws.com", "eu-west-1", "bucket.s3.eu-west-1.amazonaws.com", "eu-west-1"},
		{"https://s3.example.org", "", "s3.example.org", "us-east-1"},
	} {
		store, err := NewS3(S3Config{Location: "s3://bucket", Endpoint: testCase.endpoint, Region: testCase.region, AccessKeyID: "id", SecretAccessKey: "secret"})
		testutil.RequireNoError(t, err)
		actual, err := store.core.PresignedGetObject(t.Context(), store.bucket, "key", time.Minute, nil)
		testutil.RequireNoError(t, err)
		if actual.Host != testCase.expectedHost || !strings.Contains(actual.Query().Get("X-Amz-Credential"), testCase.expectedRegion) {
			t.Errorf("URL = %v, expected %+v", actual, testCase)
		}
	}
}
