package embedded

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestDamagedNameIsRepairedAndAnotherNameRefused(t *testing.T) {
	directory := &dataDirectory{path: t.TempDir()}
	// Earlier releases wrote only this file.
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory.path, "name"), []byte("registry-1"), 0o600))
	for _, damagedFile := range []string{"name", "name-copy"} {
		if err := directory.claim("registry-2"); err == nil {
			t.Fatal("claim with another name succeeded")
		}
		testutil.RequireNoError(t, directory.claim("registry-1"))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory.path, damagedFile), []byte("reg\xe9stry-1"), 0o600))
		testutil.RequireNoError(t, directory.claim("registry-1"))
	}
}
