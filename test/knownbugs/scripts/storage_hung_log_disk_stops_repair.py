"""A server with two log disks neither repairs nor rejoins while the disk with its open segment hangs.

Needs root, for a loop device and fsfreeze. --control freezes the other log disk, which has no open segment.
"""
import glob, os, sys, time, traceback

import harness
from disk_faults import append_blob, becomes_true, enter_mount_namespace, get_server_status, is_healthy, move_to_ext4, release_mounts, run_tool

SERVERS = ["server-0", "server-1", "server-2"]


def run_scenario(is_control):
    enter_mount_namespace()
    name, mount_points = "server-1", []
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11200)), "--chains", "1", "--disks", "2") as cluster:
        try:
            harness.wait_until(lambda: is_healthy(cluster))
            cluster.kill_nodes(name)
            cluster.nodes[name]["command"].remove("--format-empty")
            cluster.nodes[name]["command"] += ["--segment-size", "4MiB"]
            for directory in cluster.nodes[name]["data_directories"]:
                mount_points.append(move_to_ext4(cluster, name, directory))
            cluster.start_nodes(name)
            time.sleep(1)
            harness.wait_until(lambda: is_healthy(cluster))
            for _ in range(150):
                append_blob(cluster, os.urandom(200_000))
            time.sleep(1)
            append_blob(cluster, b"last")
            segments = [path for mount_point in mount_points for path in glob.glob(mount_point + "/data/logs/*/*.log")]
            open_segment = max(segments, key=os.path.basename)
            frozen = next(mount_point for mount_point in mount_points if open_segment.startswith(mount_point) != is_control)
            print("the frozen disk has the catalog:", bool(glob.glob(frozen + "/data/catalog-*")))
            run_tool("fsfreeze", "-f", frozen)
            if is_control:
                # An idle disk is found to hang only by a write, such as the copy of a new projection.
                cluster.run_command("admin", "set-weight", 0, "0.5")
            copy_counts = []

            def has_recovered():
                copy_counts.append(append_blob(cluster, b"x")["copies"])
                status = get_server_status(cluster, name)
                time.sleep(0.5)
                return "failed" in [disk["state"] for disk in status["disks"]] and status["missing_bytes"] == 0 and copy_counts[-1] == 3

            is_recovered = becomes_true(has_recovered, 60)
            status = get_server_status(cluster, name)
            print("expected: the hung disk is failed and repaired onto the other disk, and appends get 3 copies, within 60 s")
            print(f"got: disks={[disk['state'] for disk in status['disks']]} missing_bytes={status['missing_bytes']} "
                  f"repaired_bytes={status['counters']['repaired_bytes']} copies={copy_counts[-1]}")
            return int(not is_recovered)
        finally:
            release_mounts(cluster, mount_points)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
