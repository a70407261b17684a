"""A key that was forwarded to a chain gets no_space while another program keeps the disk of one of its servers full.

Keyed appends fill a cluster of 2 chains, and small objects then use the space that a full chain keeps for manifests.
Another program takes the rest on one server of each chain. An operator adds an empty chain, which takes over every
slot. Each refused append is then repeated with its key.

--control omits the other program.
It needs root, for tmpfs mounts in a private mount namespace.
"""
import concurrent.futures, itertools, os, subprocess, sys, threading, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12100))
IS_CONTROL = "--control" in sys.argv
BLOB_BYTES = 64 << 10
WRITER_COUNT = 96
# Chain 0 fills first, and chain 1 shortly afterwards.
DISK_MEBIBYTES = [60] * 3 + [100] * 3 + [400] * 3


def append_key(cluster, key, server="server-0"):
    payload = key.encode().ljust(BLOB_BYTES, b".")
    status, _, body = cluster.send_request("POST", "/v1/append/lab/sequencer", payload, {"Idempotency-Key": key}, server)
    return status, body


def run_writers(write):
    """Call write with increasing indexes. Each writer stops at its first 507, and returns that index."""
    indexes = itertools.count()

    def run_writer(_):
        for index in indexes:
            assert index < 100_000, "the cluster did not fill"
            if write(index) == 507:
                return index

    with concurrent.futures.ThreadPoolExecutor(WRITER_COUNT) as pool:
        return list(pool.map(run_writer, range(WRITER_COUNT)))


def store_small_objects(cluster):
    """Store objects of 3,000 bytes until 200 in a row get no_space."""
    def put_object(index):
        return cluster.send_request("PUT", f"/v1/objects/lab/note-{index}", b"x" * 3000)[0]

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        for start in range(0, 100_000, 200):
            if set(pool.map(put_object, range(start, start + 200))) == {507}:
                return print(f"small objects get no_space too, after about {start} attempts")
    raise AssertionError("small objects did not fill the disks")


def keep_disk_full(path):
    with open(path, "wb", buffering=0) as filler:
        while True:
            try:
                filler.write(bytes(1 << 20))
            except OSError:
                time.sleep(0.05)


def run_scenario(cluster):
    refused_keys = [f"frame-{index}" for index in run_writers(lambda index: append_key(cluster, f"frame-{index}")[0])]
    print(f"the cluster is full: {len(refused_keys)} keyed appends got no_space")
    store_small_objects(cluster)
    for server in [] if IS_CONTROL else ["server-2", "server-5"]:
        threading.Thread(target=keep_disk_full, args=(f"{cluster.directory}/{server}/filler",), daemon=True).start()
    result = cluster.run_command("admin", "add-chain", "server-6", "server-7", "server-8", "--wait", "40s")
    assert result.returncode == 0, harness.describe_result(result)
    harness.wait_until(lambda: {handover["chain"] for handover in cluster.run_json("admin", "map").get("handovers", [])} >= {0, 1}, 60)
    time.sleep(6)
    print(cluster.run_command("status").stdout.decode())

    def run_append(key):
        return cluster.run_command("append", "lab/sequencer", "--idempotency-key", key, data=key.encode().ljust(BLOB_BYTES, b"."))

    assert all(run_append(f"new-{index}").returncode == 0 for index in range(20)), "a new key fails after add-chain"
    failures = {}
    for _ in range(3):
        failures = {key: result for key in refused_keys if (result := run_append(key)).returncode != 0}
        if not failures:
            break
        time.sleep(5)
    print(f"expected: 20 new keys and all {len(refused_keys)} repeated keys get receipts, since chain 2 is empty and owns every slot")
    print(f"got: 20 new keys have receipts, and {len(failures)} repeated keys fail in each of 3 rounds")
    for key, result in list(failures.items())[:3]:
        print(" ", key, harness.describe_result(result))
    return 1 if failures else 0


def main():
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        return subprocess.run(["unshare", "-m", sys.executable, *sys.argv], env=dict(os.environ, IS_IN_MOUNT_NAMESPACE="1")).returncode
    cluster = harness.Cluster(BASE_PORT, "--chains", "2", "--spares", "3")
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
