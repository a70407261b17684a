"""One archive disk that hangs before a server's first pack stops archiving to its other disks, until appends fail.

Needs root, for loop devices and fsfreeze. --control freezes the same disk after the first packs.
"""
import os, shutil, sys, time, traceback

import harness
from disk_faults import append_blob, enter_mount_namespace, get_server_status, is_healthy, release_mounts, run_tool

SERVERS = ["server-0", "server-1", "server-2"]


def move_to_ext4(cluster, name, directory, size):
    """Move a data directory of the stopped server to a new ext4 filesystem, and return its mount point."""
    mount_point = directory + "-mount"
    os.mkdir(mount_point)
    run_tool("truncate", "-s", size, mount_point + ".img")
    run_tool("mkfs.ext4", "-q", mount_point + ".img")
    run_tool("mount", "-o", "loop", mount_point + ".img", mount_point)
    shutil.move(directory, mount_point + "/data")
    command = cluster.nodes[name]["command"]
    command[command.index(directory)] = mount_point + "/data"
    return mount_point


def run_scenario(is_control):
    enter_mount_namespace()
    name, mount_points = "server-1", []
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11800)), "--chains", "1", "--archive-disks", "3") as cluster:
        try:
            harness.wait_until(lambda: is_healthy(cluster))
            cluster.kill_nodes(*SERVERS)
            for server in SERVERS:
                cluster.nodes[server]["command"].remove("--format-empty")
                cluster.nodes[server]["command"] += ["--segment-size", "4MiB", "--pack-size", "16MiB"]
            mount_points.append(move_to_ext4(cluster, name, cluster.nodes[name]["data_directories"][0], "160M"))
            mount_points.append(move_to_ext4(cluster, name, cluster.nodes[name]["archive_directories"][0], "400M"))
            cluster.start_nodes(*SERVERS)
            time.sleep(1)
            harness.wait_until(lambda: is_healthy(cluster))
            if is_control:
                for _ in range(50):
                    append_blob(cluster, os.urandom(1_000_000))
                time.sleep(2)
            run_tool("fsfreeze", "-f", mount_points[1])
            failure = None
            for count in range(200):
                result = cluster.run_command("append", "lab", "--timeout", "20s", data=os.urandom(1_000_000))
                if result.returncode != 0:
                    failure = f"append {count} failed: {result.stderr.decode().strip()}"
                    break
                time.sleep(0.1)
            status = get_server_status(cluster, name)
            print("expected: the two working archive disks take the packs, and 200 appends of 1 MB succeed")
            print(f"got: {failure or 'no failure'}; disks={[disk['state'] for disk in status['disks']]} "
                  f"archived_bytes={status['counters']['archived_bytes']} unarchived_bytes={status['unarchived_bytes']}")
            return int(failure is not None or status["counters"]["archived_bytes"] == 0)
        finally:
            release_mounts(cluster, mount_points)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
