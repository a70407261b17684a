//go:build linux && long

// Package disk tests server processes on full and failing filesystems, on a data
// directory of an earlier version, and on large ones.
package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/ops/localcluster"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

func listFiles(t *testing.T, elements ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(elements...))
	testutil.RequireNoError(t, err)
	return paths
}

// waitForLogMessage waits until the log of a node contains message.
func waitForLogMessage(t *testing.T, cluster *localcluster.Cluster, name, message string) {
	t.Helper()
	testutil.WaitUntil(t, name+" logs "+message, func() error {
		output, err := os.ReadFile(cluster.LogPath(name))
		if err == nil && !bytes.Contains(output, []byte(message)) {
			return errors.New("message is absent")
		}
		return err
	})
}
