package ingest

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func listSelected(t *testing.T, rules FilterRules) string {
	t.Helper()
	filter, err := NewFilter(rules)
	testutil.RequireNoError(t, err)
	paths := []string{"a.jpg", "ba.jpg", "é[1].png", "d/a.jpg", "d/e/b.txt", "x/d/c.txt"}
	return strings.Join(slices.DeleteFunc(paths, func(path string) bool {
		isSelected := filter.selects(transfer.Entry{Path: path})
		if isSelected && filter.excludesDirectory(filepath.Dir(path)) {
			t.Errorf("%+v selects %q, but excludes its directory", rules, path)
		}
		return !isSelected
	}), " ")
}

func TestFilterFollowsRclone(t *testing.T) {
	for pattern, expected := range map[string]string{
		"a.jpg": "a.jpg d/a.jpg", "/*.jpg": "a.jpg ba.jpg", "*.{png,txt}": "é[1].png d/e/b.txt x/d/c.txt", "d/*": "d/a.jpg x/d/c.txt",
		"/d/**": "d/a.jpg d/e/b.txt", "d**.txt": "d/e/b.txt x/d/c.txt", `?\[[0-9]\].*`: "é[1].png", "[^a].*": "d/e/b.txt x/d/c.txt",
		"[_b-c].*": "d/e/b.txt x/d/c.txt", "[A-Zc-z].*": "x/d/c.txt", "[b-cx]a.*": "ba.jpg", `[\!a].*`: "a.jpg d/a.jpg", "a+.jpg": "", "d/": "", `[\^a|$].*`: "a.jpg d/a.jpg", "A.jpg": "",
	} {
		if actual := listSelected(t, FilterRules{Include: []string{pattern}}); actual != expected {
			t.Errorf("--include %q selects %q, expected %q", pattern, actual, expected)
		}
	}
	for expected, rules := range map[string]FilterRules{
		"a.jpg ba.jpg é[1].png":         {Exclude: []string{"d/"}},
		"a.jpg ba.jpg d/a.jpg":          {Exclude: []string{"*.jpg"}, Include: []string{"*.jpg"}},
		"a.jpg ba.jpg é[1].png d/a.jpg": {Filter: []string{"- *.png", "!", "+ *.jpg", "- d/**"}},
		"x/d/c.txt":                     {Filter: []string{"+ */", "- /d/**", "+ *.txt", "- *"}},
	} {
		if actual := listSelected(t, rules); actual != expected {
			t.Errorf("%+v selects %q, expected %q", rules, actual, expected)
		}
	}
}

func TestFilterRefusesWhatItWouldMisread(t *testing.T) {
	for _, rule := range []string{"- ", "- [a", "- {a,b", `- Data\Images`, "- *.{{jpe?g}}", "- [!a]", "- [[:alpha:]]", "- [b-a]", "- []a]", "- ***", "- a}", "- ./a", "+ *.bam ", "- \xe9", "*.jpg", "-*.jpg",
		`- Private\*.csv`, `+ Images\**`, `- Private\?.csv`, `- Private\\*.csv`, `- Private\[0-9]*`, `- Private\{a,b}`, `- Private\-old`, `- Private\!old`, `- Private\`,
		"- D:/run/Private/**", "- Private//*.csv", "- ~/run/Private/**", "- ^Private/.*", "- *.csv$", "- *.(csv|txt)", "- *.{txt, csv}"} {
		if _, err := NewFilter(FilterRules{Filter: []string{rule}}); err == nil {
			t.Errorf("rule %q is accepted, expected an error", rule)
		}
	}
}

func TestPatternFileEncodings(t *testing.T) {
	const text = "é*\n\n# comment\n; comment\n  *.txt \n"
	windowsText := strings.ReplaceAll(text, "\n", "\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	testutil.RequireNoError(t, err)
	path := filepath.Join(t.TempDir(), "patterns")
	for _, content := range []string{text, strings.TrimSpace(text), windowsText, "\ufeff" + windowsText, strings.ReplaceAll(text, "\n", "\r"), utf16Text} {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o666))
		if actual, expected := listSelected(t, FilterRules{ExcludeFrom: []string{path}}), "a.jpg ba.jpg d/a.jpg"; actual != expected {
			t.Errorf("file %q selects %q, expected %q", content, actual, expected)
		}
	}
	testutil.RequireNoError(t, os.WriteFile(path, []byte("a\r\n\xe9*\r\n"), 0o666))
	if _, err := NewFilter(FilterRules{ExcludeFrom: []string{path}}); !strings.Contains(fmt.Sprint(err), "line 2") {
		t.Errorf("error for Latin-1 = %v, expected it to name line 2", err)
	}
}

func TestEntryOfUnknownTypeIsNotExcludedAsAFile(t *testing.T) {
	filter, err := NewFilter(FilterRules{Filter: []string{"- scratch/**", "+ *.bam", "- **"}})
	testutil.RequireNoError(t, err)
	for entry, expected := range map[transfer.Entry]bool{
		{Path: "sample/lane", Err: syscall.EACCES}: true,
		{Path: "sample/lane", Err: syscall.EIO}:    true,
		{Path: "deleted.log", Err: syscall.ENOENT}: false,
		{Path: "scratch", Err: syscall.EIO}:        false,
	} {
		if actual := filter.selects(entry); actual != expected {
			t.Errorf("selects(%+v) = %t, expected %t", entry, actual, expected)
		}
	}
}
