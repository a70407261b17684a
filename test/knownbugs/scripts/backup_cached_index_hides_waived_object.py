#!/usr/bin/env python3
"""`declare-lost range --waive-proof` omits an object that it waives, if two servers have cached its index and its pack was damaged before.

`verify` finds the loss of another index in the pack. A `get` and a refused `put` then cache the object's index on the tail and the head,
and that index is damaged in every copy. After the waiver and a restart, the object reads as absent or `data_lost`, depending on timing.
--control omits the `get` and the `put`.
"""
import glob, json, os, sys, time

import harness
from pack_faults import EXIT_DATA_LOST, SERVERS, list_packs
from scenarios import run_script

NAME = "lab/result"


def kill_servers(cluster, names):
    """Wait for every thread too, since the last one releases the ports."""
    pids = [cluster.nodes[name]["pid"] for name in names]
    cluster.kill_nodes(*names)
    harness.wait_until(lambda: all(len(glob.glob(f"/proc/{pid}/task/*")) <= 1 for pid in pids))


def restart_servers(cluster, names=SERVERS):
    def is_ready():
        result = cluster.run_command("status", "--json")
        chain = json.loads(result.stdout)["chains"][0] if result.returncode == 0 else None
        return chain and len(chain["members"]) == 3 and chain["writable"] and not chain.get("provisional_seals")
    kill_servers(cluster, names)
    cluster.start_nodes(*names)
    time.sleep(2)
    harness.wait_until(is_ready, 60)
    time.sleep(2)


def print_result(cluster, *arguments, data=b""):
    result = cluster.run_command(*arguments, data=data)
    print("$", *arguments, f"-> exit={result.returncode}", (result.stdout[:600] * (arguments[0] != "get") + result.stderr).decode())
    return result


def overwrite_bytes(paths, pattern):
    for path in paths:
        with open(path, "r+b") as file:
            offset = file.read().find(pattern)
            if offset >= 0:
                file.seek(offset)
                file.write(b"\xaa" * 8)


def create_pack(cluster, names=SERVERS):
    for _ in range(26):
        cluster.run_json("append", "lab/instrument", data=os.urandom(200_000))
    harness.wait_until(lambda: all(list_packs(cluster, name) for name in names))
    time.sleep(4)


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 28000)), "--chains", "1", "--archive-disks", "1") as cluster:
        for name in SERVERS:
            cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
        restart_servers(cluster)
        content = os.urandom(10_000).hex().encode()
        assert cluster.run_command("put", "-", NAME, data=content).returncode == 0
        create_pack(cluster)
        paths = [list_packs(cluster, name)[0] for name in SERVERS]
        overwrite_bytes(paths, b"lab/instrument")
        assert print_result(cluster, "verify").returncode == EXIT_DATA_LOST
        if "--control" not in sys.argv:
            assert cluster.run_command("get", NAME, "-").stdout == content
            assert cluster.run_command("put", "-", NAME, data=b"other bytes").returncode != 0
        overwrite_bytes(paths, NAME.encode())
        result = print_result(cluster, "admin", "declare-lost", "range", 0, "--waive-proof")
        assert result.returncode == 0
        time.sleep(6)
        restart_servers(cluster)
        is_absent = print_result(cluster, "get", NAME, "-", "--timeout", "5s").returncode == 3
        is_named = NAME.encode() in result.stdout
        print(f"expected: is_named=True\ngot:      is_named={is_named} is_absent={is_absent}")
        return not is_named


run_script(run_scenario)
