#!/usr/bin/env python3
"""A server destroys the restored batches of a segment that is longer than its catalog row, if it cannot read them for a moment.

The segment of server-0 was truncated, and its catalog was rebuilt. Repair copied the removed batches to a second segment, whose
copies were all deleted. The operator restores the first segment from a backup.
Reads of that file fail with EIO for the first 8 s (strace, which needs root).
--control omits the rebuild of the catalog, so the row does not claim the whole file.
"""
import glob, os, shutil, sys, time

import harness
from disk_faults import becomes_true, is_healthy
from scenarios import run_script

SERVERS = ["server-0", "server-1", "server-2"]


def list_segments(cluster, name, content):
    paths = glob.glob(cluster.nodes[name]["data_directories"][0] + "/logs/*/*.log")
    return [path for path in paths if content in open(path, "rb").read()]


def truncate_before(cluster, name, content):
    path, = list_segments(cluster, name, content)
    os.truncate(path, open(path, "rb").read().find(content) // 4096 * 4096)


def delete_catalog(cluster, name):
    paths = glob.glob(cluster.nodes[name]["data_directories"][0] + "/catalog*")
    assert paths
    for path in paths:
        shutil.rmtree(path)


def run_servers(cluster, seconds=6):
    cluster.start_nodes(*SERVERS)
    time.sleep(seconds)
    cluster.kill_nodes(*SERVERS)


def count_readable(cluster, receipts, blobs):
    return sum(cluster.run_command("read", receipt["file"], receipt["offset"], len(blob), "--timeout", "2s").stdout == blob for receipt, blob in zip(receipts, blobs))


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 26000)), "--chains", "1") as cluster:
        cluster.kill_nodes(*SERVERS)
        for name in SERVERS:
            cluster.nodes[name]["command"] += ["--segment-size", "1MiB"]
        cluster.start_nodes(*SERVERS)
        time.sleep(2)
        harness.wait_until(lambda: is_healthy(cluster))
        blobs, receipts = [], []
        # Segments end at other offsets on each server, so append until the last 6 blobs share one on every server.
        while len(blobs) < 6 or any(list_segments(cluster, name, blobs[0]) != list_segments(cluster, name, blobs[-1]) for name in SERVERS):
            blobs = blobs[-5:] + [os.urandom(30_000)]
            receipts = receipts[-5:] + [cluster.run_json("append", "lab/sequencer", "--json", data=blobs[-1])]
        assert count_readable(cluster, receipts, blobs) == len(blobs)
        time.sleep(2)
        cluster.kill_nodes(*SERVERS)
        path, = list_segments(cluster, "server-0", blobs[-1])
        backup = open(path, "rb").read()
        truncate_before(cluster, "server-0", blobs[2])
        run_servers(cluster, 8)
        if "--control" not in sys.argv:
            delete_catalog(cluster, "server-0")
        run_servers(cluster)
        for name in SERVERS:
            segment_path, = list_segments(cluster, name, blobs[-1])
            os.remove(segment_path)
        with open(path, "wb") as file:
            file.write(backup)
        command = cluster.nodes["server-0"]["command"]
        cluster.nodes["server-0"]["command"] = ["strace", "-D", "-f", "-qq", "-o", "/dev/null", "-P", path, "-e", "trace=pread64", "-e", "inject=pread64:error=EIO", *command]
        run_servers(cluster, 8)
        cluster.nodes["server-0"]["command"] = command
        time.sleep(1)
        cluster.start_nodes(*SERVERS)
        time.sleep(8)
        result = cluster.run_command("verify")
        time.sleep(3)
        readable_count = count_readable(cluster, receipts, blobs)
        size = os.path.getsize(path) if os.path.exists(path) else None
        print(f"expected: {len(blobs)} readable blobs after the restore of {len(backup)} bytes")
        print(f"got:      {readable_count} readable, restored_file_bytes={size}, verify: exit={result.returncode} {result.stderr[:200]}")
        return readable_count < len(blobs)


run_script(run_scenario)
