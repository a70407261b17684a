//go:build long

package registry_test

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/rivenmoor/chainstore/internal/registry/stamp"
	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestRestoredNodesDoNotResume(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(strconv.Itoa(nodeCount), func(t *testing.T) {
			t.Parallel()
			g := startNodeGroup(t, nodeCount)
			all := g.listIndexes()
			majority := all[:nodeCount/2+1]
			g.kill(all...)
			var restores []func()
			for _, index := range majority {
				restores = append(restores, clustertest.CopyDirectory(t, g.formatDataPath(index)))
			}
			g.start(all...)
			g.appendEntries()
			g.kill(all...)
			for _, restore := range restores {
				restore()
			}
			// A further restart must not end the refusal.
			for range 2 {
				g.kill(all...)
				for _, index := range majority {
					testutil.RequireNoError(t, os.Remove(g.formatLogPath(index)))
				}
				g.start(all...)
				for _, index := range majority {
					waitForLog(t, g.formatLogPath(index), "rebuild-registry")
				}
				g.checkUnavailable()
			}
		})
	}
}

func TestRestoredMinorityJoinsInRestartOfAllNodes(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	g.kill(0, 1, 2)
	restore := clustertest.CopyDirectory(t, g.formatDataPath(0))
	g.start(0, 1, 2)
	waitForVoters(t, g.client)
	g.appendEntries()
	g.kill(0, 1, 2)
	restore()
	g.start(0, 1)
	waitForLog(t, g.formatLogPath(0), "rebuild-registry")
	g.checkUnavailable()
	g.start(2)
	g.checkEntries()
	g.checkLastStartMode(0, "join")

	// The join has ended the refusal.
	g.kill(0)
	testutil.RequireNoError(t, stamp.CheckDirectory(g.formatDataPath(0)))
}

// A backup of an earlier release, or one of etcd's own files, has no stamp to overwrite the current one.
func TestNodeWithOnlyItsLogRestoredDoesNotResume(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 1)
	g.kill(0)
	var restores []func()
	for _, name := range []string{"snap", "wal"} {
		restores = append(restores, clustertest.CopyDirectory(t, filepath.Join(g.formatDataPath(0), "etcd/member", name)))
	}
	g.start(0)
	g.appendEntries()
	g.appendEntries()
	testutil.WaitUntilTrue(t, "the stamp follows the entries", func() bool {
		return stamp.CheckLogIndex(g.formatDataPath(0), g.entryCount) != nil
	})
	g.kill(0)
	for _, restore := range restores {
		restore()
	}
	g.start(0)
	waitForLog(t, g.formatLogPath(0), "its log ends at index")
	g.checkUnavailable()
}

func TestDevRefusesACopiedDirectory(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(newLoggedDirectory(t), "cluster")
	dev, file := startDev(t, directory, "--base-port", strconv.Itoa(reservePorts(t, 12)), "--chains", "1")
	stopDev(t, dev, file, syscall.SIGTERM)
	clustertest.CopyDirectory(t, directory)()
	checkDevFails(t, "rebuild-registry", "--dir", directory)
}
