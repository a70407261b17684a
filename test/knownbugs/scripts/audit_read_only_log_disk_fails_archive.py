"""A server that restarts with a read-only log disk also reports its healthy archive disk as failed.

With --control the log disk stays writable.
It needs root, for a loop mount in a private mount namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os
import sys
import time
import traceback

import disk_faults
import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 21600))
SERVERS = ["server-0", "server-1", "server-2"]
OBSERVATION_SECONDS = 60


def run_scenario(cluster: harness.Cluster, mount_points: list[str]) -> bool:
    cluster.kill_nodes(*SERVERS)
    mount_points.append(disk_faults.move_to_ext4(cluster, "server-0", f"{cluster.directory}/server-0/disk-0"))
    for name in SERVERS:
        cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
    cluster.start_nodes(*SERVERS)
    harness.wait_until(lambda: disk_faults.is_healthy(cluster))
    for _ in range(39):
        disk_faults.append_blob(cluster, os.urandom(200_000))
        time.sleep(0.1)
    cluster.kill_nodes(*SERVERS)
    if "--control" not in sys.argv:
        disk_faults.run_tool("mount", "-o", "remount,ro", mount_points[0])
    cluster.start_nodes(*SERVERS)
    for _ in range(OBSERVATION_SECONDS):
        time.sleep(1)
        assert cluster.run_command("append", "lab/camera", data=bytes(4096)).returncode == 0
    status = cluster.run_command("status").stdout.decode()
    print(status)
    is_failed = "server-0/archive-0 is failed" in status
    print("expected: the archive disk, which has no fault, is not failed")
    print(f"got:      is_failed={is_failed}")
    return is_failed


def main() -> int:
    disk_faults.enter_mount_namespace()
    try:
        with harness.Cluster(BASE_PORT, "--chains", "1", "--archive-disks", "1") as cluster:
            mount_points: list[str] = []
            try:
                return int(run_scenario(cluster, mount_points))
            finally:
                disk_faults.release_mounts(cluster, mount_points)
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
