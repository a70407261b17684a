//go:build tools

package tools_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	condaDirectory = "../../.tools/conda/bin"
	recipeTimeout  = 2 * time.Minute
)

var codeBlockPattern = regexp.MustCompile("(?s)```(sh|python)\n(.*?)```")

// recipe is one code block of docs/tools.md.
type recipe struct {
	tool, language, code string
	expected             fileTree
}

// readCodeBlocks returns the one or two code blocks of a section.
func readCodeBlocks(t *testing.T, heading string) (recipes []recipe) {
	t.Helper()
	page, err := os.ReadFile("../../docs/tools.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, block := range codeBlockPattern.FindAllStringSubmatch(section, -1) {
		recipes = append(recipes, recipe{tool: heading, language: block[1], code: block[2]})
	}
	if len(recipes) != 1 && len(recipes) != 2 {
		t.Fatalf("docs/tools.md has %d recipes for %s, expected 1 or 2", len(recipes), heading)
	}
	return recipes
}

// loadRecipes returns the first and the last code block of each tool's section.
func loadRecipes(t *testing.T, f fixture) (open, secure []recipe) {
	t.Helper()
	for tool, expected := range f.expectedOutputs {
		recipes := readCodeBlocks(t, tool)
		for index := range recipes {
			recipes[index].expected = expected
		}
		open = append(open, recipes[0])
		secure = append(secure, recipes[len(recipes)-1])
	}
	return open, secure
}

func findRecipe(recipes []recipe, tool string) recipe {
	return recipes[slices.IndexFunc(recipes, func(r recipe) bool { return r.tool == tool })]
}

// run executes r in an empty directory with the given NAME=VALUE variables. It
// returns the tool's own failure, and fails the test if the tool hangs or succeeds
// with wrong output. It may be called from any goroutine.
func (r recipe) run(t *testing.T, variables ...string) error {
	t.Helper()
	interpreter := []string{"bash", "-euc"}
	if r.language == "python" {
		interpreter = []string{findPython(t), "-c"}
		variables = slices.Clone(variables)
		for index := range variables {
			variables[index] = "CHAINSTORE_" + variables[index]
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), recipeTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, interpreter[0], interpreter[1], r.code)
	command.Dir = t.TempDir()
	command.WaitDelay = time.Second
	defer os.RemoveAll(command.Dir)
	// Nothing else is inherited, so that no proxy or configuration of the user's applies.
	command.Env = append([]string{"HOME=" + t.TempDir(), "PATH=" + os.Getenv("PATH") + ":" + filepath.Dir(findCondaProgram(t, "rclone"))}, variables...)
	output, err := command.CombinedOutput()
	if ctx.Err() != nil {
		t.Errorf("%s did not end within %v:\n%s", r.tool, recipeTimeout, output)
	}
	if err != nil {
		return fmt.Errorf("%s: %w:\n%s", r.tool, err, output)
	}

	actual := readTree(t, command.Dir)
	for name, expected := range r.expected {
		if content, isPresent := actual[name]; !isPresent || !bytes.Equal(content, expected) {
			t.Errorf("%s succeeded, but %q (present=%t, %d bytes) differs from the %d bytes expected:\n%s", r.tool, name, isPresent, len(content), len(expected), output)
		}
	}
	if len(actual) != len(r.expected) {
		t.Errorf("%s wrote %d files, expected %d", r.tool, len(actual), len(r.expected))
	}
	return nil
}

func findCondaProgram(t *testing.T, name string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join(condaDirectory, name))
	if err == nil {
		_, err = os.Stat(path)
	}
	if err != nil {
		t.Errorf("%s is not installed; run .ci/install-tools: %v", name, err)
	}
	return path
}

// runProgram returns the standard output of a program that must succeed.
func runProgram(t *testing.T, input []byte, program string, arguments ...string) []byte {
	t.Helper()
	var diagnostics bytes.Buffer
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Stdin = bytes.NewReader(input)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s %q (installed by .ci/install-tools): %v\n%s", program, arguments, err, &diagnostics)
	}
	return output
}
