#!/usr/bin/env python3
"""Without its table of checksums, an open reused segment keeps its old content as a torn write, which a seal fetches.

The script observes that recovery reports those bytes as invalid log bytes. --control leaves the tables intact.
"""
import contextlib, glob, os, sys, time, traceback

import harness

SERVERS = ["server-0", "server-1", "server-2"]
BLOCK_BYTES = 4096


def is_healthy(cluster: harness.Cluster) -> bool:
    return b"1 healthy" in cluster.run_command("status").stdout


def configure_small_packs(cluster: harness.Cluster) -> None:
    harness.wait_until(lambda: is_healthy(cluster))
    for name in SERVERS:
        cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
    cluster.kill_nodes(*SERVERS)
    cluster.start_nodes(*SERVERS)
    time.sleep(1)
    harness.wait_until(lambda: is_healthy(cluster))


def list_reused_segments(cluster: harness.Cluster) -> list[str]:
    """Return the open segments whose footer names recycled bytes."""
    paths = []
    for path in glob.glob(f"{cluster.directory}/server-*/disk-*/logs/*/*.log"):
        with contextlib.suppress(OSError), open(path, "rb") as file:  # The archiver may have deleted it.
            file.seek(-BLOCK_BYTES, os.SEEK_END)
            footer = file.read()
            if footer.startswith(b"CSRU") and any(footer[24:32]):
                paths.append(path)
    return paths


def run_scenario(is_control: bool) -> int:
    with harness.Cluster(int(os.environ.get("BASE_PORT", 22500)), "--chains", "1", "--archive-disks", "1") as cluster:
        configure_small_packs(cluster)
        contents = []
        while not list_reused_segments(cluster):
            assert len(contents) < 1000, "no segment was reused"
            contents.append(os.urandom(100000))
            assert cluster.send_request("POST", "/v1/append/lab/instrument", contents[-1])[0] == 201
            time.sleep(0.1)
        cluster.kill_nodes(*SERVERS)
        for path in [] if is_control else list_reused_segments(cluster):
            with open(path, "r+b") as file:
                table_end = file.seek(-BLOCK_BYTES, os.SEEK_END)
                table_start = file.seek(int.from_bytes(file.read()[16:24], "little"))
                file.write(bytes(table_end - table_start))
        cluster.start_nodes(*SERVERS)
        time.sleep(1)
        harness.wait_until(lambda: is_healthy(cluster))
        assert cluster.run_command("cat", "lab/instrument").stdout == b"".join(contents)
        lines = [line for path in glob.glob(f"{cluster.directory}/logs/server-*") for line in open(path) if "invalid log bytes" in line]
        print("every blob is readable; expected no invalid log bytes; got:", lines)
        return int(bool(lines))


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
