#!/usr/bin/env python3
"""A blob in the first block of a pack that is damaged on every server reads `unavailable` for ever, not `data_lost`.

--control damages the third block of the pack instead of the first.
"""
import glob, json, os, sys, time, traceback

import harness

SERVERS = ["server-0", "server-1", "server-2"]
BLOCK_BYTES = 4096


def is_healthy(cluster: harness.Cluster) -> bool:
    return b"1 healthy" in cluster.run_command("status").stdout


def run_checked(cluster: harness.Cluster, *arguments: object) -> None:
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, (arguments, harness.describe_result(result))


def list_packs(cluster: harness.Cluster, name: str) -> list[str]:
    return sorted(glob.glob(cluster.nodes[name]["archive_directories"][0] + "/logs/*/*.pack"))


def run_scenario(is_control: bool) -> int:
    with harness.Cluster(int(os.environ.get("BASE_PORT", 22000)), "--chains", "1", "--archive-disks", "1") as cluster:
        harness.wait_until(lambda: is_healthy(cluster))
        for name in SERVERS:
            cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
        cluster.kill_nodes(*SERVERS)
        cluster.start_nodes(*SERVERS)
        time.sleep(1)
        harness.wait_until(lambda: is_healthy(cluster))
        blobs = [os.urandom(200000) for _ in range(30)]
        receipts = [json.loads(cluster.send_request("POST", "/v1/append/lab/instrument", blob)[2]) for blob in blobs]
        harness.wait_until(lambda: all(list_packs(cluster, name) for name in SERVERS))
        time.sleep(2)
        for name in SERVERS:
            with open(list_packs(cluster, name)[0], "r+b") as file:
                file.seek(2 * BLOCK_BYTES if is_control else 0)
                file.write(os.urandom(BLOCK_BYTES))
        verification = cluster.run_command("verify")
        assert verification.returncode == 14
        print("verify:", verification.stdout.decode())
        run_checked(cluster, "admin", "declare-lost", "range", 0)
        harness.wait_until(lambda: is_healthy(cluster))
        results = [cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"], "--timeout", "20s") for receipt in receipts]
        failures = [result for result, blob in zip(results, blobs) if result.stdout != blob]
        assert failures
        print("expected: each unreadable blob exits with 14 (data_lost); got:", *map(harness.describe_result, failures), sep="\n  ")
        return int(any(result.returncode != 14 for result in failures))


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
