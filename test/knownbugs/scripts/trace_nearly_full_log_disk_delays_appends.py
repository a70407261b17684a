"""One member's nearly full log disk limits its chain to one large append in about 2 s, so concurrent ones wait over 15 s.

It needs root, for a loop mount in a private mount namespace. --control leaves the log disk empty.
Exits with 1 while the bug exists, 0 once it is fixed, and with a traceback if the setup failed.
"""
import concurrent.futures
import os
import shutil
import sys
import time

import disk_faults
import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 22200))
SERVER = "server-2"
RESERVE_BYTES, HEADROOM_BYTES, BLOB_BYTES = 8 << 20, 300 << 10, 8 << 20
APPEND_COUNT = 32
LIMIT_SECONDS = 15


def measure_append(cluster: harness.Cluster, index: int) -> float:
    start_time = time.monotonic()
    result = cluster.run_command("append", "lab", "--idempotency-key", f"key-{index}", data=os.urandom(BLOB_BYTES))
    seconds = time.monotonic() - start_time
    assert result.returncode == 0 or seconds > LIMIT_SECONDS, result.stderr
    return seconds


def run_scenario(cluster: harness.Cluster, mount_point: str) -> bool:
    cluster.start_nodes(SERVER)
    harness.wait_until(lambda: b"2 healthy" in cluster.run_command("status").stdout)
    time.sleep(2)
    if "--control" not in sys.argv:
        filler_bytes = shutil.disk_usage(mount_point).free - 2 * RESERVE_BYTES - HEADROOM_BYTES
        disk_faults.run_tool("fallocate", "-l", str(filler_bytes), mount_point + "/filler")
    # The member measures its disk, and reports its limit to the head.
    time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(APPEND_COUNT) as pool:
        max_seconds = max(pool.map(lambda index: measure_append(cluster, index), range(APPEND_COUNT)))
    print(f"expected: each append takes at most {LIMIT_SECONDS} s")
    print(f"got:      max_seconds={max_seconds:.1f}")
    return max_seconds > LIMIT_SECONDS


def main() -> int:
    disk_faults.enter_mount_namespace()
    with harness.Cluster(BASE_PORT, "--chains", "2", "--archive-disks", "1") as cluster:
        cluster.kill_nodes(SERVER)
        mount_point = disk_faults.move_to_ext4(cluster, SERVER, f"{cluster.directory}/{SERVER}/disk-0")
        try:
            return int(run_scenario(cluster, mount_point))
        finally:
            disk_faults.release_mounts(cluster, [mount_point])


if __name__ == "__main__":
    sys.exit(main())
