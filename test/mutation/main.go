// Command mutation checks that the tests can fail. It breaks one clause of a rule in
// docs/guarantees.md at a time, requires a named test to fail, and prints the results
// as a Markdown table. It applies each mutant with the go command's -overlay flag, so
// it never modifies the source tree. Run it from the module's root.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// mutant breaks one clause of a rule.
type mutant struct {
	rule, description string
	// test passes on the unmodified code and must fail with edits.
	test  testID
	edits []edit
}

// edit replaces text that occurs exactly once in a file. path is relative to internal/.
type edit struct{ path, original, replacement string }

// testID names a top-level test of the package in directory.
type testID struct{ directory, name string }

var (
	pattern   = flag.String("run", "", "run only the mutants whose rule and description, joined by a space, match this `regexp`")
	isVerbose = flag.Bool("v", false, "print the output of each test that kills its mutant")
)

func main() {
	flag.Parse()
	if err := runMutants(*pattern); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runMutants(pattern string) error {
	filter, err := regexp.Compile(pattern)
	if err != nil {
		return fmt.Errorf("-run: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(mutants), func(m mutant) bool { return !filter.MatchString(m.rule + " " + m.description) })
	if len(selected) == 0 {
		return fmt.Errorf("-run=%q matches no mutant", pattern)
	}
	errs := make([]error, len(selected))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, m := range selected {
		group.Go(func() error {
			if err := m.checkKilled(); err != nil {
				errs[index] = fmt.Errorf("%s %s: %w", m.rule, m.description, err)
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.

	fmt.Println("| Rule | Mutant | Failing test |\n| --- | --- | --- |")
	killedCount := 0
	for index, m := range selected {
		result := "**none**"
		if errs[index] == nil {
			result = fmt.Sprintf("%s `%s`", m.test.directory, m.test.name)
			killedCount++
		}
		fmt.Printf("| %s | %s | %s |\n", m.rule, m.description, result)
	}
	fmt.Printf("\n%d of %d mutants were killed.\n", killedCount, len(selected))
	return errors.Join(errs...)
}

// checkKilled returns nil if m's test passes without m and fails with it.
func (m mutant) checkKilled() error {
	directory, err := os.MkdirTemp("", "mutant-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := writeOverlay(directory, m.edits)
	if err != nil {
		return err
	}
	if output := m.test.runWithFlags(); !m.test.hasResult(output, "PASS") {
		return fmt.Errorf("%s is missing or fails on the unmodified code:\n%s", m.test.name, output)
	}
	switch output := m.test.runWithFlags("-overlay=" + overlayPath); {
	case m.test.hasResult(output, "FAIL"):
		if *isVerbose {
			fmt.Fprintf(os.Stderr, "=== MUTANT %s %s\n%s", m.rule, m.description, output)
		}
		return nil
	case m.test.hasResult(output, "PASS"):
		return fmt.Errorf("the mutant survived %s", m.test.name)
	default:
		return fmt.Errorf("the mutant does not compile, or %s did not finish:\n%s", m.test.name, output)
	}
}

// writeOverlay stores the edited files in directory and returns the path of their overlay.
func writeOverlay(directory string, edits []edit) (string, error) {
	replacements := map[string]string{}
	for index, e := range edits {
		// The path is absolute because a test that builds a binary runs go in its own directory.
		path, err := filepath.Abs(filepath.Join("internal", e.path))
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
	command := exec.Command("go", "test", "-v", "-count=1", "-vet=off", "-timeout=3m", "-run=^"+t.name+"$", "./"+t.directory)
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOFLAGS="+strings.Join(append(goFlags, os.Getenv("GOFLAGS")), " "))
	output, err := command.CombinedOutput()
	if err != nil {
		output = fmt.Appendln(output, err)
	}
	return string(output)
}

func (t testID) hasResult(output, result string) bool {
	return strings.Contains(output, "\n--- "+result+": "+t.name+" (")
}
