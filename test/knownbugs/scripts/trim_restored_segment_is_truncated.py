#!/usr/bin/env python3
"""A server cuts the restored batches off a segment that is longer than its catalog row.

The segment of server-0 was truncated, and its catalog was rebuilt. The operator later restores the segment from a backup.
Default: repair had copied the removed batches to a second segment, and every copy of those was deleted afterwards.
--distant: the peers had only some of the removed batches, so the gap does not follow the row, and 8 extents do.
--adjacent: the peers had none of them, so the gap follows the row. This mode passes.
--online: as --adjacent, but the file is restored while the server runs, and `verify` precedes the restart.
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
    is_distant, is_online = "--distant" in sys.argv, "--online" in sys.argv
    is_adjacent = "--adjacent" in sys.argv or is_online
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
        for _ in range(12 if is_distant or is_adjacent else 0):
            cluster.run_json("append", "lab/filler", "--json", data=os.urandom(1 << 20))
        time.sleep(2)
        cluster.kill_nodes(*SERVERS)
        path, = list_segments(cluster, "server-0", blobs[-1])
        backup = open(path, "rb").read()
        if is_distant or is_adjacent:
            for name in SERVERS:
                segment_path, = list_segments(cluster, name, blobs[-1])
                for index_path in set(glob.glob(segment_path.removesuffix(".log") + "*")) - {segment_path}:
                    os.remove(index_path)
                delete_catalog(cluster, name)
                if name != "server-0":
                    truncate_before(cluster, name, blobs[4 if is_distant else 2])
        truncate_before(cluster, "server-0", blobs[2])
        run_servers(cluster, 8)
        if "--control" not in sys.argv:
            delete_catalog(cluster, "server-0")
        run_servers(cluster)
        if not is_distant and not is_adjacent:
            for name in SERVERS:
                segment_path, = list_segments(cluster, name, blobs[-1])
                os.remove(segment_path)
        if is_online:
            cluster.start_nodes(*SERVERS)
            time.sleep(6)
        with open(path, "wb") as file:
            file.write(backup)
        if is_online:
            cluster.run_command("verify")
            cluster.kill_nodes(*SERVERS)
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
