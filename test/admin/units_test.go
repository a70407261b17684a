//go:build linux && long

package admin_test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

// TestSystemdAcceptsUnits checks the units' settings. The other tests start their nodes
// with the units' command lines.
func TestSystemdAcceptsUnits(t *testing.T) {
	if _, err := exec.LookPath("systemd-analyze"); err != nil {
		t.Skip("systemd-analyze is not installed")
	}
	directory := t.TempDir()
	for template, instance := range map[string]string{"chainstore-server@": "store-a01.example.org-s0", "chainstore-registry@": "registry-0", "chainstore-sync@": "run-42"} {
		unit, err := os.ReadFile(filepath.Join("../../deploy", template+".service"))
		testutil.RequireNoError(t, err)
		// The check requires that the executable exists.
		unit = bytes.ReplaceAll(unit, []byte("/usr/local/bin/chainstore"), []byte(clustertest.BuildExecutable(t)))
		path := filepath.Join(directory, template+instance+".service")
		testutil.RequireNoError(t, os.WriteFile(path, unit, 0o644))
		// An unknown key is only a warning, which names the unit.
		if output, err := exec.Command("systemd-analyze", "verify", path).CombinedOutput(); err != nil || bytes.Contains(output, []byte(template)) {
			t.Errorf("systemd-analyze verify %s: %v\n%s", path, err, output)
		}
	}
}
