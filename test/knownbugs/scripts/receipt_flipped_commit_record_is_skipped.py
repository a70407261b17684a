"""A receipt's range reads `unwritten` although every copy of its commit record has only one flipped bit.

All members crash. On each, the first 4 KiB of the last batch are zeros, and one bit of the commit record's log offset is flipped.
The merge finds no header after the damaged batch, so it never corrects that bit. With --control the bit is in the record's timestamp.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import glob
import os
import struct
import sys
import traceback

from harness import Cluster, describe_result, wait_until

SERVERS = ["server-0", "server-1", "server-2"]
BLOCK_BYTES, LENGTH_FIELD_OFFSET, EXIT_UNWRITTEN = 4096, 60, 4
FLIPPED_FIELD_OFFSET = 48 if "--control" in sys.argv else 32


def damage_segment(cluster: Cluster, server: str, marker: bytes) -> None:
    for path in glob.glob(cluster.nodes[server]["data_directories"][0] + "/logs/*/*.log"):
        with open(path, "r+b") as segment:
            content = bytearray(segment.read())
            if marker not in content:
                continue
            start = content.find(marker) // BLOCK_BYTES * BLOCK_BYTES
            record_start = start + struct.unpack_from("<I", content, start + LENGTH_FIELD_OFFSET)[0]
            assert content[start:start + 4] == content[record_start:record_start + 4] == b"CSLB"
            content[start:start + BLOCK_BYTES] = bytes(BLOCK_BYTES)
            content[record_start + FLIPPED_FIELD_OFFSET] ^= 1
            segment.seek(0)
            segment.write(content[:record_start + BLOCK_BYTES])
            return
    raise AssertionError(f"{server} has no segment with the marker")


def run_scenario(cluster: Cluster) -> bool:
    content = os.urandom(16 << 10)
    receipt = cluster.run_json("append", "lab/camera", data=content)
    cluster.run_json("status", "--json")
    cluster.kill_nodes(*SERVERS)
    for server in SERVERS:
        damage_segment(cluster, server, content[:32])
    cluster.start_nodes(*SERVERS)
    wait_until(lambda: cluster.run_command("append", "lab/probe", "--timeout", "2s", data=b"x").returncode == 0)
    result = cluster.run_command("read", receipt["file"], receipt["offset"], len(content), "--timeout", "10s")
    print("expected: data_lost")
    print("got:     ", describe_result(result))
    return result.returncode == EXIT_UNWRITTEN


if __name__ == "__main__":
    try:
        with Cluster(int(os.environ.get("BASE_PORT", 10120)), "--chains", "1") as cluster:
            has_bug = run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(has_bug))
