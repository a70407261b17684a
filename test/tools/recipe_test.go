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
	tool string
	// command runs the block.
	command  []string
	expected fileTree
}

// loadRecipes returns the first and the second code block of each tool's section.
func loadRecipes(t *testing.T, f fixture) (open, secure []recipe) {
	t.Helper()
	page, err := os.ReadFile("../../docs/tools.md")
	if err != nil {
		t.Fatal(err)
	}
	interpreters := map[string][]string{"sh": {"bash", "-euc"}, "python": {findCondaProgram(t, "python"), "-c"}}
	for tool, expected := range f.expectedOutputs {
		_, section, _ := strings.Cut(string(page), "\n## "+tool+"\n")
		section, _, _ = strings.Cut(section, "\n## ")
		var recipes []recipe
		for _, block := range codeBlockPattern.FindAllStringSubmatch(section, -1) {
			interpreter := interpreters[block[1]]
			recipes = append(recipes, recipe{tool, []string{interpreter[0], interpreter[1], block[2]}, expected})
		}
		if len(recipes) != 2 {
			t.Fatalf("docs/tools.md has %d recipes for %s, expected 2", len(recipes), tool)
		}
		open, secure = append(open, recipes[0]), append(secure, recipes[1])
	}
	return open, secure
}

// run executes r in an empty directory with the given NAME=VALUE variables. It
// returns the tool's own failure, and fails the test if the tool hangs or succeeds
// with wrong output. It may be called from any goroutine.
func (r recipe) run(t *testing.T, variables ...string) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), recipeTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, r.command[0], r.command[1:]...)
	command.Dir, command.WaitDelay = t.TempDir(), time.Second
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
	command.Stdin, command.Stderr = bytes.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s %q (installed by .ci/install-tools): %v\n%s", program, arguments, err, &diagnostics)
	}
	return output
}
