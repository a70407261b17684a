package cli

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func TestReplacedFileKeepsGroup(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){"overwrite": func(s *shell) {
		const expectedGroupID = 54321
		s.writeFiles(map[string]string{"target": "old"})
		if err := os.Chown(s.resolvePath("target"), -1, expectedGroupID); err != nil {
			s.Skipf("change the group: %v", err)
		}
		s.newCommand("put", "-", "group/a").withInput("content").requireSuccess()
		s.run("get", "--overwrite", "group/a", "target")
		var status unix.Stat_t
		testutil.RequireNoError(s, unix.Stat(s.resolvePath("target"), &status))
		if status.Gid != expectedGroupID {
			s.Errorf("group = %d, expected %d", status.Gid, expectedGroupID)
		}
	}})
}
