#!/usr/bin/env python3
"""A pack loses its header and its whole batch table on every server. After a rebuild of the catalogs and then a waiver, a later intact blob reads `unwritten`.

--control leaves the header intact.
"""
import glob, json, os, shutil, sys, time, traceback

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
        # A pack sorts its runs by file name.
        run_checked(cluster, "append", "lab/a", data=os.urandom(20000))
        run_checked(cluster, "append", "lab/b", data=os.urandom(20000))
        result = cluster.run_command("append", "lab/c-intact", data=content)
        receipt = json.loads(result.stdout)
        for _ in range(30):
            assert cluster.send_request("POST", "/v1/append/lab/instrument", os.urandom(200000))[0] == 201
        harness.wait_until(lambda: all(list_packs(cluster, name) for name in SERVERS))
        time.sleep(3)
        for name in SERVERS:
            path = list_packs(cluster, name)[0]
            if not is_control:
                damage_blocks(path, 0)
            damage_blocks(path, os.path.getsize(path) - 3 * BLOCK_BYTES, 3)
        assert cluster.run_command("verify").returncode == 14
        command = ["read", receipt["file"], receipt["offset"], receipt["length"]]
        assert cluster.run_command(*command).stdout == content
        cluster.kill_nodes(*SERVERS)
        for path in glob.glob(f"{cluster.directory}/server-*/*/catalog-*"):
            shutil.rmtree(path)
        cluster.start_nodes(*SERVERS)
        harness.wait_until(lambda: cluster.run_command("verify").returncode == 14)
        run_checked(cluster, "admin", "declare-lost", "range", 0, "--waive-proof")
        harness.wait_until(lambda: is_healthy(cluster))
        time.sleep(5)
        result = cluster.run_command(*command)
        print("expected: the intact blob; got:", harness.describe_result(result)[:200])
        return int(result.stdout != content)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
