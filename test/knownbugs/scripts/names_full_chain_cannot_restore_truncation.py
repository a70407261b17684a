"""A full server does not repair a truncated segment, although its peers have the missing batches.

--control doubles the size of its disk before the restart.
"""
import glob, os, sys, time

import harness
from disk_faults import enter_mount_namespace, is_healthy, release_mounts, run_tool
from scenarios import run_script

SERVERS = ["server-0", "server-1", "server-2"]
CONTENT = os.urandom(30_000)
EXIT_NO_SPACE = 13


def truncate_copy(directory):
    """Truncate the segment below directory that has CONTENT, one byte before the end of CONTENT."""
    offsets = {path: open(path, "rb").read().find(CONTENT) for path in glob.glob(directory + "/disk-0/logs/*/*.log")}
    path, = (path for path in offsets if offsets[path] >= 0)
    os.truncate(path, offsets[path] + len(CONTENT) - 1)


def is_restore_refused(cluster, mount_points):
    cluster.run_json("append", "lab/sequencer", "--json", data=CONTENT)
    # An epoch change closes the segment, so the truncation removes no other blob.
    for command in "drain", "undrain":
        assert cluster.run_command("admin", command, "server-2").returncode == 0
    harness.wait_until(lambda: is_healthy(cluster))
    harness.wait_until(lambda: cluster.run_command("append", "lab/filler", data=bytes(2 << 20)).returncode == EXIT_NO_SPACE)
    time.sleep(3)
    cluster.kill_nodes(*SERVERS)
    truncate_copy(mount_points[0])
    if "--control" in sys.argv:
        run_tool("mount", "-o", "remount,size=400m", mount_points[0])
    cluster.start_nodes(*SERVERS)
    time.sleep(20)
    result = cluster.run_command("verify")
    print("expected: verify exits with 0")
    print("got:", harness.describe_result(result))
    return result.returncode != 0


def run_scenario():
    cluster = harness.Cluster(16050, "--chains", "1")
    mount_points = [f"{cluster.directory}/{server}" for server in SERVERS]
    try:
        for path in mount_points:
            os.makedirs(path)
            run_tool("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", path)
        cluster.start_cluster()
        # The blob's segment must exceed the space that remains on a full disk.
        for _ in range(40):
            cluster.run_json("append", "lab/filler", "--json", data=bytes(2 << 20))
        return is_restore_refused(cluster, mount_points)
    finally:
        release_mounts(cluster, mount_points)
        cluster.__exit__()


enter_mount_namespace()
run_script(run_scenario)
