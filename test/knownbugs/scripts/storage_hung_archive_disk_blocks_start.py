"""One hung archive disk keeps a server from starting, without a log line.

Needs root, for a loop device and fsfreeze. --control starts the server with that disk unmounted instead.
"""
import os, sys, traceback

import harness
from disk_faults import append_blob, becomes_true, enter_mount_namespace, get_server_status, is_healthy, move_to_ext4, release_mounts, run_tool

SERVERS = ["server-0", "server-1", "server-2"]


def run_scenario(is_control):
    enter_mount_namespace()
    name, mount_points = "server-1", []
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11400)), "--chains", "1", "--archive-disks", "3") as cluster:
        try:
            harness.wait_until(lambda: is_healthy(cluster))
            append_blob(cluster, b"first")
            cluster.kill_nodes(name)
            cluster.nodes[name]["command"].remove("--format-empty")
            mount_points.append(move_to_ext4(cluster, name, cluster.nodes[name]["archive_directories"][2]))
            if is_control:
                run_tool("umount", mount_points[0])
            else:
                run_tool("fsfreeze", "-f", mount_points[0])
            log_path = f"{cluster.directory}/logs/{name}.log"
            log_bytes = os.path.getsize(log_path)
            cluster.start_nodes(name)
            has_joined = becomes_true(lambda: append_blob(cluster, b"x")["copies"] == 3, 60)
            status = get_server_status(cluster, name)
            print("expected: the server starts with that disk failed or missing, and appends get 3 copies within 60 s")
            print(f"got: has_joined={has_joined} disks={status and [disk['state'] for disk in status['disks']]} "
                  f"new_log_bytes={os.path.getsize(log_path) - log_bytes}")
            return int(not has_joined)
        finally:
            release_mounts(cluster, mount_points)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
