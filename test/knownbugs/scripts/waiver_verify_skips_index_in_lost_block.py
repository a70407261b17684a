#!/usr/bin/env python3
"""`verify` does not repair an index in a block that is already lost, although a peer has it. One lost server then loses the object.

--control damages the index before the waiver, which copies it.
"""
import glob, json, os, shutil, sys, time

import harness
from disk_faults import is_healthy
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


def overwrite_bytes(cluster, names, pattern, distance=0):
    for name in names:
        with open(list_packs(cluster, name)[0], "r+b") as file:
            file.seek(file.read().index(pattern) + distance)
            file.write(b"\xaa" * 8)


def archive_objects(cluster, objects):
    for name in SERVERS:
        cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "4MiB"]
    restart_servers(cluster)
    for name, content in objects.items():
        assert cluster.run_command("put", "-", name, data=content).returncode == 0
    for _ in range(24):
        assert cluster.send_request("POST", "/v1/append/lab/instrument", os.urandom(200_000))[0] == 201
    harness.wait_until(lambda: all(list_packs(cluster, name) for name in SERVERS))
    time.sleep(4)


def print_copies(cluster, label, content):
    print(label)
    for path in sorted(glob.glob(cluster.directory + "/server-*/archive-0/logs/*/0000000000000000-*")):
        data = open(path, "rb").read()
        print(" ", path.split("/")[-5], os.path.splitext(path)[1], f"name_count={data.count(NAME.encode())} has_payload={content in data}")


def waive_loss(cluster):
    assert cluster.run_command("verify").returncode == EXIT_DATA_LOST
    assert print_result(cluster, "admin", "declare-lost", "range", 0, "--waive-proof").returncode == 0


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 28000)), "--chains", "1", "--archive-disks", "1") as cluster:
        content = os.urandom(250).hex().encode()
        archive_objects(cluster, {"lab/other": os.urandom(20_000), NAME: content, "lab/tail": os.urandom(20_000)})
        assert 300 < open(list_packs(cluster, SERVERS[0])[0], "rb").read().index(NAME.encode()) % 4096
        overwrite_bytes(cluster, SERVERS, NAME.encode(), -200)
        if "--control" in sys.argv:
            overwrite_bytes(cluster, SERVERS[:2], NAME.encode())
        waive_loss(cluster)
        time.sleep(8)
        if "--control" not in sys.argv:
            overwrite_bytes(cluster, SERVERS[:2], NAME.encode())
        for _ in range(2):
            cluster.run_command("verify")
            time.sleep(5)
        assert cluster.run_command("get", NAME, "-").stdout == content
        print_copies(cluster, "after verify:", content)
        kill_servers(cluster, ["server-2"])
        for path in glob.glob(cluster.directory + "/server-2/*/"):
            shutil.rmtree(path)
        cluster.nodes["server-2"]["command"].append("--format-empty")
        cluster.start_nodes("server-2")
        time.sleep(5)
        harness.wait_until(lambda: is_healthy(cluster))
        cluster.nodes["server-2"]["command"].pop()
        restart_servers(cluster)
        print_result(cluster, "verify")
        result = print_result(cluster, "get", NAME, "-", "--timeout", "5s")
        print_copies(cluster, "at the end:", content)
        print(f"expected: get exit=0\ngot:      get exit={result.returncode}")
        return result.stdout != content


run_script(run_scenario)
