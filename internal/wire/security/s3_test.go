package security

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func verifyS3Credentials(t *testing.T, directory string, credentials S3Credentials) (access.Principal, error) {
	t.Helper()
	node, err := LoadCredentials(directory)
	testutil.RequireNoError(t, err)
	verifier, err := node.LoadS3Verifier()
	testutil.RequireNoError(t, err)
	return verifier.VerifyAccessKey(credentials.AccessKeyID, func(secret string) bool { return secret == credentials.SecretAccessKey })
}

func issueS3Credentials(t *testing.T, authority *Authority, role access.Role) (token string, credentials S3Credentials) {
	t.Helper()
	token, _, err := authority.IssueToken(role, []string{"a", "b/é"}, time.Hour)
	testutil.RequireNoError(t, err)
	credentials, err = authority.IssueS3Credentials(token)
	testutil.RequireNoError(t, err)
	return token, credentials
}

func TestS3CredentialsHaveOnlyTheirTokensRights(t *testing.T) {
	authority := createTestAuthority(t)
	node := issueTestNode(t, authority, KindServer)
	if _, err := node.LoadS3Verifier(); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a node without S3: error = %v, expected no key", err)
	}
	testutil.RequireNoError(t, authority.WriteS3Keys(node.directory))
	token, credentials := issueS3Credentials(t, authority, access.RoleRead)
	expected, err := node.VerifyToken(token)
	testutil.RequireNoError(t, err)
	if actual, err := verifyS3Credentials(t, node.directory, credentials); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("principal = %+v, %v; expected %+v", actual, err, expected)
	}

	_, admin := issueS3Credentials(t, authority, access.RoleAdmin)
	foreignToken, foreign := issueS3Credentials(t, createTestAuthority(t), access.RoleRead)
	for _, invalid := range []S3Credentials{{admin.AccessKeyID, credentials.SecretAccessKey}, foreign, {token, token}, {}} {
		if _, err := verifyS3Credentials(t, node.directory, invalid); !errors.Is(err, protocol.Unauthenticated) || ContainsToken(err.Error()) {
			t.Errorf("access key ID %q: error = %v, expected Unauthenticated without a token", invalid.AccessKeyID, err)
		}
	}
	if _, err := authority.IssueS3Credentials(foreignToken); err == nil {
		t.Error("the token of another authority got credentials")
	}
}

func TestRotationEndsS3CredentialsEvenIfItKeepsTokens(t *testing.T) {
	authority := createTestAuthority(t)
	directory := issueTestNode(t, authority, KindServer).directory
	testutil.RequireNoError(t, authority.WriteS3Keys(directory))
	path := filepath.Join(directory, s3KeyFileName)
	token, old := issueS3Credentials(t, authority, access.RoleRead)
	var previousKeys []byte
	for _, isOldValid := range []bool{true, true, false} {
		previousKeys = readTestFile(t, path)
		testutil.RequireNoError(t, authority.AdvanceRotation(true))
		testutil.RequireNoError(t, authority.UpdateNode(directory))
		current, err := authority.IssueS3Credentials(token)
		testutil.RequireNoError(t, err)
		_, currentError := verifyS3Credentials(t, directory, current)
		if _, oldError := verifyS3Credentials(t, directory, old); currentError != nil || (oldError == nil) != isOldValid {
			t.Errorf("phase %d: new credentials give %v and old ones %v, expected old_valid=%t", authority.RotationPhase(), currentError, oldError, isOldValid)
		}
	}
	testutil.RequireNoError(t, os.WriteFile(path, previousKeys, 0o600))
	node, err := LoadCredentials(directory)
	testutil.RequireNoError(t, err)
	if _, err := node.LoadS3Verifier(); err == nil || !strings.Contains(err.Error(), "copy both files") {
		t.Errorf("keys of the previous phase: error = %v, expected a refusal", err)
	}
}
