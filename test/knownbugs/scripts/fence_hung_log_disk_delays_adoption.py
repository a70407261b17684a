"""A hung log disk that takes no live writes delays the adoption of an epoch by 10 s, although the server's other disks work.

The head has 4 log disks. Its first one is frozen, and then the tail is paused. Needs root, for a loop mount and fsfreeze.
--two also freezes the last disk, and kills the tail instead. --control freezes nothing.
"""
import os, signal, sys, time, traceback

import harness
from disk_faults import enter_mount_namespace, is_healthy, move_to_ext4, release_mounts, run_tool

SERVERS = ["server-0", "server-1", "server-2"]
P5_LIMIT_SECONDS = 15


def append_record(cluster):
    result = cluster.run_command("append", "lab", "--timeout", "60s", data=b"record")
    assert result.returncode == 0, harness.describe_result(result)


def run_scenario():
    enter_mount_namespace()
    has_two_hung_disks, mount_points = "--two" in sys.argv, []
    with harness.Cluster(int(os.environ.get("BASE_PORT", 21200)), "--chains", "1", "--disks", "4") as cluster:
        try:
            cluster.kill_nodes(*SERVERS)
            directories = cluster.nodes["server-0"]["data_directories"]
            # New segments and test writes select a disk by its free space, so these small ones get few.
            for directory in directories[::3] if has_two_hung_disks else directories[:1]:
                mount_points.append(move_to_ext4(cluster, "server-0", directory))
            cluster.start_nodes(*SERVERS)
            time.sleep(3)
            harness.wait_until(lambda: is_healthy(cluster))
            assert cluster.run_json("status", "--json")["chains"][0]["members"][0]["name"] == "server-0"
            append_record(cluster)
            time.sleep(20)  # The background writes that follow a start would reveal the hang.
            for mount_point in [] if "--control" in sys.argv else mount_points:
                run_tool("fsfreeze", "-f", mount_point)
            time.sleep(1)
            append_record(cluster)
            cluster.signal_node("server-2", signal.SIGKILL if has_two_hung_disks else signal.SIGSTOP)
            start = time.monotonic()
            append_record(cluster)
            delay = time.monotonic() - start
            print(f"expected an append within {P5_LIMIT_SECONDS} s of the last fault, got one after {delay:.1f} s")
            print(*open(cluster.directory + "/logs/server-0.log").readlines()[-5:], sep="", end="")
            return int(delay > P5_LIMIT_SECONDS)
        finally:
            release_mounts(cluster, mount_points)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
