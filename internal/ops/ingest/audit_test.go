package ingest

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/transfer"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/protocol"
)

func writeEmptyFiles(t *testing.T, directory string, paths ...string) {
	for _, path := range paths {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o777))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, path), nil, 0o666))
	}
}

func openFilteredRun(t *testing.T, directory string, rules FilterRules) *run {
	filter, err := NewFilter(rules)
	testutil.RequireNoError(t, err)
	r, err := newRun(Config{Directory: directory, Name: "run", Filter: filter})
	testutil.RequireNoError(t, err)
	t.Cleanup(r.tree.Close)
	return r
}

func createAuditedTree(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "run-7")
	writeEmptyFiles(t, directory, "Settings.xml", "results.csv", "Images/a.tif", "Images/b.TIF", "Private/donors.csv", "Old/2026/notes.txt", "Donne\u0301es/a.dat")
	return directory
}

func TestRulesThatCannotMeanWhatTheySayAreRefused(t *testing.T) {
	directory := createAuditedTree(t)
	var testCases []FilterRules
	for _, pattern := range []string{
		"Private", "/Private", "private/**", "Private/*.CSV", "Old/*", "Private/**/*.csv", "**/results.csv", "/**/results.csv", ".csv", "Donn\u00e9es/**",
		"'*.csv'", `"Private/**"`, "“*.csv”", " *.csv", "*.csv # donors", "*.csv,*.log", "*.log; *.csv", "*.csv *.log", "- *.csv",
		".*csv", "Private,*.log", "donors.csv, notes.txt",
		directory + "/Private/**", "run-7/Private/*.csv",
	} {
		testCases = append(testCases, FilterRules{Exclude: []string{pattern}})
	}
	testCases = append(testCases,
		FilterRules{Exclude: []string{"*.csv", "!results.csv"}},
		FilterRules{Include: []string{"*.xml", "Images"}},
		FilterRules{Include: []string{"*.xml", "Images/"}},
		FilterRules{Include: []string{"*.xml", "images/*.tif"}},
		FilterRules{Include: []string{"*.csv"}, Exclude: []string{"Private/**"}},
		FilterRules{Filter: []string{"+ Private", "- *.csv"}},
	)
	for _, rules := range testCases {
		if err := openFilteredRun(t, directory, rules).checkRules(func(error) {}); !errors.Is(err, protocol.InvalidArgument) {
			t.Errorf("error for %+q = %v, expected InvalidArgument", rules, err)
		}
	}
}

func TestOtherRulesAreAcceptedOrReported(t *testing.T) {
	directory := createAuditedTree(t)
	for _, testCase := range []struct {
		rules           FilterRules
		expectedWarning string
	}{
		{FilterRules{Exclude: []string{"Private/", "*.{tif,TIF}", "/Old/**"}}, ""},
		{FilterRules{Exclude: []string{"*.tif", "*.TIF"}}, ""},
		{FilterRules{Exclude: []string{"*.[t]if"}}, ""},
		{FilterRules{Include: []string{"/*"}}, ""},
		{FilterRules{Include: []string{"*/", "*.csv"}, Exclude: []string{"*"}}, ""},
		{FilterRules{Filter: []string{"+ Images/", "+ donors.csv", "+ results.csv", "- *.csv"}}, ""},
		{FilterRules{Exclude: []string{".*"}}, `--exclude ".*" has matched no file`},
		{FilterRules{Exclude: []string{"old results.csv"}}, `--exclude "old results.csv" has matched no file`},
		{FilterRules{Exclude: []string{"Thumbs.db"}}, `--exclude "Thumbs.db" has matched no file`},
		{FilterRules{Exclude: []string{"*.csv", "Private"}}, `--exclude "Private" has matched no file`},
		{FilterRules{Include: []string{"*.xml", "*.png"}}, `--include "*.png" has matched no file`},
		{FilterRules{Include: []string{"*.tif"}}, `--include "*.tif" does not match "Images/b.TIF"`},
		{FilterRules{Exclude: []string{"**/*.csv"}}, `--exclude "**/*.csv" does not match "results.csv"`},
	} {
		actual := ""
		err := openFilteredRun(t, directory, testCase.rules).checkRules(func(warning error) { actual += warning.Error() })
		if err != nil || !strings.HasPrefix(actual, testCase.expectedWarning) || (actual == "") != (testCase.expectedWarning == "") {
			t.Errorf("%+q: err=%v warnings=%q, expected nil and %q", testCase.rules, err, actual, testCase.expectedWarning)
		}
	}
}

func TestLaterFileOfAMisreadRuleFails(t *testing.T) {
	for _, rules := range []FilterRules{{Exclude: []string{"Private"}}, {Include: []string{"Private"}}} {
		directory := t.TempDir()
		r := openFilteredRun(t, directory, rules)
		testutil.RequireNoError(t, r.checkRules(func(error) {}))
		writeEmptyFiles(t, directory, "Private/donors.csv")
		var failures []error
		for entry := range r.walk(".", nil, nil) {
			failures = append(failures, entry.Err)
		}
		if len(failures) != 1 || !errors.Is(failures[0], protocol.InvalidArgument) {
			t.Errorf("%+q: errors of the entries = %v, expected one InvalidArgument", rules, failures)
		}
	}
}

// checkWindowsSpelling fails if a pattern is accepted with backslashes for its slashes.
func checkWindowsSpelling(t *testing.T, pattern string) {
	filter, err := NewFilter(FilterRules{Exclude: []string{pattern}})
	if err != nil {
		return
	}
	newRuleAudit(filter, "run")
	if !strings.Contains(pattern, "/") {
		return
	}
	windowsPattern := strings.ReplaceAll(pattern, "/", `\`)
	if _, err := compilePattern(windowsPattern); err == nil {
		t.Errorf("pattern %q is accepted, expected an error", windowsPattern)
	}
}

func TestRandomWindowsPatternsAreRefused(t *testing.T) {
	fragments := []string{"/", "/", "a", "*", "**", "?", "{a,b}", "-", "!", "^", ",", ".", " ", "'", "é"}
	for seed := range uint64(20_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		pattern := ""
		for range 1 + random.IntN(6) {
			pattern += fragments[random.IntN(len(fragments))]
		}
		if checkWindowsSpelling(t, pattern); t.Failed() {
			t.Fatalf("seed=%d", seed)
		}
	}
}

func FuzzPattern(f *testing.F) {
	for _, pattern := range []string{"Private/*.csv", "'*.{a,b}' # comment", "!/**/[a-z]"} {
		f.Add(pattern)
	}
	f.Fuzz(func(_ *testing.T, pattern string) {
		if filter, err := NewFilter(FilterRules{Include: []string{pattern}, Exclude: []string{pattern}}); err == nil {
			_ = newRuleAudit(filter, "run").checkEntry(filter, transfer.Entry{Path: pattern})
		}
	})
}
