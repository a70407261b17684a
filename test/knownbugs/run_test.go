//go:build knownbugs

package knownbugs

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/rivenmoor/chainstore/internal/testing/clustertest"
	"github.com/rivenmoor/chainstore/internal/testing/testutil"
)

const (
	maxAttemptCount = 3
	scriptTimeout   = 10 * time.Minute
)

var shouldRunSlow = flag.Bool("slow", false, "also run the scripts that take minutes, gigabytes or a build")

// requirementProbes are shell commands that succeed if the machine provides a requirement.
// Each runs in the same kind of sandbox as a script.
var requirementProbes = map[string]string{
	"namespaces": "true",
	"python":     "python3 -c 'import tomllib'",
	"tmpfs":      "mount -t tmpfs tmpfs $TMPDIR",
	"loop":       "cd $TMPDIR && mkdir disk && mkfs.ext4 -q image 8M && mount -o loop image disk",
	"overlay":    "cd $TMPDIR && mkdir a b root && mount -t overlay -o lowerdir=a:b overlay root && printf '5.8\\n%s' $(uname -r) | sort -CV",
	"bindfs":     "cd $TMPDIR && mkdir source target && bindfs source target && umount target",
	"nft":        "nft add table ip probe",
	"iptables":   "iptables -A INPUT -m length --length 1 -m statistic --mode random --probability 0.5 -j DROP",
	"tc":         "ip link add type veth && tc qdisc add dev veth0 root tbf rate 1mbit burst 4k limit 4k",
	"tun":        "ip tuntap add mode tun && ip rule add fwmark 1 table 100",
	"fuse":       "test -w /dev/fuse",
	"cgroup":     "test -w /sys/fs/cgroup/cpu/cpu.cfs_quota_us",
	"memory":     "awk '/^MemAvailable:/ { exit $2 < 48 * 2^20 }' /proc/meminfo", // 48 GiB
	"curl":       "curl --version",
	"strace":     "strace -o /dev/null true",
	"rclone":     "rclone version",
	"aws":        "aws --version",
	"s3fs":       "python3 -c 'import s3fs'",
	"modules":    `go -C "$CHAINSTORE_SOURCE" mod download`,
	"vdso":       `test "$(uname -m)" = x86_64`,
}

func TestMain(m *testing.M) {
	// The scripts mostly wait for timeouts, so more of them than cores can run at once.
	_ = flag.Set("test.parallel", strconv.Itoa(min(2*runtime.GOMAXPROCS(0), 32))) // The command line overrides it.
	os.Exit(m.Run())
}

// sandbox runs commands in their own network, mount and process namespaces.
type sandbox struct {
	environment []string
}

// run returns the output of a shell command. No process, mount or temporary file of it remains.
func (s sandbox) run(ctx context.Context, shellCommand string) (output string, err error) {
	directory, err := os.MkdirTemp("", "knownbugs-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	// Some scripts run servers as an unprivileged user.
	if err := os.Chmod(directory, 0o755); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, scriptTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--kill-child", "--mount-proc", "sh", "-c", "ip link set lo up || exit 2; "+shellCommand)
	command.Env = append(command.Environ(), append([]string{"TMPDIR=" + directory}, s.environment...)...)
	// A process that waits for a frozen filesystem survives SIGKILL, and keeps the output open.
	command.WaitDelay = 10 * time.Second
	combined, err := command.CombinedOutput()
	return string(combined), err
}

// showBug runs bug's script once. An error means that the script reached no verdict.
func (s sandbox) showBug(t *testing.T, bug bug) (isShown bool, err error) {
	output, err := s.run(t.Context(), fmt.Sprintf(`python3 -B -u "$CHAINSTORE_SOURCE/test/knownbugs/%s" %s`, bug.scriptPath(), bug.argument))
	t.Logf("%s: err=%v\n%s", bug.script, err, output)
	// Python also exits with 1 after an uncaught exception.
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	if hasExited && exit.ExitCode() == 1 && !strings.Contains(output, "Traceback (most recent call last)") && !strings.Contains(output, "SyntaxError") {
		return true, nil
	}
	return false, err
}

// expectBug fails the test if no attempt of a deterministic script shows its bug.
// One attempt that shows the bug proves that it is open, whatever the others did.
func (s sandbox) expectBug(t *testing.T, bug bug) {
	var lastErr error
	for range maxAttemptCount {
		var isShown bool
		if isShown, lastErr = s.showBug(t, bug); isShown {
			return
		}
		if lastErr == nil && !bug.isDeterministic {
			t.Skip("the timing-dependent script did not show the bug in this run")
		}
	}
	switch {
	case lastErr == nil:
		t.Errorf("%s exits with 0: if %s is fixed, remove it from the list in bugs.go, from scripts/ and from the known issues", bug.script, bug.id)
	case bug.isDeterministic:
		t.Errorf("%s did not show %s in %d attempts, and its setup failed: %v", bug.script, bug.id, maxAttemptCount, lastErr)
	default:
		t.Skipf("the setup of the timing-dependent script failed in %d attempts: %v", maxAttemptCount, lastErr)
	}
}

func TestOpenBugsStillShow(t *testing.T) { runScripts(t, openBugs, sandbox.expectBug) }

func TestFixedBugsDoNotShow(t *testing.T) {
	runScripts(t, fixedBugs, func(s sandbox, t *testing.T, bug bug) {
		switch isShown, err := s.showBug(t, bug); {
		case isShown:
			t.Errorf("%s shows %s again", bug.script, bug.id)
		case err != nil:
			t.Errorf("%s reached no verdict, although this machine meets its requirements: %v", bug.script, err)
		}
	})
}

// runScripts calls check for each of bugs whose script can run here.
func runScripts(t *testing.T, bugs []bug, check func(sandbox, *testing.T, bug)) {
	root, err := filepath.Abs("../..")
	testutil.RequireNoError(t, err)
	sandbox := sandbox{environment: []string{
		"CHAINSTORE=" + clustertest.BuildExecutable(t),
		"CHAINSTORE_SOURCE=" + root,
		"PATH=" + filepath.Join(root, ".tools/conda/bin") + ":" + os.Getenv("PATH"),
		"PYTHONPATH=" + filepath.Join(root, "test/knownbugs/lib"),
		"AWS_EC2_METADATA_DISABLED=true",
	}}
	for _, bug := range bugs {
		t.Run(bug.id, func(t *testing.T) {
			if bug.script == "" {
				t.Skip("no reproduction: " + bug.unreproduced)
			}
			if bug.isSlow && !*shouldRunSlow {
				t.Skip("the script takes minutes, gigabytes or a build: pass -slow")
			}
			t.Parallel()
			for requirement := range strings.FieldsSeq("namespaces python " + bug.needs) {
				probe, exists := requirementProbes[requirement]
				if !exists {
					t.Fatalf("requirement %q is not in requirementProbes", requirement)
				}
				if output, err := sandbox.run(t.Context(), probe); err != nil {
					t.Skipf("requirement %q is unavailable (the scripts need root and .ci/install-tools): %v\n%s", requirement, err, output)
				}
			}
			check(sandbox, t, bug)
		})
	}
}
