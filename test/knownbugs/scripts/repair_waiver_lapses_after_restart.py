#!/usr/bin/env python3
"""A waiver of `declare-lost range` stops applying when two servers restart while the third is away.

Every server had salvaged the range, but that result is only in memory. Listings, new objects and new keys then fail
until the third server returns, although the chain has 2 members and every seal is final.
--control leaves the restart of the two servers out.
"""
import glob, os, sys, time, traceback

import harness

SERVERS = ["server-0", "server-1", "server-2"]
RECOVERY_TIMEOUT = 30


def is_healthy(cluster: harness.Cluster) -> bool:
    return b"1 healthy" in cluster.run_command("status").stdout


def get_chain(cluster: harness.Cluster) -> dict:
    return cluster.run_json("status", "--json")["chains"][0]


def run_checked(cluster: harness.Cluster, *arguments: object, data: bytes = b"") -> None:
    result = cluster.run_command(*arguments, data=data)
    assert result.returncode == 0, (arguments, harness.describe_result(result))


def list_packs(cluster: harness.Cluster, name: str) -> list[str]:
    return sorted(glob.glob(cluster.nodes[name]["archive_directories"][0] + "/logs/*/*.pack"))


def list_failures(cluster: harness.Cluster) -> list[str]:
    name = f"lab/{time.time_ns()}"
    commands = [["ls"], ["put", "-", name], ["append", "lab/keyed", "--idempotency-key", name]]
    results = {command[0]: cluster.run_command(*command, "--timeout", "3s", data=b"data") for command in commands}
    return [f"{command}: {harness.describe_result(result)}" for command, result in results.items() if result.returncode != 0]


def run_scenario(is_control: bool) -> int:
    with harness.Cluster(int(os.environ.get("BASE_PORT", 22000)), "--chains", "1", "--archive-disks", "1") as cluster:
        harness.wait_until(lambda: is_healthy(cluster))
        for name in SERVERS:
            cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
        cluster.kill_nodes(*SERVERS)
        cluster.start_nodes(*SERVERS)
        time.sleep(1)
        harness.wait_until(lambda: is_healthy(cluster))
        for _ in range(35):
            assert cluster.send_request("POST", "/v1/append/lab/instrument", os.urandom(200000))[0] == 201
        harness.wait_until(lambda: all(list_packs(cluster, name) for name in SERVERS))
        time.sleep(3)
        for name in SERVERS:
            os.remove(list_packs(cluster, name)[0])
        # The restart ends the epoch and closes the deleted files.
        for name in SERVERS:
            cluster.kill_nodes(name)
            cluster.start_nodes(name)
            time.sleep(3)
        cluster.run_command("verify")
        run_checked(cluster, "admin", "declare-lost", "range", 0, "--waive-proof")
        harness.wait_until(lambda: is_healthy(cluster) and not list_failures(cluster))
        print("after the waiver: the chain is healthy, and ls, put and a keyed append succeed")

        cluster.kill_nodes("server-2")
        harness.wait_until(lambda: len(get_chain(cluster)["members"]) == 2)
        harness.wait_until(lambda: not list_failures(cluster))
        if not is_control:
            cluster.kill_nodes(*SERVERS[:2])
            cluster.start_nodes(*SERVERS[:2])
            time.sleep(2)
        run_checked(cluster, "append", "lab/instrument", data=b"data")
        harness.wait_until(lambda: not get_chain(cluster).get("provisional_seals"))
        deadline = time.time() + RECOVERY_TIMEOUT
        while (failures := list_failures(cluster)) and time.time() < deadline:
            pass
        print(f"expected: ls, put and a keyed append succeed within {RECOVERY_TIMEOUT} s; got {len(failures)} failures", *failures, sep="\n  ")
        print(cluster.run_command("status").stdout.decode())
        print("declare-lost server:", harness.describe_result(cluster.run_command("admin", "declare-lost", "server", "server-2", "--dry-run")))
        return int(bool(failures))


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
