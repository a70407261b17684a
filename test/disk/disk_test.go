//go:build linux

// Package disk tests server processes on full and failing filesystems, on a data
// directory of an earlier version, and on large ones.
package disk

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/client"
	"github.com/rivenmoor/chainstore/internal/localcluster"
)

const waitTimeout = time.Minute

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newClient(t *testing.T, cluster *localcluster.Cluster) *client.Client {
	t.Helper()
	store, err := client.New(cluster.ClientConfig())
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

// waitUntil repeats check until it returns nil.
func waitUntil(t *testing.T, description string, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s: %v", waitTimeout, description, err)
		}
		time.Sleep(5 * time.Millisecond)
	}
}

func listFiles(t *testing.T, elements ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(elements...))
	requireNoError(t, err)
	return paths
}

// waitForLogMessage waits until the log of a node contains message.
func waitForLogMessage(t *testing.T, cluster *localcluster.Cluster, name, message string) {
	t.Helper()
	waitUntil(t, name+" logs "+message, func() error {
		output, err := os.ReadFile(cluster.LogPath(name))
		if err == nil && !bytes.Contains(output, []byte(message)) {
			return errors.New("message is absent")
		}
		return err
	})
}
