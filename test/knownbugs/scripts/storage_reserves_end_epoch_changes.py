"""Another program keeps the disks of a chain full. Once projections have used up the reserves, the servers join no further epoch.

Needs root, for tmpfs. A small --reserve shortens the run. --control leaves the disks alone.
"""
import os, shutil, sys, time, traceback

import harness
from disk_faults import becomes_true, enter_mount_namespace, is_healthy, release_mounts, run_tool

SERVERS = ["server-0", "server-1", "server-2"]
RESTART_COUNT = 25


def fill_disk(mount_point):
    with open(mount_point + "/filler", "ab", buffering=0) as file:
        try:
            while True:
                file.write(bytes(4096))
        except OSError:
            pass


def find_served_epoch(cluster):
    """Return the epoch that all servers serve, or 0."""
    try:
        status = cluster.run_json("status", "--json")
    except Exception:
        return 0
    serving_count = sum(server["is_serving"] for server in status["servers"])
    return status["chains"][0]["epoch"] if serving_count == len(SERVERS) else 0


def run_scenario(is_control):
    enter_mount_namespace()
    mount_points = []
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11660)), "--chains", "1") as cluster:
        try:
            cluster.kill_nodes(*SERVERS)
            for name in SERVERS:
                command, directory = cluster.nodes[name]["command"], cluster.nodes[name]["data_directories"][0]
                mount_point = directory + "-mount"
                os.mkdir(mount_point)
                run_tool("mount", "-t", "tmpfs", "-o", "size=16M", "tmpfs", mount_point)
                mount_points.append(mount_point)
                shutil.copytree(directory, mount_point + "/data", ignore=shutil.ignore_patterns("ballast", "reserve-*", "spare"))
                command[command.index(directory)] = mount_point + "/data"
                command.remove("--format-empty")
                command[command.index("--reserve") + 1] = "256KiB"
            cluster.start_nodes(*SERVERS)
            time.sleep(1)
            harness.wait_until(lambda: is_healthy(cluster))
            print(f"expected: after each of {RESTART_COUNT} restarts, all servers serve a new epoch")
            for restart_number in range(1, RESTART_COUNT + 1):
                epoch = find_served_epoch(cluster)
                cluster.kill_nodes(*SERVERS)
                for mount_point in [] if is_control else mount_points:
                    fill_disk(mount_point)
                cluster.start_nodes(*SERVERS)
                if not becomes_true(lambda: find_served_epoch(cluster) > epoch, 30):
                    print(f"got: no epoch after {epoch} within 30 s of restart {restart_number}")
                    return 1
            print("got: the same")
            return 0
        finally:
            release_mounts(cluster, mount_points)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
