//go:build long

package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// loseBlob damages one block of content on every server, and declares its range lost.
func (s *mirrorShell) loseBlob(content string) {
	s.Helper()
	var directories []string
	for _, node := range s.cluster.Nodes() {
		directories = append(directories, node.DataDirectories...)
	}
	testutil.InvertStoredBytes(s, directories, []byte(content[len(content)/2:][:32]), 1)
	testutil.WaitUntil(s, "the range is declared lost", func() error {
		s.newCommand("verify").waitForExit()
		declaration := s.newCommand("admin", "declare-lost", "range", "0")
		if declaration.waitForExit() != 0 {
			return errors.New(declaration.stderr.String())
		}
		return nil
	})
}

func TestMirrorWaitFailsOnlyForALostRangeThatTheMirrorLacks(t *testing.T) {
	t.Parallel()
	for name, isMirroredBeforeLoss := range map[string]bool{"mirrored": true, "unmirrored": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startMirroredCluster(t, 1)
			testutil.RequireNoError(t, os.MkdirAll(filepath.Join(s.directory, "run"), 0o700))
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(s.directory, "run", "image"), []byte("pixels"), 0o600))
			s.cluster.KillMirror()
			content := generateContent(1, 200_000)
			s.appendBlob(content, "lab/camera")
			if isMirroredBeforeLoss {
				s.startAgent()
				s.run("mirror", "wait")
				s.cluster.KillMirror()
			}
			s.loseBlob(content)
			s.run("put", "-r", "run", "lab/run")
			s.requireUnmirrored("is not mirrored yet", "mirror", "wait", "--wait", "2s", "--allow-incomplete-mirror")
			s.startAgent()
			for _, arguments := range [][]string{{"mirror", "wait"}, {"compare", "run", "lab/run", "--mirrored"}} {
				if isMirroredBeforeLoss {
					s.run(arguments...)
					continue
				}
				s.newCommand(arguments...).requireFailure("data lost", "of chain 0", "first range [", "--allow-incomplete-mirror")
				accepted := s.newCommand(append(arguments, "--allow-incomplete-mirror")...)
				checkEqual(t, "exit code with --allow-incomplete-mirror", accepted.waitForExit(), 0)
				checkContains(t, accepted.stderr.String(), "warning:", "first range [")
			}
		})
	}
}
