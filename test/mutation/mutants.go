package main

import (
	"path/filepath"
	"slices"
)

// mutant breaks one clause of a rule.
type mutant struct {
	rule, description string
	// test passes on the unmodified code and must fail with edits.
	test  testID
	edits []edit
}

// edit replaces text that occurs exactly once in a file. path is relative to internal/,
// so a file of the client is "../client/NAME.go".
type edit struct{ path, original, replacement string }

// testID names a top-level test of the package in directory.
type testID struct{ directory, name string }

// mutants holds the mutants of all mutants_*.go files, each of which covers one area.
var mutants []mutant

// registerMutants appends areaMutants to mutants. It returns the new count, so that a file can call it in a declaration.
func registerMutants(areaMutants []mutant) int { //nolint:unparam // A declaration needs a value.
	mutants = append(mutants, areaMutants...)
	return len(mutants)
}

func nameScript(name string) testID { return testID{"test/rules", name} }

func (m mutant) getName() string { return m.rule + " " + m.description }

// listPaths returns the files that m edits, relative to the module's root.
func (m mutant) listPaths() []string {
	var paths []string
	for _, e := range m.edits {
		paths = append(paths, e.getModulePath())
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func (e edit) getModulePath() string { return filepath.Join("internal", e.path) }
