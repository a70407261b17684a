package deployment

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

func TestTornRecordHidesNoToken(t *testing.T) {
	directory := generateRunningCluster(t)
	testutil.RequireNoError(t, os.WriteFile(directory.tokenRecordFile(), []byte(`{"id":"to`), 0o600))
	expected, err := directory.CreateToken(filepath.Join(t.TempDir(), "token"), access.RoleAppend, []string{"lab", "lab{", `{"id":`}, 0)
	testutil.RequireNoError(t, err)
	content, err := os.ReadFile(directory.tokenRecordFile())
	testutil.RequireNoError(t, err)
	_, record, _ := bytes.Cut(content, []byte("\n"))
	contents := [][]byte{content}
	for length := range len(record) - 1 {
		contents = append(contents, slices.Concat(record[:length], record), slices.Concat(record, record[:length], make([]byte, length%2)))
	}
	for _, content := range contents {
		testutil.RequireNoError(t, os.WriteFile(directory.tokenRecordFile(), content, 0o600))
		if actual, err := directory.ListTokens(); err != nil || len(actual) != 1 || actual[0].ID != expected.ID {
			t.Fatalf("ListTokens of %q = %v, %v; expected the token %s", content, actual, err, expected.ID)
		}
	}
}

func TestRepeatedStartNeedsTheSameTokenChoice(t *testing.T) {
	for _, keepsTokens := range []bool{false, true} {
		directory := generateRunningCluster(t)
		authority, err := directory.openAuthority()
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, authority.AdvanceRotation(keepsTokens))
		// A canceled context keeps the step from probing the hosts of sampleFile.
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		for _, choice := range []bool{false, true} {
			_, err := directory.RotateAuthority(ctx, "start", choice)
			if isRefused := strings.Contains(err.Error(), "--keep-tokens"); isRefused != (choice != keepsTokens) {
				t.Errorf("start with keepsTokens=%t after one with %t returned %v", choice, keepsTokens, err)
			}
		}
	}
}
