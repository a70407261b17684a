package embedded

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

var testPeers = []Peer{{Name: "registry-0"}, {Name: "registry-1"}, {Name: "registry-2"}}

func TestDamagedNameIsRepairedAndAnotherNameRefused(t *testing.T) {
	directory := &dataDirectory{path: t.TempDir()}
	// Earlier releases wrote only this file.
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory.path, "name"), []byte("registry-1"), 0o600))
	for _, damagedFile := range []string{"name", "name-copy"} {
		if err := directory.claim("registry-2", testPeers); err == nil {
			t.Fatal("claim with another name succeeded")
		}
		testutil.RequireNoError(t, directory.claim("registry-1", testPeers))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory.path, damagedFile), []byte("reg\xe9stry-1"), 0o600))
		testutil.RequireNoError(t, directory.claim("registry-1", testPeers))
	}
}

func TestClaimWhenNeitherFileHasTheName(t *testing.T) {
	for storedNames, expected := range map[[2]string]bool{
		{"rdgistry-1", "registrx-1"}: true,
		{"\xff\xff", "\xff\xff"}:     true,
		{"\xff\xff", "registry-2"}:   false,
		{"other-node", "other-node"}: false,
		{"other-node", ""}:           false,
	} {
		directory := &dataDirectory{path: t.TempDir()}
		for index, file := range []string{"name", "name-copy"} {
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory.path, file), []byte(storedNames[index]), 0o600))
		}
		if err := directory.claim("registry-1", testPeers); (err == nil) != expected {
			t.Errorf("stored names %q: error = %v, expected success = %t", storedNames, err, expected)
		}
	}
}
