//go:build long

package s3_test

import (
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
)

// A viewer takes 404 for an empty chunk, and a browser hides the status of a response without these headers.
func TestConfiguredOriginReadsErrors(t *testing.T) {
	t.Parallel()
	const origin = "https://viewer.example.org"
	c := startConfiguredCluster(t, localcluster.Config{Chains: 1, Secure: true, ServerArguments: []string{"--cors-origin", origin}})
	c.send(t, "PUT", "bucket/a", []byte("x")).expect(t, "200")
	for _, actual := range []response{
		c.send(t, "GET", "bucket/a", nil, "Origin", origin).expect(t, "200"),
		c.send(t, "GET", "bucket/absent", nil, "Origin", origin).expect(t, "404 NoSuchKey"),
		c.send(t, "GET", "bucket/a", nil, "Origin", origin, "Range", "bytes=5-").expect(t, "416 InvalidRange"),
		c.roundTrip(t, c.newRequest(t, "GET", "bucket/a", nil, "Origin", origin)).expect(t, "403 AccessDenied"),
	} {
		actual.expectHeaders(t, "Access-Control-Allow-Origin", origin, "Access-Control-Expose-Headers", "*", "Vary", "Origin")
	}
	c.send(t, "GET", "bucket/absent", nil, "Origin", "https://other.example.org").expectHeaders(t, "Access-Control-Allow-Origin", "")
}
