package deployment

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/security"
)

func restoreTree(t *testing.T, files map[string]string) {
	t.Helper()
	for path, content := range files {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
	}
}

// advanceRotation is one step of RotateAuthority, which contacts no node.
func advanceRotation(t *testing.T, directory Directory) {
	t.Helper()
	inventory, err := directory.ReadInventory()
	testutil.RequireNoError(t, err)
	authority, err := directory.openAuthority()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, authority.AdvanceRotation(false))
	testutil.RequireNoError(t, directory.updateCredentials(authority, inventory.listNodes()))
}

func TestMergedBackupRevivesNoRetiredKey(t *testing.T) {
	for name, testCase := range map[string]struct {
		// backups has an element for each step, which is true if a backup follows it.
		backups []bool
		// omittedFile is a suffix of the paths that are not restored.
		omittedFile string
	}{
		"every step":                     {backups: []bool{true, true, true}},
		"finished by an earlier release": {[]bool{true, true, true}, "/finished"},
		"without the operator's files":   {[]bool{true, true, true}, "/operator/ca.crt"},
		"next key set of an earlier one": {backups: []bool{true, false, false, false, false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := generateRunningCluster(t)
			backup := readTree(t, directory)
			for _, hasBackup := range testCase.backups {
				advanceRotation(t, directory)
				if hasBackup {
					maps.Copy(backup, readTree(t, directory))
				}
			}
			expected := backup[filepath.Join(directory.OperatorDirectory(), security.CAFileName)]
			maps.DeleteFunc(backup, func(path, _ string) bool {
				return testCase.omittedFile != "" && strings.HasSuffix(path, testCase.omittedFile)
			})
			testutil.RequireNoError(t, os.RemoveAll(string(directory)))
			restoreTree(t, backup)

			_, err := generate(t, directory, sampleFile+"[[host]]\nname = \"c\"\nservers = 2\n")
			testutil.RequireNoError(t, err)
			path := directory.join("hosts", "c", "c-s0", security.CAFileName)
			if actual := readTree(t, directory)[path]; actual != expected {
				t.Errorf("the new server trusts %d authorities, expected only the current one", strings.Count(actual, "BEGIN"))
			}
			advanceRotation(t, directory)
			if actual := readTree(t, directory)[path]; !strings.HasPrefix(actual, expected) || strings.Count(actual, "BEGIN") != 2 {
				t.Errorf("after another start it trusts %d authorities, expected the current and a new one", strings.Count(actual, "BEGIN"))
			}
		})
	}
}

func TestAuthorityFromBeforeARotationIsRefused(t *testing.T) {
	directory := generateRunningCluster(t)
	offlineCopy := readTree(t, Directory(directory.authorityDirectory()))
	for range RotationSteps {
		advanceRotation(t, directory)
	}
	testutil.RequireNoError(t, os.RemoveAll(directory.authorityDirectory()))
	restoreTree(t, offlineCopy)
	if _, err := generate(t, directory, sampleFile+"[[host]]\nname = \"c\"\nservers = 2\n"); err == nil || !strings.Contains(err.Error(), "different rotations") {
		t.Errorf("error = %v, expected a refusal", err)
	}
}

func TestMergedBackupRevivesNoFirstMap(t *testing.T) {
	directory := Directory(filepath.Join(t.TempDir(), "deployment"))
	_, err := generate(t, directory, sampleFile)
	testutil.RequireNoError(t, err)
	backup := readTree(t, directory)
	testutil.RequireNoError(t, directory.RemoveFirstMap())
	restoreTree(t, backup)
	if actual, err := directory.ReadFirstMap(); actual != nil || err != nil {
		t.Errorf("first map = %v, %v; expected none", actual, err)
	}
}
