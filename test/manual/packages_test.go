package manual_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// listPackages formats the packages below directory as the table of layers does.
func listPackages(t *testing.T, repository fs.FS, directory string) string {
	entries, err := fs.ReadDir(repository, directory)
	testutil.RequireNoError(t, err)
	var names []string
	for _, entry := range entries {
		if entry.IsDir() && entry.Name() != "testdata" {
			names = append(names, "`"+entry.Name()+"`")
		}
	}
	return strings.Join(names, ", ")
}

func TestArchitectureListsEveryPackage(t *testing.T) {
	repository := os.DirFS("../..")
	page, err := readProse(repository, "docs/architecture.md")
	testutil.RequireNoError(t, err)
	layers, err := fs.ReadDir(repository, "internal")
	testutil.RequireNoError(t, err)
	for _, layer := range layers {
		expected := listPackages(t, repository, path.Join("internal", layer.Name()))
		row := regexp.MustCompile("(?m)^\\| `" + layer.Name() + "` \\|([^|]*)\\|").FindStringSubmatch(page)
		if row == nil || strings.TrimSpace(row[1]) != expected {
			t.Errorf("row of layer %s = %q, expected the packages %s", layer.Name(), row, expected)
		}
	}
}
