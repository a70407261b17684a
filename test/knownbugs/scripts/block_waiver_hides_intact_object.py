#!/usr/bin/env python3
"""After a waiver of a pack, one damaged block on ONE server makes an intact object absent, although two servers have it.

Damage on the tail: `get` answers not_found, and `ls` omits the object. --head: `put` binds the name to other bytes.
--control leaves the damage to the pack's end and the waiver out.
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


def list_members(cluster: harness.Cluster) -> list[str]:
    return [member["name"] for member in cluster.run_json("status", "--json")["chains"][0]["members"]]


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


def find_offset(path: str, text: bytes) -> int:
    with open(path, "rb") as file:
        return file.read().index(text)


def run_scenario(is_control: bool) -> int:
    with harness.Cluster(int(os.environ.get("BASE_PORT", 22500)), "--chains", "1", "--archive-disks", "1") as cluster:
        configure_small_packs(cluster)
        object_name, content = "lab/result.csv", b"original bytes\n" * 20
        run_checked(cluster, "put", "-", object_name, data=content)
        # These keep the object's record away from the end of the pack.
        for index in range(40):
            assert cluster.send_request("PUT", f"/v1/objects/lab/sample-{index}", os.urandom(2000))[0] == 201
        for _ in range(30):
            assert cluster.send_request("POST", "/v1/append/lab/instrument", os.urandom(200000))[0] == 201
        harness.wait_until(lambda: all(list_packs(cluster, name) for name in SERVERS))
        time.sleep(3)
        if not is_control:
            for name in SERVERS:
                path = list_packs(cluster, name)[0]
                damage_blocks(path, os.path.getsize(path) - 3 * BLOCK_BYTES, 3)
            assert cluster.run_command("verify").returncode == 14
            run_checked(cluster, "admin", "declare-lost", "range", 0, "--waive-proof")
            harness.wait_until(lambda: is_healthy(cluster))
        assert cluster.run_command("get", object_name, "-").stdout == content
        # Without a usage checkpoint, a restart counts the pack again, which caches its runs.
        time.sleep(122)
        # A rolling restart empties the caches of runs.
        for name in SERVERS:
            cluster.kill_nodes(name)
            cluster.start_nodes(name)
            time.sleep(1)
            harness.wait_until(lambda: is_healthy(cluster))
        time.sleep(8)
        path = list_packs(cluster, list_members(cluster)[0 if "--head" in sys.argv else -1])[0]
        damage_blocks(path, find_offset(path, object_name.encode()))
        is_wrong = False
        if "--head" in sys.argv:
            upload = cluster.run_command("put", "-", object_name, data=b"other bytes\n")
            print("put of other bytes: expected exit=5; got", harness.describe_result(upload))
            is_wrong = upload.returncode == 0
        for delay in (0, 1, 10):
            time.sleep(delay)
            download, listing = cluster.run_command("get", object_name, "-"), cluster.run_command("ls", "lab/")
            is_omitted = listing.returncode == 0 and b"result.csv" not in listing.stdout
            print(f"{delay} s later: is_omitted={is_omitted} get: exit={download.returncode} {download.stdout[:15]!r} {download.stderr!r}")
            is_wrong = is_wrong or is_omitted or download.stdout != content
        print("verify:", harness.describe_result(cluster.run_command("verify")))
        time.sleep(3)
        print("get after verify:", harness.describe_result(cluster.run_command("get", object_name, "-"))[:100])
        return int(is_wrong)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
