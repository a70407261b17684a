//go:build tools

package tools_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
	"github.com/rivenmoor/chainstore/internal/wire/access"
)

const pytestTimeout = 6 * time.Minute

// environmentDirectory is for the virtual environment that all tests share.
var environmentDirectory string

func TestMain(m *testing.M) {
	var err error
	if environmentDirectory, err = os.MkdirTemp("", "chainstore-python-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(environmentDirectory)
	m.Run()
}

// installWheel builds the wheel of python/, and returns the interpreter of a virtual environment that has it.
var installWheel = sync.OnceValues(func() (string, error) {
	python := filepath.Join(environmentDirectory, "bin", "python")
	for _, command := range [][]string{
		{filepath.Join(condaDirectory, "python"), "-m", "venv", "--system-site-packages", "--without-pip", environmentDirectory},
		{python, "-B", "-m", "pip", "wheel", "--no-index", "--no-build-isolation", "--no-deps", "--wheel-dir", environmentDirectory, "../../python"},
		{python, "-m", "pip", "install", "--no-index", "--find-links", environmentDirectory, "chainstore"},
	} {
		if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
			return "", fmt.Errorf("%q (needs .ci/install-tools): %w\n%s", command, err, output)
		}
	}
	return python, nil
})

// findPython returns an interpreter that has the package chainstore. It may be called from any goroutine.
func findPython(t *testing.T) string {
	t.Helper()
	// These reads keep the test cache from reusing a result after a change to the package.
	readTree(t, "../../python")
	python, err := installWheel()
	if err != nil {
		t.Error(err)
	}
	return python
}

// TestPythonPackage runs a copy of python/tests on the installed wheel, outside the repository.
func TestPythonPackage(t *testing.T) {
	t.Parallel()
	for name, isSecure := range map[string]bool{"open": false, "secure": true} {
		t.Run(name, func(t *testing.T) {
			python := findPython(t)
			cluster := clustertest.StartHTTP(t, localcluster.Config{RegistryNodes: 1, Secure: isSecure})
			manualPage, err := filepath.Abs("../../docs/python.md")
			testutil.RequireNoError(t, err)
			ctx, cancel := context.WithTimeout(t.Context(), pytestTimeout)
			defer cancel()
			command := exec.CommandContext(ctx, python, "-m", "pytest", "--verbose", "--durations=5")
			command.Dir = t.TempDir()
			command.WaitDelay = time.Second
			testutil.RequireNoError(t, os.CopyFS(command.Dir, os.DirFS("../../python/tests")))
			// Without PATH, only the wheel's binary can run.
			command.Env = []string{
				"HOME=" + t.TempDir(), "PYTEST_DEBUG_TEMPROOT=" + t.TempDir(), "MANUAL_PAGE=" + manualPage, "CLUSTER_DESCRIPTION=" + cluster.DescriptionPath(),
				"CHAINSTORE_ENDPOINTS=" + strings.Join(cluster.Endpoints(), ","), "CHAINSTORE_URL=" + cluster.URL,
			}
			if isSecure {
				command.Env = append(command.Env, "CHAINSTORE_CA_FILE="+cluster.CAFile(), "CHAINSTORE_TOKEN_FILE="+cluster.TokenFile(), "READ_TOKEN_FILE="+writeReadToken(t, cluster, "python"))
			}
			output, err := command.CombinedOutput()
			t.Logf("%s", output)
			if err != nil {
				t.Errorf("pytest: %v", err)
			}
		})
	}
}

// writeReadToken returns the path of a new token that may read scope.
func writeReadToken(t *testing.T, cluster *clustertest.HTTPCluster, scope string) string {
	t.Helper()
	token, _ := cluster.IssueToken(t, access.RoleRead, scope)
	tokenFile := filepath.Join(t.TempDir(), "token")
	testutil.RequireNoError(t, os.WriteFile(tokenFile, []byte(token+"\n"), 0o600))
	return tokenFile
}
