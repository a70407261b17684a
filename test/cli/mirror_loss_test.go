//go:build long

package cli

import (
	"errors"
	"fmt"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// damageEverywhere damages the block in the middle of content on every server.
func (s *mirrorShell) damageEverywhere(content string) {
	s.Helper()
	var directories []string
	for _, node := range s.cluster.Nodes() {
		directories = append(directories, node.DataDirectories...)
	}
	testutil.InvertStoredBytes(s, directories, []byte(content[len(content)/2:][:32]), 1)
}

func TestMirrorRepairsABlockThatEveryServerLost(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 1)
	receipt := s.appendMirrored(200_000)
	s.damageEverywhere(s.blobs[receipt])
	checkEqual(t, "the read returns the blob", s.readBlob(receipt.File, receipt.Offset, receipt.Length) == s.blobs[receipt], true)
	s.run("verify")
	s.newCommand("admin", "declare-lost", "range", "0").requireFailure("error", "has no range that all of its servers lack")
	s.cluster.KillMirror()
	s.run("verify")
	checkEqual(t, "the read without the agent returns the blob", s.readBlob(receipt.File, receipt.Offset, receipt.Length) == s.blobs[receipt], true)
}

func (s *mirrorShell) readBlob(file string, offset, length int64) string {
	s.Helper()
	return s.run("read", file, fmt.Sprint(offset), fmt.Sprint(length))
}

func TestMirrorGetsTheIntactBlocksOfALostRange(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 1)
	s.cluster.KillMirror()
	content := generateContent(1, 200_000)
	receipt := s.appendBlob(content, "lab/camera")
	s.damageEverywhere(content)
	s.newCommand("verify").waitForExit()
	s.newCommand("admin", "declare-lost", "range", "0").requireFailure("unavailable", "the mirror may have")
	s.startAgent()
	s.requireUnmirrored("is not mirrored yet", "mirror", "wait", "--wait", "2s")
	testutil.WaitUntil(s, "the range is declared lost", func() error {
		s.newCommand("verify").waitForExit()
		declaration := s.newCommand("admin", "declare-lost", "range", "0")
		if declaration.waitForExit() != 0 {
			return errors.New(declaration.stderr.String())
		}
		return nil
	})
	s.run("mirror", "wait")
	// The damage is in the second of four blocks.
	const blockBytes = 64 << 10
	first, rest := receipt, receipt
	first.Length, rest.Offset, rest.Length = blockBytes, receipt.Offset+2*blockBytes, receipt.Length-2*blockBytes
	s.blobs[first], s.blobs[rest] = content[:blockBytes], content[2*blockBytes:]
	s.checkBlobs()
	s.newReadCommand(receipt).requireFailure("unavailable")
}
