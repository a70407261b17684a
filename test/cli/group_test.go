//go:build long

package cli

import (
	"bytes"
	"encoding/binary"
	"math"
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

func TestReplacedFileKeepsAccessControlList(t *testing.T) {
	t.Parallel()
	runSubtests(t, startCluster(t, 1), map[string]func(*shell){"overwrite": func(s *shell) {
		const attribute, noID = "system.posix_acl_access", math.MaxUint32
		// After the version, each entry has a tag, permissions and an ID. User 54321 may read, and the group may not.
		expected, err := binary.Append(nil, binary.LittleEndian, []uint32{2, 0x01 | 6<<16, noID, 0x02 | 4<<16, 54321, 0x04, noID, 0x10 | 4<<16, noID, 0x20, noID})
		testutil.RequireNoError(s, err)
		s.writeFiles(map[string]string{"target": "old"})
		if err := unix.Setxattr(s.resolvePath("target"), attribute, expected, 0); err != nil {
			s.Skipf("set the access control list: %v", err)
		}
		s.newCommand("put", "-", "acl/a").withInput("content").requireSuccess()
		s.run("get", "--overwrite", "acl/a", "target")
		actual := make([]byte, len(expected))
		if _, err := unix.Getxattr(s.resolvePath("target"), attribute, actual); err != nil || !bytes.Equal(actual, expected) {
			s.Errorf("access control list = %x, %v; expected %x", actual, err, expected)
		}
	}})
}
