"""A segment that ends with a batch that was never committed is never repaired off a failed disk, and verify reports data lost.

The head is killed while it has a batch that no other member has. Later one of its two log disks disappears.
--control kills the same servers without an append in flight.
"""
import glob, os, signal, sys, time, traceback

import harness
from disk_faults import append_blob, becomes_true, get_server_status, is_healthy

SERVERS = ["server-0", "server-1", "server-2"]


def run_attempt(is_control):
    """Return None if the catalog is on the disk of the segment, where its rebuild hides the bug."""
    name = "server-0"
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11300)), "--chains", "1", "--disks", "2") as cluster:
        harness.wait_until(lambda: is_healthy(cluster))
        cluster.nodes[name]["command"].remove("--format-empty")
        for _ in range(20):
            append_blob(cluster, os.urandom(1_000_000))
        segments = glob.glob(f"{cluster.directory}/{name}/disk-*/logs/*/*.log")
        directory = segments[0].split("/logs/")[0]
        if glob.glob(directory + "/catalog-*") or not all(path.startswith(directory) for path in segments):
            return None
        cluster.signal_node("server-1", signal.SIGSTOP)
        if not is_control:
            cluster.run_command("append", "lab", "--timeout", "1s", data=b"never acknowledged")
        cluster.kill_nodes(name, "server-1")
        cluster.start_nodes("server-1")
        time.sleep(4)
        cluster.start_nodes(name)
        time.sleep(1)
        harness.wait_until(lambda: is_healthy(cluster))
        assert cluster.run_command("verify").returncode == 0

        os.rename(directory, directory + "-unmounted")
        harness.wait_until(lambda: "failed" in [disk["state"] for disk in get_server_status(cluster, name)["disks"]])
        time.sleep(1)
        is_repaired = becomes_true(lambda: get_server_status(cluster, name)["missing_bytes"] == 0, 20)
        status = get_server_status(cluster, name)
        result = cluster.run_command("verify")
        print("expected: missing_bytes=0 after about 20 MB of repair, and verify does not report data lost")
        print(f"got: missing_bytes={status['missing_bytes']} repaired_bytes={status['counters']['repaired_bytes']} verify exit={result.returncode}")
        print(result.stdout.decode() + result.stderr.decode())
        return int(not is_repaired or result.returncode == 14)


def run_scenario(is_control):
    for _ in range(20):
        if (exit_code := run_attempt(is_control)) is not None:
            return exit_code
    raise RuntimeError("the catalog was on the disk of the segment in 20 attempts")


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
