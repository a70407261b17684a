"""A key whose blob is intact stays unavailable if another record in the batch of its redirect is lost.

Chain 0 is full, so it logs redirects to blobs on chain 1, in the same batches as small objects. With its servers
stopped, 4 bytes of each such object are damaged in all copies. No redirect and no keyed blob is damaged.

--control damages nothing. It needs root, for tmpfs mounts in a private mount namespace.
"""
import concurrent.futures, json, os, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12500))
IS_CONTROL = "--control" in sys.argv
FULL_SERVERS = ["server-0", "server-1", "server-2"]
MARKER = b"OBJECT-CONTENT"
REQUEST_COUNT = 1000


def resize_disks(cluster, size):
    for server in FULL_SERVERS:
        subprocess.run(["mount", "-o", f"remount,size={size}", f"{cluster.directory}/{server}"], check=True)


def damage_objects(directory):
    for parent, _, names in os.walk(directory):
        for name in names:
            with open(os.path.join(parent, name), "r+b") as file:
                stored = file.read()
                file.seek(0)
                file.write(stored.replace(MARKER, b"ZZZZ" + MARKER[4:]))


def run_scenario(cluster):
    def send_write(index):
        if index % 2:
            return cluster.send_request("PUT", f"/v1/objects/lab/note-{index}", MARKER + bytes(100))
        return cluster.send_request("POST", "/v1/append/lab/sequencer", b"frame-%d" % index, {"Idempotency-Key": str(index)})

    def repeat_key(index):
        receipt = json.loads(responses[index][2])
        assert cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"]).stdout == b"frame-%d" % index
        return cluster.run_command("append", "lab/sequencer", "--idempotency-key", index, "--timeout", "16s", data=b"frame-%d" % index)

    resize_disks(cluster, "24m")
    time.sleep(1.2)
    with concurrent.futures.ThreadPoolExecutor(64) as pool:
        responses = list(pool.map(send_write, range(REQUEST_COUNT)))
    assert all(status == 201 for status, _, _ in responses)
    time.sleep(8)
    cluster.kill_nodes(*FULL_SERVERS)
    resize_disks(cluster, "200m")
    for server in [] if IS_CONTROL else FULL_SERVERS:
        damage_objects(f"{cluster.directory}/{server}/disk-0/logs")
    cluster.start_nodes(*FULL_SERVERS)
    time.sleep(6)
    indexes = [index for index in range(0, REQUEST_COUNT, 2) if b"/0001." in responses[index][2]]
    with concurrent.futures.ThreadPoolExecutor(50) as pool:
        failures = [result for result in pool.map(repeat_key, indexes) if result.returncode != 0]
    print(f"expected: each of {len(indexes)} keys, whose blobs are readable on chain 1, returns its first receipt")
    print(f"got: {len(failures)} fail after 16 s of retries", harness.describe_result(failures[0]) if failures else "")
    return 1 if failures else 0


def main():
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        return subprocess.run(["unshare", "-m", sys.executable, *sys.argv], env=dict(os.environ, IS_IN_MOUNT_NAMESPACE="1")).returncode
    cluster = harness.Cluster(BASE_PORT, "--chains", "2")
    mount_points = []
    try:
        for server in FULL_SERVERS:
            path = f"{cluster.directory}/{server}"
            os.makedirs(path)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", path], check=True)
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
