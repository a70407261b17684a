//go:build long

package registry_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// overwriteWALSector fills the second sector of a node's WAL with value. isReplaced reports whether that file is gone.
func (g *nodeGroup) overwriteWALSector(index int, value byte) (isReplaced func() bool) {
	g.t.Helper()
	const sectorBytes = 512
	path := filepath.Join(g.formatDataPath(index), "etcd/member/wal/0000000000000000-0000000000000000.wal")
	// The open file keeps its inode number from being reused.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	testutil.RequireNoError(g.t, err)
	g.t.Cleanup(func() { file.Close() })
	_, err = file.WriteAt(bytes.Repeat([]byte{value}, sectorBytes), sectorBytes)
	testutil.RequireNoError(g.t, err)
	damaged, err := file.Stat()
	testutil.RequireNoError(g.t, err)
	return func() bool {
		current, err := os.Stat(path)
		return err == nil && !os.SameFile(damaged, current)
	}
}

func TestRunningNodesReplaceADamagedWAL(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	g.appendEntries()
	leaderIndex := g.findLeader()
	isLeaderRepaired := g.overwriteWALSector(leaderIndex, 0xff)
	isFollowerRepaired := g.overwriteWALSector((leaderIndex+1)%3, 0)
	testutil.WaitUntilTrue(t, "the leader has a new WAL", isLeaderRepaired)
	testutil.WaitUntilTrue(t, "the follower has a new WAL", isFollowerRepaired)
	g.checkEntries()

	g.kill(0, 1, 2)
	g.start(0, 1, 2)
	waitForVoters(t, g.client)
	g.appendEntries()
	g.checkEntries()
}

func TestNodeWithADamagedWALStaysWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	g.appendEntries()
	g.kill(2)
	isRepaired := g.overwriteWALSector(0, 0xff)
	waitForLog(t, g.formatLogPath(0), "the WAL is damaged")
	g.appendEntries()

	g.start(2)
	testutil.WaitUntilTrue(t, "the node has a new WAL", isRepaired)
	g.checkEntries()
}

func TestRunningNodeReplacesADeletedDirectory(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 3)
	g.appendEntries()
	directory := g.formatDataPath(2)
	// Unlike a recursive removal, a rename cannot race with the files that the node creates.
	testutil.RequireNoError(t, os.Rename(directory, directory+".deleted"))
	isRestarted := false
	testutil.WaitUntilTrue(t, "the node has a new WAL", func() bool {
		// etcd lists its files every 30 s, and ends the process if that fails. A service manager then restarts it.
		if log, _ := os.ReadFile(g.formatLogPath(2)); !isRestarted && bytes.Contains(log, []byte("failed to purge")) {
			isRestarted = true
			g.kill(2)
			g.start(2)
		}
		_, err := os.Stat(filepath.Join(directory, "etcd/member/wal"))
		return err == nil
	})
	waitForVoters(t, g.client)
	g.checkEntries()
	if name, err := os.ReadFile(filepath.Join(directory, "name")); string(name) != formatNodeName(2) {
		t.Errorf("name=%q, expected %q; err=%v", name, formatNodeName(2), err)
	}
}
