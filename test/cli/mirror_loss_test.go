//go:build long

package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/rivenmoor/chainstore/internal/storage/pack"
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
	s.declareLostRange()
	s.run("mirror", "wait")
	// The damage is in the second of four blocks.
	const blockBytes = 64 << 10
	first, rest := receipt, receipt
	first.Length, rest.Offset, rest.Length = blockBytes, receipt.Offset+2*blockBytes, receipt.Length-2*blockBytes
	s.blobs[first], s.blobs[rest] = content[:blockBytes], content[2*blockBytes:]
	s.checkBlobs()
	s.newReadCommand(receipt).requireFailure("unavailable")
}

// destroyPackEnds waits until each server has replaced its first segments by a pack, and zeroes that pack's last index.
func (s *mirrorShell) destroyPackEnds() {
	s.Helper()
	for _, node := range s.cluster.Nodes() {
		if len(node.ArchiveDirectories) == 0 {
			continue
		}
		var packs []string
		testutil.WaitUntilTrue(s, node.Name+" has only the pack", func() bool {
			packs, _ = filepath.Glob(node.ArchiveDirectories[0] + "/logs/*/0000000000000000-*.pack") // The patterns are valid.
			if len(packs) != 1 {
				return false
			}
			// A segment's name starts with its offset, and a pack's ends with its end.
			packEnd := strings.TrimSuffix(packs[0][strings.LastIndex(packs[0], "-")+1:], ".pack")
			segments, _ := filepath.Glob(filepath.Join(node.DataDirectories[0], "logs", filepath.Base(filepath.Dir(packs[0])), "*.log"))
			return !slices.ContainsFunc(segments, func(path string) bool { return filepath.Base(path) < packEnd })
		})
		testutil.RequireNoError(s, s.cluster.Kill(node.Name))
		content, err := os.ReadFile(packs[0])
		testutil.RequireNoError(s, err)
		clear(content[len(content)-4*pack.BlockBytes:])
		testutil.RequireNoError(s, os.WriteFile(packs[0], content, 0o600))
	}
}

func TestOnlyTheFlagAcceptsAMirrorThatMayLackReadableBlobs(t *testing.T) {
	t.Parallel()
	s := startMirroredCluster(t, 1)
	s.cluster.KillMirror()
	s.appendBlob("the last run of the pack", "lab/spectrometer")
	for index := range 3 {
		s.appendBlob(generateContent(byte(index), 7<<20), "lab/camera")
	}
	s.destroyPackEnds()
	for _, node := range s.cluster.Nodes() {
		if !s.cluster.IsRunning(node.Name) {
			testutil.RequireNoError(t, s.cluster.Restart(node.Name))
		}
	}
	s.startAgent()
	s.declareLostRange("--waive-proof")
	testutil.RequireNoError(t, os.MkdirAll(filepath.Join(s.directory, "run"), 0o700))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(s.directory, "run", "image"), []byte("pixels"), 0o600))
	s.run("put", "-r", "run", "lab/run")
	// A server counts as a complete copy only once it has salvaged the declared range.
	testutil.WaitUntilTrue(t, "the object has complete copies", func() bool { return s.newCommand("compare", "run", "lab/run").waitForExit() == 0 })
	content := generateContent(3, 1000)
	s.blobs[s.appendBlob(content, "lab/camera")] = content

	for _, arguments := range [][]string{{"mirror", "wait"}, {"compare", "run", "lab/run", "--mirrored"}} {
		s.newCommand(arguments...).requireFailure("data lost", "--allow-incomplete-mirror")
		allowed := s.newCommand(append(arguments, "--allow-incomplete-mirror")...)
		if code := allowed.waitForExit(); code != 0 || !strings.HasPrefix(allowed.stderr.String(), "warning:") {
			t.Errorf("%q with the flag: exit code = %d, stderr = %q; expected 0 and a warning", arguments, code, &allowed.stderr)
		}
	}
	s.checkBlobs()
	checkEqual(t, "uploads of the pack that every server has damaged", len(s.listObjects("incomplete/")), 1)
	// The flag accepts only that range.
	s.cluster.KillMirror()
	s.appendBlob("unmirrored", "lab/camera")
	s.requireUnmirrored("is not mirrored yet", "mirror", "wait", "--allow-incomplete-mirror", "--wait", "2s")
}

// declareLostRange repeats verify and the declaration until that succeeds.
func (s *mirrorShell) declareLostRange(flags ...string) {
	s.Helper()
	testutil.WaitUntil(s, "the range is declared lost", func() error {
		s.newCommand("verify").waitForExit()
		declaration := s.newCommand(append([]string{"admin", "declare-lost", "range", "0"}, flags...)...)
		if declaration.waitForExit() != 0 {
			return errors.New(declaration.stderr.String())
		}
		return nil
	})
}
