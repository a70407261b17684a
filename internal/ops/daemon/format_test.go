package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestFormatRefusesToReplaceUnmountedDisk(t *testing.T) {
	root := t.TempDir()
	directories := []string{filepath.Join(root, "0"), filepath.Join(root, "1"), filepath.Join(root, "2")}
	config := Config{ClusterID: "test", Name: "server-0", Address: "127.0.0.1:1", ReserveBytes: 1 << 20}
	for count := range 2 {
		config.Directories = directories[:count+1]
		testutil.RequireNoError(t, Format(config, false))
	}

	testutil.RequireNoError(t, os.Rename(directories[1], filepath.Join(root, "unmounted")))
	config.Directories = directories
	if err := Format(config, false); err == nil || !strings.Contains(err.Error(), directories[1]) {
		t.Fatalf("Format = %v, expected an error that names %s", err, directories[1])
	}
	if _, err := os.Stat(directories[1]); err == nil {
		t.Errorf("%s exists, expected the refused Format to create nothing", directories[1])
	}

	config.FormatEmpty = true
	testutil.RequireNoError(t, Format(config, false))
	config.FormatEmpty = false
	testutil.RequireNoError(t, Format(config, false))
}
