"""A repeated keyed append stays unavailable for ever if one member has no room for the blob.

server-2 has less disk space than its peers. It is down while the chain fills, and then
returns and repairs until its disk is full. An operator adds a chain. The keys are then repeated.

--control gives server-2 as much space as its peers.
It needs root, for tmpfs mounts in a private mount namespace.
"""
import concurrent.futures, json, os, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12600))
IS_CONTROL = "--control" in sys.argv
DISK_MEBIBYTES = [140, 140, 140 if IS_CONTROL else 80, 200, 200, 200]
KEY_COUNT = 100


def make_payload(index):
    return str(index).encode().ljust(1 << 20, b".")


def append_key(cluster, index, *flags):
    return cluster.run_command("append", "lab/sequencer", "--idempotency-key", f"frame-{index}", "--json", *flags, data=make_payload(index))


def read_status(cluster):
    return cluster.run_command("status").stdout.decode()


def run_scenario(cluster):
    cluster.kill_nodes("server-2")
    results = [append_key(cluster, index) for index in range(KEY_COUNT)]
    assert all(result.returncode == 0 for result in results)
    receipts = [json.loads(result.stdout) for result in results]
    harness.wait_until(lambda: cluster.run_command("append", "lab/filler", data=bytes(1 << 20)).returncode == 13)
    cluster.start_nodes("server-2")
    harness.wait_until(lambda: "server-2:" in read_status(cluster).splitlines()[1])
    result = cluster.run_command("admin", "add-chain", "server-3", "server-4", "server-5", "--wait", "40s")
    assert result.returncode == 0, harness.describe_result(result)
    time.sleep(15)
    assert append_key(cluster, KEY_COUNT).returncode == 0, "a new key fails"
    indexes = range(KEY_COUNT)
    for index in indexes:
        receipt = receipts[index]
        assert cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"]).stdout == make_payload(index)
    with concurrent.futures.ThreadPoolExecutor(50) as pool:
        repeats = list(pool.map(lambda index: append_key(cluster, index, "--timeout", "16s"), indexes))
    print(read_status(cluster))
    failures = [result for result in repeats if result.returncode != 0]
    print(f"expected: each of {len(repeats)} repeated keys returns its first receipt, since every blob is readable")
    print(f"got: {len(failures)} fail after 16 s of retries", failures[0].stderr.decode() if failures else "")
    return 1 if failures else 0


def main():
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        return subprocess.run(["unshare", "-m", sys.executable, *sys.argv], env=dict(os.environ, IS_IN_MOUNT_NAMESPACE="1")).returncode
    cluster = harness.Cluster(BASE_PORT, "--chains", "1", "--spares", "3")
    mount_points = []
    try:
        for index, size in enumerate(DISK_MEBIBYTES):
            path = f"{cluster.directory}/server-{index}"
            os.makedirs(path)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", path], check=True)
            mount_points.append(path)
        cluster.start_cluster()
        return run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        cluster.stop_cluster()
        for path in mount_points:
            subprocess.run(["umount", "-l", path])
        cluster.__exit__()


sys.exit(main())
