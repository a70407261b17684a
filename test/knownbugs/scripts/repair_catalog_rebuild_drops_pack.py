#!/usr/bin/env python3
"""A rebuild of the catalog drops every intact blob of a pack whose last blocks are damaged on every server.

The blobs are readable after `declare-lost range`. Each server then loses its catalog, one at a time, and they read `unwritten`.
--control deletes the catalogs without the damage and the declaration.
"""
import glob, json, os, shutil, sys, time, traceback

import harness

SERVERS = ["server-0", "server-1", "server-2"]
DAMAGED_BYTES = int(os.environ.get("DAMAGED_BYTES", 8192))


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
        if not is_control:
            for name in SERVERS:
                with open(list_packs(cluster, name)[0], "r+b") as file:
                    file.seek(-DAMAGED_BYTES, os.SEEK_END)
                    file.write(os.urandom(DAMAGED_BYTES))
            assert cluster.run_command("verify").returncode == 14
            run_checked(cluster, "admin", "declare-lost", "range", 0, "--waive-proof")
            harness.wait_until(lambda: is_healthy(cluster))

        def count_readable() -> int:
            # The first 10 blobs are in the damaged pack.
            results = [cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"], "--timeout", "1s") for receipt in receipts[:10]]
            return sum(result.stdout == blob for result, blob in zip(results, blobs))

        assert count_readable() == 10
        print("before the rebuilds: the chain is healthy, and 10 of 10 sampled blobs of the pack are readable")
        for name in SERVERS:
            cluster.kill_nodes(name)
            for directory in glob.glob(f"{cluster.directory}/**/catalog*", recursive=True):
                if name in directory:
                    shutil.rmtree(directory)
            cluster.start_nodes(name)
            time.sleep(6)
            print(f"{name}: is_healthy={is_healthy(cluster)} pack_count={len(list_packs(cluster, name))} readable_count={count_readable()}")
        time.sleep(5)
        readable_count = count_readable()
        print(f"expected: 10 of 10 blobs are readable; got {readable_count}; is_healthy={is_healthy(cluster)}")
        print("read:", harness.describe_result(cluster.run_command("read", receipts[0]["file"], receipts[0]["offset"], 16, "--timeout", "3s")))
        print("verify:", harness.describe_result(cluster.run_command("verify")))
        print("pack_counts:", [len(list_packs(cluster, name)) for name in SERVERS])
        return int(readable_count < 10)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
