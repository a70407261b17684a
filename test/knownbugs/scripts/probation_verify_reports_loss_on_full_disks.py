"""`verify` exits with "data lost" although every byte has two intact copies, if each server has other damage and a full disk.

It needs root, for tmpfs mounts in a private mount namespace. --control damages only two servers, and --free leaves the disks their space.
Exits with 1 while the bug exists.
"""
import os, pathlib, subprocess, sys, time

import disk_faults
import harness

SERVERS = ["server-0", "server-1", "server-2"]
DATA_LOST_EXIT_CODE = 14


def zero_block(directory, data):
    """Deallocate 128 KiB in the middle of data, so that the repair needs space."""
    for path in pathlib.Path(directory, "logs").rglob("*"):
        if path.is_file() and (offset := path.read_bytes().find(data[300_000:300_032])) >= 0:
            return disk_faults.run_tool("fallocate", "--punch-hole", "-o", str(offset), "-l", "128K", path)
    raise RuntimeError(f"no segment in directory={directory} has the blob")


def fill_disks(mount_points):
    for _ in range(0 if "--free" in sys.argv else 3):
        for directory in mount_points:
            with open(directory + "/filler", "ab") as filler:
                subprocess.run(["head", "-c", "210M", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
        time.sleep(1)


def run_scenario(cluster, mount_points):
    cluster.kill_nodes(*SERVERS)
    for name in SERVERS:
        directory = cluster.nodes[name]["data_directories"][0]
        os.rename(directory, directory + "-old")
        os.mkdir(directory)
        disk_faults.run_tool("mount", "-t", "tmpfs", "-o", "size=200M", "tmpfs", directory)
        mount_points.append(directory)
        disk_faults.run_tool("cp", "-a", directory + "-old/.", directory)
    cluster.start_nodes(*SERVERS)
    harness.wait_until(lambda: disk_faults.is_healthy(cluster))
    blobs = [os.urandom(1 << 20) for _ in range(4)]
    receipts = [disk_faults.append_blob(cluster, data) for data in blobs]
    fill_disks(mount_points)
    for directory, data in zip(mount_points[:2] if "--control" in sys.argv else mount_points, blobs):
        zero_block(directory, data)
    fill_disks(mount_points)
    result = cluster.run_command("verify")
    print(result.stdout.decode(), result.stderr.decode())
    is_readable = all(cluster.run_command("read", receipt["file"], receipt["offset"], len(data)).stdout == data for receipt, data in zip(receipts, blobs))
    print(f"expected no exit={DATA_LOST_EXIT_CODE}, got exit={result.returncode} is_readable={is_readable}")
    return result.returncode == DATA_LOST_EXIT_CODE or not is_readable


disk_faults.enter_mount_namespace()
mount_points = []
with harness.Cluster(int(os.environ.get("BASE_PORT", 21400)), "--chains", "1") as cluster:
    try:
        sys.exit(int(run_scenario(cluster, mount_points)))
    finally:
        disk_faults.release_mounts(cluster, mount_points)
