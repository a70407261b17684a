//go:build tools

package browser_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

// blocked is the result of a fetch whose response the browser withholds.
const blocked = "TypeError"

// startSite returns the origin of a new site with an empty page.
func startSite(t *testing.T) string {
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "<html></html>") }))
	t.Cleanup(site.Close)
	return site.URL
}

// expectFetch compares the status, the Content-Range, whether the ETag is visible, and the start of the body.
func (b *tab) expectFetch(url, options, expected string) {
	b.t.Helper()
	b.evaluateScript(fmt.Sprintf(`document.body.innerText = "", fetch(%s, %s)
		.then(async r => [r.status, r.headers.get("Content-Range") ?? "-", r.headers.has("ETag"), await r.text()].join(" "), error => error.name)
		.then(text => document.body.innerText = text)`, quoteString(url), options))
	if actual := b.waitForText("body", "."); !strings.HasPrefix(actual, expected) {
		b.t.Errorf("fetch(%q, %s) = %q, expected %q", url, options, actual, expected)
	}
}

func TestOnlyConfiguredOriginsRead(t *testing.T) {
	viewer, other := startSite(t), startSite(t)
	f := startFixture(t, localcluster.Config{Chains: 1, Secure: true, S3: true, ServerArguments: []string{"--cors-origin", viewer}})
	f.PutObject(t, "lab1/reads.bam", []byte("ACGTTGCA"))
	token, _ := f.IssueToken(t, access.RoleReadAppend, "lab1")
	objects := f.URL + "/v1/objects/"
	withToken := func(options string) string {
		return fmt.Sprintf(`{headers: {Authorization: "Bearer %s", Range: "bytes=-3"}, %s}`, token, options)
	}
	credentials := f.IssueS3Credentials(t, token)
	request, err := http.NewRequest(http.MethodGet, "https://"+f.Nodes()[0].S3Address+"/lab1/reads.bam", nil)
	testutil.RequireNoError(t, err)
	presigned := signer.PreSignV4(*request.Clone(t.Context()), credentials.AccessKeyID, credentials.SecretAccessKey, "", "us-east-1", 600).URL.String()
	request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	signed := signer.SignV4(*request, credentials.AccessKeyID, credentials.SecretAccessKey, "", "us-east-1").Header

	f.openPage(viewer)
	f.expectFetch(objects+"lab1/reads.bam", withToken(""), "206 bytes 5-7/8 true GCA")
	f.expectFetch(objects+"lab1/reads.bam", withToken(`method: "HEAD"`), "200 - true")
	f.expectFetch(objects+"lab1/?format=json", withToken(""), `200 - false {"entries"`)
	// A viewer takes 404 for an empty chunk, so it must see which error it has got.
	f.expectFetch(objects+"lab1/absent", withToken(""), `404 - false {"error":"not_found"`)
	f.expectFetch(objects+"lab2/reads.bam", withToken(""), "403")
	f.expectFetch(objects+"lab1/reads.bam", "{}", "401")
	f.expectFetch(presigned, `{headers: {Range: "bytes=0-3"}}`, "206 bytes 0-3/8 true ACGT")
	f.expectFetch(request.URL.String(), fmt.Sprintf(`{headers: {Authorization: %q, "X-Amz-Date": %q, "X-Amz-Content-Sha256": "UNSIGNED-PAYLOAD"}}`,
		signed.Get("Authorization"), signed.Get("X-Amz-Date")), "200 - true ACGTTGCA")
	f.expectFetch(objects+"lab1/reads.bam", withToken(`credentials: "include"`), blocked)
	f.expectFetch(objects+"lab1/new", withToken(`method: "PUT", body: "x"`), blocked)
	f.expectFetch(f.URL+"/v1/append/lab1/new", withToken(`method: "POST", body: "x"`), "403")

	f.openPage(other)
	f.expectFetch(objects+"lab1/reads.bam", withToken(""), blocked)
	f.expectFetch(presigned, "{}", blocked)
}

func TestNoOriginReadsByDefault(t *testing.T) {
	f := startFixture(t, localcluster.Config{Chains: 1, S3: true})
	f.PutObject(t, "lab1/reads.bam", []byte("ACGTTGCA"))
	f.openPage(startSite(t))
	f.expectFetch(f.URL+"/v1/objects/lab1/reads.bam", "{}", blocked)
	f.expectFetch("http://"+f.Nodes()[0].S3Address+"/lab1/reads.bam", "{}", blocked)
}
