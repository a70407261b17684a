"""On a full chain, the intact batches of a truncated segment count as missing, even after a repeat has restored its last blob.

--control doubles the disks' size before the repeat.
"""
import glob, json, os, sys, time

import harness
from disk_faults import enter_mount_namespace, is_healthy, release_mounts, run_tool
from scenarios import run_script

SERVERS = ["server-0", "server-1", "server-2"]
CONTENT = os.urandom(30_000)
EXIT_NO_SPACE, EXIT_DATA_LOST = 13, 14


def append_keyed_blob(cluster):
    return cluster.run_command("append", "lab/sequencer", "--idempotency-key", "frame-1", "--json", "--timeout", "8s", data=CONTENT)


def truncate_copy(directory):
    """Truncate the segment below directory that has CONTENT, one byte before the end of CONTENT."""
    offsets = {path: open(path, "rb").read().find(CONTENT) for path in glob.glob(directory + "/disk-0/logs/*/*.log")}
    path, = (path for path in offsets if offsets[path] >= 0)
    os.truncate(path, offsets[path] + len(CONTENT) - 1)


def is_restore_refused(cluster, mount_points):
    receipt = json.loads(append_keyed_blob(cluster).stdout)
    read_arguments = "read", receipt["file"], receipt["offset"], receipt["length"]
    # An epoch change closes the segment, so the truncation removes no other blob.
    for command in "drain", "undrain":
        assert cluster.run_command("admin", command, "server-2").returncode == 0
    harness.wait_until(lambda: is_healthy(cluster))
    harness.wait_until(lambda: cluster.run_command("append", "lab/filler", data=bytes(2 << 20)).returncode == EXIT_NO_SPACE)
    time.sleep(3)
    cluster.kill_nodes(*SERVERS)
    for path in mount_points:
        truncate_copy(path)
        if "--control" in sys.argv:
            run_tool("mount", "-o", "remount,size=400m", path)
    cluster.start_nodes(*SERVERS)
    time.sleep(6)
    harness.wait_until(lambda: cluster.run_command(*read_arguments).returncode == EXIT_DATA_LOST)
    repeat = append_keyed_blob(cluster)
    is_readable = cluster.run_command(*read_arguments).stdout == CONTENT
    assert repeat.returncode == 0 and is_readable, harness.describe_result(repeat)
    time.sleep(15)
    members = json.loads(cluster.run_command("status", "--json").stdout)["chains"][0]["members"]
    missing_bytes = max(member["missing_bytes"] for member in members)
    print("expected: only the truncated empty batch of 4096 bytes is missing")
    print(f"got: missing_bytes={missing_bytes}")
    return missing_bytes > len(CONTENT)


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
