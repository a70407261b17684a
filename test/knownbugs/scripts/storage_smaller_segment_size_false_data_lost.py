"""After --segment-size is lowered, servers overlook their older segments when they prove a loss, and answer data_lost wrongly.

Each server has one damaged byte in the same 64 KiB block, at a different position, so the block can be merged.
--control restarts the servers with the same segment size.
"""
import glob, os, sys, time, traceback

import harness
from disk_faults import append_blob, becomes_true, is_healthy

SERVERS = ["server-0", "server-1", "server-2"]


def run_scenario(is_control):
    with harness.Cluster(int(os.environ.get("BASE_PORT", 11940)), "--chains", "1") as cluster:
        harness.wait_until(lambda: is_healthy(cluster))
        blobs = [os.urandom(1_000_000) for _ in range(40)]
        receipts = [append_blob(cluster, blob) for blob in blobs]
        time.sleep(1)
        for name in SERVERS:
            cluster.kill_nodes(name)
            cluster.nodes[name]["command"] += ["--scrub-rate", "0"] + ([] if is_control else ["--segment-size", "16MiB"])
            cluster.start_nodes(name)
            time.sleep(2)
            harness.wait_until(lambda: is_healthy(cluster))
        blob, receipt = blobs[35], receipts[35]
        for index, name in enumerate(SERVERS):
            with open(max(glob.glob(f"{cluster.directory}/{name}/disk-0/logs/*/*.log"), key=os.path.getsize), "r+b") as file:
                position = 10_000 * (index + 1)
                file.seek(file.read().index(blob) + position)
                file.write(bytes([blob[position] ^ 0xFF]))
        read_blob = lambda: cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"])
        result = read_blob()
        print(f"expected: the blob, merged from its copies; got: exit={result.returncode} is_correct={result.stdout == blob} {result.stderr.decode().strip()}")
        print("the blob is readable after background repair:", becomes_true(lambda: read_blob().stdout == blob, 20))
        return int(result.stdout != blob)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
