#!/usr/bin/env python3
"""After an epoch change, a repeated keyed append of intact, readable bytes is `unavailable` once their pack has lost its end on every server.

--control leaves the damage and the declaration out.
"""
import glob, os, sys, time, traceback

import harness

SERVERS = ["server-0", "server-1", "server-2"]
BLOCK_BYTES = 4096


def is_healthy(cluster: harness.Cluster) -> bool:
    return b"1 healthy" in cluster.run_command("status").stdout


def run_checked(cluster: harness.Cluster, *arguments: object, data: bytes = b"") -> None:
    result = cluster.run_command(*arguments, data=data)
    assert result.returncode == 0, (arguments, harness.describe_result(result))


def list_packs(cluster: harness.Cluster, name: str) -> list[str]:
    return sorted(glob.glob(cluster.nodes[name]["archive_directories"][0] + "/logs/*/*.pack"))


def configure_small_packs(cluster: harness.Cluster) -> None:
    harness.wait_until(lambda: is_healthy(cluster))
    for name in SERVERS:
        cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
    cluster.kill_nodes(*SERVERS)
    cluster.start_nodes(*SERVERS)
    time.sleep(1)
    harness.wait_until(lambda: is_healthy(cluster))


def damage_blocks(path: str, offset: int, block_count: int = 1) -> None:
    with open(path, "r+b") as file:
        file.seek(offset // BLOCK_BYTES * BLOCK_BYTES)
        file.write(os.urandom(block_count * BLOCK_BYTES))


def run_scenario(is_control: bool) -> int:
    with harness.Cluster(int(os.environ.get("BASE_PORT", 22500)), "--chains", "1", "--archive-disks", "1") as cluster:
        configure_small_packs(cluster)
        content = os.urandom(5000)
        commands = [["append", "lab/keyed", "--idempotency-key", "key-1"], ["put", "-", "lab/result.csv"]]
        for command in commands:
            run_checked(cluster, *command, data=content)
        for _ in range(30):
            assert cluster.send_request("POST", "/v1/append/lab/instrument", os.urandom(200000))[0] == 201
            # Objects end a pack, so these keep the first object away from the damage.
            assert cluster.send_request("PUT", f"/v1/objects/lab/sample-{time.time_ns()}", os.urandom(2000))[0] == 201
        harness.wait_until(lambda: all(list_packs(cluster, name) for name in SERVERS))
        time.sleep(3)
        if not is_control:
            for name in SERVERS:
                path = list_packs(cluster, name)[0]
                damage_blocks(path, os.path.getsize(path) - 3 * BLOCK_BYTES, 3)
            assert cluster.run_command("verify").returncode == 14
            run_checked(cluster, "admin", "declare-lost", "range", 0, "--waive-proof")
            harness.wait_until(lambda: is_healthy(cluster))

        def count_failures(stage: str) -> int:
            assert cluster.run_command("cat", "lab/keyed").stdout == content == cluster.run_command("get", "lab/result.csv", "-").stdout
            results = [cluster.run_command(*command, "--timeout", "5s", data=content) for command in commands]
            print(f"{stage}: both are readable; expected exit=0 twice; got:", *map(harness.describe_result, results), sep="\n  ")
            return sum(result.returncode != 0 for result in results)

        count_failures("before a restart")
        cluster.kill_nodes("server-0")
        cluster.start_nodes("server-0")
        time.sleep(1)
        harness.wait_until(lambda: is_healthy(cluster))
        return int(count_failures("after a restart of server-0") > 0)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
