//go:build tools

package tools_test

import (
	"os/exec"
	"testing"
)

func TestAlertsFireWhileTheirConditionLasts(t *testing.T) {
	t.Parallel()
	if output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", "testdata/alerts_test.yml").CombinedOutput(); err != nil {
		t.Fatalf("promtool, which .ci/install-tools installs: %v\n%s", err, output)
	}
}
