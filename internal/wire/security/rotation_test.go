package security

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestLoadCredentialsRefusesTokenKeysOfAnotherPhase(t *testing.T) {
	authority := createTestAuthority(t)
	node := issueTestNode(t, authority, KindServer)
	path := filepath.Join(node.directory, tokenPublicKeyFileName)
	oldKeys := readTestFile(t, path)
	testutil.RequireNoError(t, authority.AdvanceRotation(false))
	testutil.RequireNoError(t, authority.UpdateNode(node.directory))
	testutil.RequireNoError(t, os.WriteFile(path, oldKeys, 0o600))
	if _, err := LoadCredentials(node.directory); err == nil || !strings.Contains(err.Error(), "copy both files") {
		t.Errorf("error = %v, expected a refusal", err)
	}
}

func TestRotationKeepsLifetimeAndInvalidatesOmittedNode(t *testing.T) {
	authority := createTestAuthority(t)
	node, omitted := issueTestNode(t, authority, KindServer), issueTestNode(t, authority, KindServer)
	expected := time.Now().Add(100 * time.Hour)
	testutil.RequireNoError(t, authority.RenewNode(node.directory, expected))
	for _, expectedPhase := range []RotationPhase{RotationStarted, RotationSwitched, RotationIdle} {
		testutil.RequireNoError(t, authority.AdvanceRotation(false))
		reopened, err := OpenAuthority(authority.directory)
		testutil.RequireNoError(t, err)
		if reopened.RotationPhase() != expectedPhase {
			t.Fatalf("phase = %d, expected %d", reopened.RotationPhase(), expectedPhase)
		}
		testutil.RequireNoError(t, reopened.UpdateNode(node.directory))
	}
	node, err := LoadCredentials(node.directory)
	testutil.RequireNoError(t, err)
	if node.Expiry().Sub(expected).Abs() > 10*time.Minute {
		t.Errorf("expiry = %v, expected %v", node.Expiry(), expected)
	}
	if HasCertificate(omitted.directory, nil, node.directory) {
		t.Error("a certificate of the removed authority counts as valid")
	}
}
