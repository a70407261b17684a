"""A long-lived Client fails with ErrNoSpace although the cluster has a healthy, empty chain.

It needs root, for a private mount namespace with three small filesystems, and `go`.
$CHAINSTORE_SOURCE is the checkout whose client package is used.
Case 1: chain 0 is full, and `admin add-chain` has returned. Case 2: chain 0 is full, and chain 1 went
from weight 0 to weight 1. --control creates the Client after the change.
"""
import os, shutil, subprocess, sys, time, traceback
import harness

PROGRAM = '''package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/rivenmoor/chainstore/client"
)

// main appends one blob for each line of stdin, and prints the result.
func main() {
	store, err := client.New(client.Config{Endpoints: strings.Split(os.Getenv("CHAINSTORE_ENDPOINTS"), ",")})
	if err != nil {
		panic(err)
	}
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		if receipt, err := store.Append(context.Background(), "lab/camera", make([]byte, 4096)); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println("receipt", receipt.File)
		}
	}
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


class Instrument:
    def __init__(self, cluster, program):
        self.process = subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1, env=cluster.environment)
        cluster.restarted.append(self.process)

    def append_blob(self):
        self.process.stdin.write("\n")
        return self.process.stdout.readline().strip()


def move_to_small_filesystems(cluster, names, mount_points):
    cluster.kill_nodes(*names)
    for name in names:
        directory = cluster.nodes[name]["data_directories"][0]
        os.rename(directory, directory + ".old")
        os.mkdir(directory)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", directory], check=True)
        mount_points.append(directory)
        subprocess.run(["cp", "-a", directory + ".old/.", directory], check=True)
    cluster.start_nodes(*names)
    harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout)


def fill_cluster(cluster):
    """Append until the cluster has refused several blobs in a row."""
    refusal_count = 0
    for _ in range(400):
        refusal_count = refusal_count + 1 if cluster.run_command("append", "filler", data=bytes(1 << 20)).returncode == 13 else 0
        time.sleep(0.5 if refusal_count else 0)
        if refusal_count == 4:
            return
    raise RuntimeError("the cluster is not full after 400 MiB")


def check_appends(cluster, instrument, description):
    time.sleep(5)
    cluster.run_json("append", "lab/camera", data=b"a new client succeeds")
    start_time, failures = time.time(), []
    while not (result := instrument.append_blob()).startswith("receipt") and time.time() < start_time + 90:
        failures.append(result)
        time.sleep(0.5)
    print(f"{description}, 5 s later\n  expected: a receipt, as for a new client")
    print(f"  got:      {len(failures)} failed appends during {time.time() - start_time:.1f} s {failures[:1]}, then {result}")
    return not failures


def run_test(is_control):
    mount_points = []
    with harness.Cluster(int(os.environ.get("BASE_PORT", 13000)), "--chains", "1", "--spares", "3") as cluster:
        try:
            program = build_program(cluster.root + "/instrument")
            servers = [name for name, node in cluster.nodes.items() if node["kind"] != "registry"]
            move_to_small_filesystems(cluster, servers[:3], mount_points)
            instrument = Instrument(cluster, program)
            assert instrument.append_blob().startswith("receipt")
            fill_cluster(cluster)
            cluster.run_json("admin", "add-chain", *servers[3:], "--json")
            results = [check_appends(cluster, Instrument(cluster, program) if is_control else instrument, "after add-chain")]

            cluster.run_json("admin", "set-weight", 1, 0, "--json")
            time.sleep(2)
            instrument = Instrument(cluster, program)
            instrument.append_blob()
            cluster.run_json("admin", "set-weight", 1, 1, "--json")
            results.append(check_appends(cluster, Instrument(cluster, program) if is_control else instrument, "after set-weight 1 1"))
            return 0 if all(results) else 1
        finally:
            cluster.stop_cluster()
            for directory in mount_points:
                subprocess.run(["umount", "--lazy", directory])


if __name__ == "__main__":
    if "--in-namespace" not in sys.argv:
        if subprocess.run(["unshare", "-m", "true"]).returncode != 0:
            sys.exit(2)
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--in-namespace"])
    try:
        sys.exit(run_test("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
