//go:build linux && long

package admin_test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/deploymenttest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func buildSyncCommand(name, flags string) string {
	return "chainstore sync data lab/" + name + " --state-dir state --settle 0s --assume-closed " + flags
}

// startService runs command until the result is called or the test ends.
func (c *mirroredCluster) startService(command string) (kill func()) {
	service := exec.Command("sh", "-c", `. "$0" && exec ./`+command, c.Directory.EnvironmentFile())
	service.Dir, service.SysProcAttr = c.JoinPath(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	testutil.RequireNoError(c.t, service.Start())
	kill = func() {
		_ = service.Process.Kill() // Fails only if it has exited.
		_ = service.Wait()         // The signal is the expected result.
	}
	c.t.Cleanup(kill)
	return kill
}

// The restore loses all of the run "lost", and only a late file of the run "extended", whose marker is mirrored.
func TestSyncServicesOutlastARestore(t *testing.T) {
	t.Parallel()
	c := startMirroredCluster(t, deploymenttest.Config{})
	const runsFlags, filesFlags = "--runs --marker done", "--assume-complete --watch"
	singlePass := buildSyncCommand("single-pass", runsFlags)
	c.runShell(`mkdir -p data/extended && echo 1 > data/extended/reads && touch data/extended/done`)
	c.runShell(singlePass)
	c.Run("mirror", "wait")
	c.killAgent()

	c.runShell(`mkdir data/lost && echo 2 > data/lost/reads && touch data/lost/done && echo 3 > data/extended/late`)
	c.runShell(singlePass)
	c.startService(buildSyncCommand("running-runs", runsFlags+" --watch"))
	c.startService(buildSyncCommand("running-files", filesFlags))
	killService := c.startService(buildSyncCommand("restarted-files", filesFlags))
	waitUntilStored := func() {
		for _, name := range []string{"single-pass", "running-runs", "running-files", "restarted-files"} {
			c.runUntilSuccess("compare", "data", "lab/"+name)
		}
	}
	waitUntilStored()
	killService()

	servers := c.listChainServers(0)
	c.Kill(servers...)
	c.eraseDisks(servers...)
	c.formatAndStart(servers...)
	if output, err := c.TryProgram("sh", "-c", singlePass+" --timeout 2s"); err == nil || strings.Contains(output, "equal: run") {
		t.Errorf("sync before the restore = %q, %v; expected a failure and no equal run", output, err)
	}
	c.runUntilSuccess(buildRestoreArguments("--chain", "0", "--powered-off")...)
	c.startAgent()
	c.runUntilSuccess("admin", "declare-lost", "range", "0", "--waive-proof")
	c.WaitUntilHealthy()

	for _, status := range []string{"stored", "equal"} {
		if output := c.runShell(singlePass); strings.Count(output, status+`: run "`) != 2 {
			t.Errorf("sync printed %q, expected 2 runs with the status %q", output, status)
		}
	}
	c.startService(buildSyncCommand("restarted-files", filesFlags))
	waitUntilStored()
}
