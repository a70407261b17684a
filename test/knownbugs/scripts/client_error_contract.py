"""Five errors that do not have the documented form or meaning.

It needs `go`. $CHAINSTORE_SOURCE is the checkout whose client package is used.
--control runs the neighbouring case of each check.
"""
import os, shutil, signal, subprocess, sys, time, traceback
import harness

PROGRAM = '''package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/rivenmoor/chainstore/client"
)

// main prints one line for each check: its result, its expectation and the error.
func main() {
	isControl := os.Args[1] == "control"
	endpoints := strings.Split(os.Getenv("CHAINSTORE_ENDPOINTS"), ",")
	store, err := client.New(client.Config{Endpoints: endpoints})
	if err != nil {
		panic(err)
	}
	var group sync.WaitGroup
	for range 200 {
		group.Go(func() {
			for range 100 {
				if _, err := store.Append(context.Background(), "lab/many", []byte("frame")); err != nil {
					panic(err)
				}
			}
		})
	}
	group.Wait()

	closing, _ := client.New(client.Config{Endpoints: endpoints})
	callCount := 20_000
	if isControl {
		callCount = 2
	}
	var receiptCount, otherCount atomic.Int64
	var otherFailure atomic.Value
	for range callCount {
		group.Go(func() {
			_, err := closing.Append(context.Background(), "lab/closing", make([]byte, 4096))
			if err == nil && receiptCount.Add(1) == int64(callCount/2) {
				closing.Close()
			} else if err != nil && !errors.Is(err, client.ErrUnavailable) {
				otherCount.Add(1)
				otherFailure.Store(err.Error())
			}
		})
	}
	group.Wait()
	fmt.Printf("%t|G7: after Close, calls in progress fail with ErrUnavailable|%d other failures: %v\\n", otherCount.Load() == 0, otherCount.Load(), otherFailure.Load())

	canceled, cancel := context.WithCancel(context.Background())
	cancel()
	if isControl {
		_, err = store.Append(canceled, "lab/camera", []byte("frame"))
		fmt.Printf("%t|a canceled Append matches context.Canceled|%v\\n", errors.Is(err, context.Canceled), err)
		return
	}
	_, err = store.Direct(endpoints[0], 1).Append(canceled, "lab/camera", []byte("frame"))
	fmt.Printf("%t|G4: a canceled Append of a Direct view matches context.Canceled|%v\\n", errors.Is(err, context.Canceled), err)
	_, err = store.Status(canceled)
	fmt.Printf("%t|G4: a canceled Status matches context.Canceled|%v\\n", errors.Is(err, context.Canceled), err)

	os.Setenv("TMPDIR", "missing-directory")
	for _, err = range store.Cat(context.Background(), "lab/many", client.LowMemory()) {
	}
	_, hasCode := errors.AsType[*client.Error](err)
	fmt.Printf("%t|G2: the failure of Cat without a usable TMPDIR wraps an *Error|%v\\n", hasCode, err)
}
'''


def build_program(directory):
    source = os.path.abspath(os.environ["CHAINSTORE_SOURCE"])
    os.mkdir(directory)
    open(directory + "/main.go", "w").write(PROGRAM)
    open(directory + "/go.mod", "w").write(
        f"module instrument\ngo 1.26.0\nrequire github.com/rivenmoor/chainstore v0.0.0\nreplace github.com/rivenmoor/chainstore => {source}\n")
    shutil.copy(source + "/go.sum", directory)
    subprocess.run(["go", "build", "-mod=mod", "-o", "instrument", "."], cwd=directory, check=True)
    return directory + "/instrument"


def report_check(is_passed, expected, actual):
    print(f"{'passed' if is_passed else 'FAILED'}\n  expected: {expected}\n  got:      {actual}")
    return is_passed


def check_unprintable_receipt(cluster, is_control):
    with open("/dev/null" if is_control else "/dev/full", "w") as output:
        result = subprocess.run([cluster.binary, "append", "lab/receipt"], input=b"frame", stdout=output, stderr=subprocess.PIPE, env=cluster.environment)
    stored = cluster.run_command("cat", "lab/receipt").stdout
    return report_check(not stored or result.returncode in (0, 10, 11, 130), "C40: a blob is visible only after exit code 0, 10, 11 or 130",
                        f"exit={result.returncode} stderr={result.stderr!r}, and cat returns {stored!r}")


def check_suspended_follower(cluster, is_control):
    follower = subprocess.Popen([cluster.binary, "cat", "lab/follow", "--follow", "--timeout", "2s"], stdout=subprocess.PIPE, stderr=subprocess.PIPE, env=cluster.environment)
    cluster.restarted.append(follower)
    time.sleep(2)
    follower.send_signal(signal.SIGCONT if is_control else signal.SIGSTOP)
    time.sleep(4)
    follower.send_signal(signal.SIGCONT)
    cluster.run_json("append", "lab/follow", data=b"frame")
    time.sleep(2)
    follower.terminate()
    output, errors = follower.communicate()
    return report_check(follower.returncode == 0 and output == b"frame", "L1: `cat --follow` of a healthy cluster goes on after SIGSTOP and SIGCONT",
                        f"exit={follower.returncode} stdout={output!r} stderr={errors!r}")


def run_test(is_control):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--chains", "1") as cluster:
        program = build_program(cluster.root + "/instrument")
        lines = subprocess.check_output([program, "control" if is_control else "test"], env=cluster.environment, cwd=cluster.root, text=True).splitlines()
        results = [report_check(outcome == "true", expected, actual) for outcome, expected, actual in (line.split("|", 2) for line in lines)]
        results += [check_unprintable_receipt(cluster, is_control), check_suspended_follower(cluster, is_control)]
        return 0 if all(results) else 1


if __name__ == "__main__":
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
