//go:build long

package registry_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const (
	firstWALPath         = "etcd/member/wal/0000000000000000-0000000000000000.wal"
	relativeDatabasePath = "etcd/member/snap/db"
)

// modifyFile applies modify to the content of a file in a stopped node's directory. If modify is nil, it deletes the file.
func (g *nodeGroup) modifyFile(index int, relativePath string, modify func([]byte) []byte) {
	g.t.Helper()
	path := filepath.Join(g.formatDataPath(index), relativePath)
	if modify == nil {
		testutil.RequireNoError(g.t, os.Remove(path))
		return
	}
	content, err := os.ReadFile(path)
	testutil.RequireNoError(g.t, err)
	testutil.RequireNoError(g.t, os.WriteFile(path, modify(content), 0o600))
}

func fillRange(start, end int, value byte) func([]byte) []byte {
	return func(content []byte) []byte {
		copy(content[start:], bytes.Repeat([]byte{value}, end-start))
		return content
	}
}

func TestDamagedNodeRejoinsAfterARestartOfAllNodes(t *testing.T) {
	t.Parallel()
	// The database begins with two metadata pages.
	metadataBytes := 2 * os.Getpagesize()
	for name, testCase := range map[string]struct {
		path   string
		modify func([]byte) []byte
	}{
		"WAL with a flipped bit":      {firstWALPath, func(content []byte) []byte { return bytes.Replace(content, []byte("value"), []byte("walue"), 1) }},
		"WAL without a first sector":  {firstWALPath, fillRange(0, 512, 0)},
		"deleted database":            {relativeDatabasePath, nil},
		"database without metadata":   {relativeDatabasePath, fillRange(0, metadataBytes, 0xff)},
		"database with invalid pages": {relativeDatabasePath, fillRange(metadataBytes, 1<<20, 0xff)},
		"truncated database":          {relativeDatabasePath, func(content []byte) []byte { return content[:metadataBytes] }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startNodeGroup(t, 3)
			// After 100 entries a join copies a snapshot, so the WAL alone cannot rebuild the database.
			for range 25 {
				g.appendEntries()
			}
			g.kill(0)
			g.start(0)
			g.checkEntries()
			g.appendEntries()
			g.checkEntries()
			g.kill(0, 1, 2)
			g.modifyFile(0, testCase.path, testCase.modify)

			g.start(0, 1)
			waitForLog(t, g.formatLogPath(0), "can only join a quorum of the others")
			g.start(2)
			g.checkEntries()
			g.checkLastStartMode(0, "join")
		})
	}
}

func TestOnlyNodeExitsIfItIsDamaged(t *testing.T) {
	t.Parallel()
	g := startNodeGroup(t, 1)
	g.kill(0)
	g.modifyFile(0, firstWALPath, fillRange(0, 512, 0xff))
	command := g.buildCommand(0)
	output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if expected := "chainstore admin rebuild-registry"; err == nil || !strings.Contains(string(output), expected) {
		t.Errorf("output %q, error %v; expected a failure with %q", output, err, expected)
	}
}
