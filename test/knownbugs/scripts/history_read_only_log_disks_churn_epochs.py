"""If every server has a read-only log disk and an archive disk, an append ends one epoch after another.

It needs root, for loop mounts in a private mount namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and with a traceback if the setup failed.
"""
import os
import sys

import disk_faults
import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 24100))
SERVERS = ["server-0", "server-1", "server-2"]
EPOCH_LIMIT = 8


def run_scenario(cluster: harness.Cluster, mount_points: list[str]) -> bool:
    cluster.kill_nodes(*SERVERS)
    for name in SERVERS:
        mount_points.append(disk_faults.move_to_ext4(cluster, name, f"{cluster.directory}/{name}/disk-0"))
    cluster.start_nodes(*SERVERS)
    harness.wait_until(lambda: disk_faults.is_healthy(cluster))
    cluster.kill_nodes(*SERVERS)
    for mount_point in mount_points:
        disk_faults.run_tool("mount", "-o", "remount,ro", mount_point)
    cluster.start_nodes(*SERVERS)
    cluster.run_command("append", "lab", "--timeout", "25s", data=b"data")
    epoch = cluster.run_json("status", "--json")["chains"][0]["epoch"]
    print(f"expected: the latest epoch is at most {EPOCH_LIMIT}")
    print(f"got:      epoch={epoch}")
    return epoch > EPOCH_LIMIT


def main() -> int:
    disk_faults.enter_mount_namespace()
    mount_points: list[str] = []
    with harness.Cluster(BASE_PORT, "--chains", "1", "--archive-disks", "1") as cluster:
        try:
            return int(run_scenario(cluster, mount_points))
        finally:
            disk_faults.release_mounts(cluster, mount_points)


if __name__ == "__main__":
    sys.exit(main())
