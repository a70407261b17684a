//go:build linux

package deploymenttest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// BuildNodeArguments returns the arguments in the ExecStart line of a node's unit in
// deploy/, with the host's directory of the deployment in place of /etc/chainstore.
func (c *Cluster) BuildNodeArguments(name string) []string {
	c.t.Helper()
	unitName := "chainstore-server@.service"
	if strings.HasPrefix(name, "registry-") {
		unitName = "chainstore-registry@.service"
	}
	moduleDirectory, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	testutil.RequireNoError(c.t, err)
	unit, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(moduleDirectory)), "deploy", unitName))
	testutil.RequireNoError(c.t, err)
	_, line, _ := strings.Cut(string(unit), "\nExecStart=/usr/local/bin/chainstore ")
	line, _, _ = strings.Cut(line, "\n")
	arguments := strings.Fields(line)
	replacer := strings.NewReplacer("%i", name, "/etc/chainstore", filepath.Dir(c.Directory.NodeDirectory(c.FindNode(name))))
	for index, argument := range arguments {
		arguments[index] = replacer.Replace(argument)
	}
	return arguments
}
