//go:build long

package s3_test

import (
	"errors"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// withToken returns a caller with the credentials of a new token, that token and its ID.
func (c caller) withToken(t *testing.T, role access.Role, lifetime time.Duration, scopes ...string) (holder caller, token, id string) {
	t.Helper()
	authority, err := security.OpenAuthority(c.cluster.AuthorityDirectory())
	testutil.RequireNoError(t, err)
	token, id, err = authority.IssueToken(role, scopes, lifetime)
	testutil.RequireNoError(t, err)
	c.credentials = c.cluster.IssueS3Credentials(t, token)
	return c, token, id
}

func testSignatures(t *testing.T, c caller, bucket string) {
	name := bucket + "/a"
	c.roundTrip(t, c.newRequest(t, "PUT", name, nil)).expect(t, "403 AccessDenied")
	c.roundTrip(t, signer.SignV2(*c.newRequest(t, "PUT", name, nil), c.credentials.AccessKeyID, c.credentials.SecretAccessKey, false)).expect(t, "400 InvalidRequest")

	reader, _, _ := c.withToken(t, access.RoleRead, 0)
	other := c
	other.credentials.SecretAccessKey = reader.credentials.SecretAccessKey
	other.send(t, "PUT", name, nil).expect(t, "403 SignatureDoesNotMatch")
	other.credentials.AccessKeyID = "AKIAEXAMPLE"
	other.send(t, "PUT", name, nil).expect(t, "403 AccessDenied")

	for _, testCase := range []struct {
		edit     func(*http.Request)
		expected string
	}{
		{func(r *http.Request) { r.URL.Path += "b" }, "403 SignatureDoesNotMatch"},
		{func(r *http.Request) { r.URL.RawQuery = "x-amz-meta-b=c" }, "403 SignatureDoesNotMatch"},
		{func(r *http.Request) { r.Host = "localhost" }, "403 SignatureDoesNotMatch"},
		{func(r *http.Request) { r.Header.Set("X-Amz-Meta-A", "c") }, "403 SignatureDoesNotMatch"},
		{func(r *http.Request) { r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD") }, "403 SignatureDoesNotMatch"},
		{func(r *http.Request) { r.Header.Set("X-Amz-Meta-B", "c") }, "403 AccessDenied"},
		{func(r *http.Request) { r.Header.Del("X-Amz-Date") }, "400 AuthorizationHeaderMalformed"},
	} {
		request := c.sign(c.newRequest(t, "PUT", name, nil, "X-Amz-Meta-A", "b"), nil)
		testCase.edit(request)
		c.roundTrip(t, request).expect(t, testCase.expected)
	}
	for _, skew := range []time.Duration{-time.Hour, time.Hour} {
		request := c.newRequest(t, "PUT", name, []byte("x"))
		c.roundTrip(t, signer.StreamingSignV4(request, c.credentials.AccessKeyID, c.credentials.SecretAccessKey, "", region, 1, time.Now().Add(skew).UTC(), newClosableSHA256())).
			expect(t, "403 RequestTimeTooSkewed")
	}
	c.expectAbsent(t, name)
	c.send(t, "PUT", name, nil, "X-Amz-Meta-A", "two  spaces").expect(t, "200")
	// "a-b" sorts after "a", although "a-b=" sorts before "a=".
	c.send(t, "PUT", bucket+"/b?x-amz-meta-a-b=%C3%A9+%2B%2F~*&x-amz-meta-a=", nil).expect(t, "200")
}

func testRolesAndScopes(t *testing.T, admin caller, bucket string) {
	inside := bucket + "/run/a"
	outside := bucket + "/run2/a"
	for _, name := range []string{inside, outside} {
		admin.send(t, "PUT", name, []byte("x"), "X-Amz-Meta-A", "b").expect(t, "200")
	}
	foreignUpload := admin.createUpload(t, outside)
	for _, role := range []access.Role{access.RoleRead, access.RoleAppend, access.RoleReadAppend} {
		c, _, _ := admin.withToken(t, role, 0, bucket+"/run", "absent")
		outcomes := map[bool]string{true: "200", false: "403 AccessDenied"}
		mayRead := role != access.RoleAppend
		mayWrite := role != access.RoleRead
		c.send(t, "GET", inside, nil).expect(t, outcomes[mayRead])
		c.send(t, "GET", bucket+"?prefix=run/", nil).expect(t, outcomes[mayRead])
		c.send(t, "HEAD", inside, nil).expect(t, "200").expectHeaders(t, "X-Amz-Meta-A", map[bool]string{true: "b"}[mayRead])
		c.send(t, "PUT", inside, []byte("x")).expect(t, outcomes[mayWrite])
		c.send(t, "PUT", bucket+"/run/", nil).expect(t, outcomes[mayWrite])
		c.send(t, "PUT", bucket, nil).expect(t, outcomes[mayWrite])
		c.send(t, "POST", inside+"?uploads", nil).expect(t, outcomes[mayWrite])
		c.send(t, "PUT", inside+"-copy", nil, "X-Amz-Copy-Source", inside).expect(t, outcomes[mayRead && mayWrite])
		c.send(t, "PUT", admin.createUpload(t, inside)+"&partNumber=1", nil, "X-Amz-Copy-Source", inside).expect(t, outcomes[mayRead && mayWrite])
		c.send(t, "HEAD", bucket, nil).expect(t, "200")

		c.send(t, "HEAD", outside, nil).expect(t, "403")
		c.send(t, "PUT", inside+"-copy", nil, "X-Amz-Copy-Source", outside).expect(t, "403 AccessDenied")
		for _, request := range [][2]string{
			{"GET", outside}, {"GET", outside + "?tagging"}, {"PUT", outside}, {"PUT", bucket + "/run2/"}, {"GET", bucket}, {"GET", bucket + "?list-type=2&prefix=run"},
			{"PUT", "other"}, {"GET", "other?location"}, {"GET", foreignUpload}, {"DELETE", foreignUpload}, {"PUT", foreignUpload + "&partNumber=1"},
		} {
			c.send(t, request[0], request[1], nil).expect(t, "403 AccessDenied")
		}
		if mayWrite {
			c.send(t, "DELETE", strings.Replace(foreignUpload, outside, inside, 1), nil).expect(t, "404 NoSuchUpload")
		}
		if !mayRead {
			c.send(t, "GET", "", nil).expect(t, "403 AccessDenied")
		} else if actual, _ := c.listBuckets(t, ""); !slices.Equal(actual, []string{"absent", bucket}) {
			t.Errorf("buckets = %q, expected those of the scopes", actual)
		}
	}
}

// A forged record of a part would make a server hash any bytes of the object, and report the checksum.
func testUploadStateNeedsAdmin(t *testing.T, admin caller, bucket string) {
	config := admin.cluster.ClientConfig()
	_, config.Token, _ = admin.withToken(t, access.RoleAppend, 0)
	writer := clustertest.OpenClient(t, config)
	_, id, _ := strings.Cut(admin.createUpload(t, bucket+"/a"), "=")
	if _, err := writer.PutObject(t.Context(), ".chainstore/uploads/"+id+"/parts/00001.0", strings.NewReader("{}")); !errors.Is(err, client.ErrPermissionDenied) {
		t.Errorf("error = %v, expected ErrPermissionDenied", err)
	}
}

func testPresignedURLs(t *testing.T, admin caller, bucket string) {
	c, token, _ := admin.withToken(t, access.RoleReadAppend, 0, bucket)
	presign := func(method string, body []byte, seconds int64) *http.Request {
		return signer.PreSignV4(*c.newRequest(t, method, bucket+"/a%20b", body), c.credentials.AccessKeyID, c.credentials.SecretAccessKey, "", region, seconds)
	}
	admin.cluster.PutObject(t, bucket+"/secret", []byte("secret"))
	request := presign("PUT", nil, 60)
	request.Header.Set("X-Amz-Copy-Source", bucket+"/secret")
	c.roundTrip(t, request).expect(t, "403 AccessDenied")
	c.roundTrip(t, presign("PUT", []byte("ACGT"), 60)).expect(t, "200")
	if actual := c.roundTrip(t, presign("GET", nil, 60)).expect(t, "200").body; string(actual) != "ACGT" {
		t.Errorf("body = %q, expected ACGT", actual)
	}
	c.roundTrip(t, presign("GET", nil, 0)).expect(t, "403 AccessDenied")
	c.roundTrip(t, presign("GET", nil, 8*24*3600)).expect(t, "400 InvalidArgument")

	request = presign("GET", nil, 60)
	tokenSignature := token[strings.LastIndexByte(token, '.')+1:]
	if text := request.URL.String(); strings.Contains(text, tokenSignature) || strings.Contains(text, c.credentials.SecretAccessKey) {
		t.Errorf("URL %s contains a secret", text)
	}
	request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "X-Amz-Expires=60", "X-Amz-Expires=600", 1)
	c.roundTrip(t, request).expect(t, "403 SignatureDoesNotMatch")

	// What the URL shows is neither a token nor a secret.
	shown := c
	shown.credentials.SecretAccessKey = c.credentials.AccessKeyID
	shown.send(t, "GET", bucket+"/secret", nil).expect(t, "403 SignatureDoesNotMatch")
	bearer, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.cluster.URL+"/v1/objects/"+bucket+"/secret", nil)
	testutil.RequireNoError(t, err)
	bearer.Header.Set("Authorization", "Bearer "+c.credentials.AccessKeyID)
	c.roundTrip(t, bearer).expect(t, "401")
}

func testExpiryAndRevocation(t *testing.T, admin caller, bucket string) {
	name := bucket + "/a"
	expired, _, _ := admin.withToken(t, access.RoleAdmin, time.Millisecond)
	revoked, _, id := admin.withToken(t, access.RoleAdmin, time.Hour)
	revoked.send(t, "PUT", name, nil).expect(t, "200")
	current, err := admin.cluster.Client.ClusterMap(t.Context())
	testutil.RequireNoError(t, err)
	next := current.Next()
	next.RevokedTokens = append(next.RevokedTokens, id)
	testutil.RequireNoError(t, admin.cluster.Client.ChangeClusterMap(t.Context(), next))
	for deadline := time.Now().Add(30 * time.Second); revoked.send(t, "GET", name, nil).formatOutcome() != "403 AccessDenied"; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the credentials of a revoked token still work")
		}
	}
	expired.send(t, "GET", name, nil).expect(t, "403 AccessDenied")

	admin.send(t, "DELETE", name, nil).expect(t, "403 AccessDenied")
	for _, pattern := range []string{"operation=s3_get_object.*" + id, "operation=s3_delete.*" + name} {
		admin.waitForLogLine(t, regexp.MustCompile("msg=audit.*protocol=s3.*"+pattern))
	}
}

func (c caller) waitForLogLine(t *testing.T, pattern *regexp.Regexp) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		output, err := os.ReadFile(c.cluster.LogPath(c.cluster.Nodes()[c.serverIndex].Name))
		testutil.RequireNoError(t, err)
		if pattern.Match(output) {
			return
		}
	}
	t.Errorf("no line of the server's log matches %q", pattern)
}
