"""A server without a working archive disk copies archived data to its log disk until that is full, and then cannot rejoin.

Needs root, for a loop device. The server restarts with its only archive disk missing and without its catalog.
--control keeps the catalog.
"""
import glob, json, os, shutil, sys, time, traceback

import harness
from disk_faults import append_blob, enter_mount_namespace, get_server_status, is_healthy, release_mounts, run_tool

SERVERS = ["server-0", "server-1", "server-2"]


def move_to_ext4(cluster, name, directory):
    """Move a data directory of the stopped server to a new ext4 filesystem, and return its mount point."""
    mount_point = directory + "-mount"
    os.mkdir(mount_point)
    run_tool("truncate", "-s", "160M", mount_point + ".img")
    run_tool("mkfs.ext4", "-q", mount_point + ".img")
    run_tool("mount", "-o", "loop", mount_point + ".img", mount_point)
    shutil.move(directory, mount_point + "/data")
    command = cluster.nodes[name]["command"]
    command[command.index(directory)] = mount_point + "/data"
    return mount_point


def run_scenario(is_control):
    enter_mount_namespace()
    name, mount_points = "server-1", []
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11580)), "--chains", "1", "--archive-disks", "1") as cluster:
        try:
            harness.wait_until(lambda: is_healthy(cluster))
            cluster.kill_nodes(*SERVERS)
            for server in SERVERS:
                cluster.nodes[server]["command"].remove("--format-empty")
                cluster.nodes[server]["command"] += ["--segment-size", "4MiB", "--pack-size", "16MiB"]
            mount_points.append(move_to_ext4(cluster, name, cluster.nodes[name]["data_directories"][0]))
            cluster.start_nodes(*SERVERS)
            time.sleep(1)
            harness.wait_until(lambda: is_healthy(cluster))
            for _ in range(250):
                append_blob(cluster, os.urandom(1_000_000))
                time.sleep(0.02)
            time.sleep(2)
            cluster.kill_nodes(name)
            archive = cluster.nodes[name]["archive_directories"][0]
            os.rename(archive, archive + "-unmounted")
            if not is_control:
                shutil.rmtree(glob.glob(mount_points[0] + "/data/catalog-*")[0])
            cluster.start_nodes(name)
            time.sleep(25)
            status = get_server_status(cluster, name)
            result = cluster.run_command("append", "lab", "--timeout", "10s", data=b"x")
            print("expected: the 250 MB of packs do not fit in half of the log disk, so the server stays repairing and appends get 3 copies")
            print(f"got: disks={[disk['state'] for disk in status['disks']]} repaired_bytes={status['counters']['repaired_bytes']} append: {harness.describe_result(result)}")
            return int(result.returncode != 0 or json.loads(result.stdout)["copies"] != 3)
        finally:
            release_mounts(cluster, mount_points)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
