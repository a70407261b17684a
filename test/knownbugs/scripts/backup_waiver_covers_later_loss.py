#!/usr/bin/env python3
"""A waiver covers a later loss in a pack that was restored and verified: an object reads as absent, and its name takes other bytes.

Default: an object's index is lost in every copy of its pack and waived, the pack is restored from a backup, and the index is lost again.
--server-down: a lost block of a segment is waived and restored by a repeated `put`. While server-2 is down, the segment is archived and
  the object's index is lost in both copies of the pack; server-2 then returns without the segment.
--control omits `--waive-proof`.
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


def declare_loss(cluster):
    assert print_result(cluster, "verify").returncode == EXIT_DATA_LOST
    flags = [] if "--control" in sys.argv else ["--waive-proof"]
    assert print_result(cluster, "admin", "declare-lost", "range", 0, *flags).returncode == 0
    time.sleep(8)


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 28000)), "--chains", "1", "--archive-disks", "1") as cluster:
        for name in SERVERS:
            cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
        restart_servers(cluster)
        content = os.urandom(10_000).hex().encode()
        assert cluster.run_command("put", "-", NAME, data=content).returncode == 0
        list_segments = lambda name: list(filter(os.path.isfile, glob.glob(f"{cluster.directory}/{name}/*/logs/*/*")))
        if "--server-down" in sys.argv:
            overwrite_bytes([path for path in list_segments("server-*") if path.endswith(".log")], content[5000:5032])
            declare_loss(cluster)
            assert print_result(cluster, "put", "-", NAME, data=content).returncode == 0
            harness.wait_until(lambda: cluster.run_command("verify").returncode == 0)
            kill_servers(cluster, SERVERS[2:])
            create_pack(cluster, SERVERS[:2])
            time.sleep(15)
            assert cluster.run_command("get", NAME, "-").stdout == content
            overwrite_bytes([list_packs(cluster, name)[0] for name in SERVERS[:2]], NAME.encode())
            for path in list_segments("server-2"):
                os.remove(path)
            cluster.start_nodes("server-2")
            time.sleep(3)
        else:
            create_pack(cluster)
            paths = [list_packs(cluster, name)[0] for name in SERVERS]
            backup = open(paths[0], "rb").read()
            overwrite_bytes(paths, NAME.encode())
            declare_loss(cluster)
            kill_servers(cluster, SERVERS[:1])
            with open(paths[0], "wb") as file:
                file.write(backup)
            cluster.start_nodes(SERVERS[0])
            harness.wait_until(lambda: cluster.run_command("verify").returncode == 0, 60)
            time.sleep(15)
            assert cluster.run_command("get", NAME, "-").stdout == content
            assert all(open(list_packs(cluster, name)[0], "rb").read() == backup for name in SERVERS)
            print("every copy is intact; the index is damaged again now")
            overwrite_bytes([list_packs(cluster, name)[0] for name in SERVERS], NAME.encode())
        restart_servers(cluster)
        cluster.run_command("verify")
        time.sleep(8)
        read_result = print_result(cluster, "get", NAME, "-", "--timeout", "5s")
        write_result = print_result(cluster, "put", "-", NAME, "--timeout", "5s", data=b"other bytes")
        print(f"expected: get exit={EXIT_DATA_LOST}, and put fails\ngot:      get exit={read_result.returncode}, put exit={write_result.returncode}")
        return read_result.returncode == 3 or write_result.returncode == 0


run_script(run_scenario)
