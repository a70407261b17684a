#!/usr/bin/env python3
"""A pack whose last blocks are damaged on every server is never copied, although most of its blobs are readable.

After `declare-lost range`, a reinstalled server stays `repairing` for ever, and `drain` refuses.
--control reinstalls the server without the damage and the declaration.
"""
import glob, json, os, shutil, sys, time, traceback

import harness

SERVERS = ["server-0", "server-1", "server-2"]
DAMAGED_BYTES = int(os.environ.get("DAMAGED_BYTES", 8192))
REPAIR_TIMEOUT = 30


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
        print("before the reinstallation: the chain is healthy, and 10 of 10 sampled blobs of the pack are readable")
        cluster.kill_nodes("server-0")
        for key, directories in cluster.nodes["server-0"].items():
            for directory in directories if key.endswith("directories") else []:
                shutil.rmtree(directory)
        cluster.start_nodes("server-0")
        time.sleep(3)
        try:
            is_repaired = harness.wait_until(lambda: time.sleep(0.5) or is_healthy(cluster), REPAIR_TIMEOUT)
        except TimeoutError:
            is_repaired = False
        print(f"expected: healthy within {REPAIR_TIMEOUT} s; got is_healthy={is_repaired}")
        print(cluster.run_command("status").stdout.decode())
        print("drain:", harness.describe_result(cluster.run_command("admin", "drain", "server-1", "--dry-run")))
        cluster.kill_nodes("server-1", "server-2")
        time.sleep(3)
        readable_count = count_readable()
        print(f"expected: server-0 alone serves 10 of 10 blobs; got {readable_count}")
        return int(not is_repaired or readable_count < 10)


if __name__ == "__main__":
    try:
        sys.exit(run_scenario("--control" in sys.argv))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
