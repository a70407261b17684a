"""Helpers for scripts that damage packs."""
import glob, os, time

import harness
from disk_faults import is_healthy

SERVERS = ["server-0", "server-1", "server-2"]
BLOCK_BYTES = 4096
EXIT_DATA_LOST = 14


def list_packs(cluster, name):
    return sorted(glob.glob(cluster.nodes[name]["archive_directories"][0] + "/logs/*/*.pack"))


def damage_blocks(path, offset, block_count=1):
    with open(path, "r+b") as file:
        file.seek(offset // BLOCK_BYTES * BLOCK_BYTES)
        file.write(os.urandom(block_count * BLOCK_BYTES))


def create_pack(cluster, archiving_servers=SERVERS):
    """Return the receipt of lab/c-intact, whose run follows that of lab/b-lost in the first pack."""
    cluster.kill_nodes(*SERVERS)
    for name in SERVERS:
        cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
    cluster.start_nodes(*SERVERS)
    time.sleep(1)
    harness.wait_until(lambda: is_healthy(cluster))
    for prefix in "lab/a", "lab/b-lost", "lab/c-intact":
        receipt = cluster.run_json("append", prefix, data=os.urandom(20_000))
    for _ in range(30):
        cluster.run_json("append", "lab/instrument", data=os.urandom(200_000))
    harness.wait_until(lambda: all(list_packs(cluster, name) for name in archiving_servers))
    time.sleep(3)
    return receipt


def waive_loss(cluster):
    harness.wait_until(lambda: cluster.run_command("verify").returncode == EXIT_DATA_LOST)
    harness.wait_until(lambda: cluster.run_command("admin", "declare-lost", "range", 0, "--waive-proof").returncode == 0)
    harness.wait_until(lambda: is_healthy(cluster))
