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
