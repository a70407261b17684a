package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// checkCompiles returns nil if m's edits apply and the edited packages compile.
func (m mutant) checkCompiles() error {
	return m.runWithOverlay(func(overlayFlag string) error {
		arguments := []string{"build", "-o", os.DevNull, overlayFlag}
		for _, path := range m.listPaths() {
			arguments = append(arguments, "./"+filepath.Dir(path))
		}
		if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
			return fmt.Errorf("the mutant does not compile: %w\n%s", err, output)
		}
		return nil
	})
}

// checkKilled returns nil if m's test fails with m.
func (m mutant) checkKilled() error {
	return m.runWithOverlay(func(overlayFlag string) error {
		output := m.test.runWithFlags(overlayFlag)
		switch {
		case m.test.hasResult(output, "FAIL"):
			if *isVerbose {
				fmt.Fprintf(os.Stderr, "=== MUTANT %s\n%s", m.getName(), output)
			}
			return nil
		case m.test.hasResult(output, "PASS"):
			return fmt.Errorf("the mutant survived %s", m.test.name)
		default:
			return fmt.Errorf("the mutant does not compile, or %s did not finish:\n%s", m.test.name, output)
		}
	})
}

// checkPasses returns nil if t passes on the unmodified code.
func (t testID) checkPasses() error {
	if output := t.runWithFlags(); !t.hasResult(output, "PASS") {
		return fmt.Errorf("%s is missing or fails on the unmodified code:\n%s", t.name, output)
	}
	return nil
}

// runWithOverlay calls run with the flag that makes the go command apply m.
func (m mutant) runWithOverlay(run func(overlayFlag string) error) error {
	directory, err := os.MkdirTemp("", "mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(directory, m.edits)
	if err != nil {
		return err
	}
	return run("-overlay=" + overlayPath)
}

// writeOverlay stores the edited files in directory and returns the path of their overlay.
func writeOverlay(directory string, edits []edit) (string, error) {
	replacements := map[string]string{}
	for index, e := range edits {
		// The path is absolute because a test that builds a binary runs go in its own directory.
		path, err := filepath.Abs(e.getModulePath())
		if err != nil {
			return "", err
		}
		content, err := os.ReadFile(cmp.Or(replacements[path], path))
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(content), e.original); count != 1 {
			return "", fmt.Errorf("%s has %d occurrences of %q, expected 1", path, count, e.original)
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		if err := os.WriteFile(replacements[path], []byte(strings.Replace(string(content), e.original, e.replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, encoded, 0o600)
}

// runWithFlags returns the test's output. goFlags go through GOFLAGS, so that they also
// apply to a binary that the test builds.
func (t testID) runWithFlags(goFlags ...string) string {
	command := exec.Command("go", "test", "-v", "-count=1", "-failfast", "-vet=off", "-tags=long", "-timeout=3m", "-run=^"+t.name+"$", "./"+t.directory)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOFLAGS="+strings.Join(append(goFlags, os.Getenv("GOFLAGS")), " "))
	output, err := command.CombinedOutput()
	if err != nil {
		output = fmt.Appendln(output, err)
	}
	return string(output)
}

// hasResult also finds the indented result of a subtest.
func (t testID) hasResult(output, result string) bool {
	return strings.Contains(output, "--- "+result+": "+t.name+" (")
}
