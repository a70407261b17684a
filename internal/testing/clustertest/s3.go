package clustertest

import (
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/wire/security"
)

// FormatS3URL returns the S3 endpoint of server-INDEX, without a trailing slash.
func (c *HTTPCluster) FormatS3URL(index int) string {
	scheme, _, _ := strings.Cut(c.URL, "://")
	return scheme + "://" + c.Nodes()[index].S3Address
}

// IssueS3Credentials returns the credentials of a token of a secure cluster.
func (c *HTTPCluster) IssueS3Credentials(t testing.TB, token string) (credentials security.S3Credentials) {
	t.Helper()
	authority, err := security.OpenAuthority(c.AuthorityDirectory())
	if err == nil {
		credentials, err = authority.IssueS3Credentials(token)
	}
	if err != nil {
		t.Fatalf("issue S3 credentials: %v", err)
	}
	return credentials
}
