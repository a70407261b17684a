#!/usr/bin/env python3
"""A running server truncates a segment on another server's disk that is mounted at its log disk's path.

The other disk is a copy of a chain peer's. Needs root. --control mounts it at an unused path.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, signal, subprocess, sys, time, traceback
from pathlib import Path

from harness import Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv
SERVERS = ["server-0", "server-1", "server-2"]


def list_files(directory: Path) -> dict[str, tuple[int, int]]:
    """Return the size and modification time of each file."""
    return {str(path.relative_to(directory)): (path.stat().st_size, path.stat().st_mtime_ns) for path in directory.rglob("*") if path.is_file()}


def run_scenario(cluster: Cluster) -> int:
    cluster.kill_nodes(*SERVERS)
    for name in SERVERS:
        cluster.nodes[name]["command"].remove("--format-empty")
        cluster.nodes[name]["command"] += ["--segment-size", "2MiB", "--pack-size", "8MiB", "--reserve", "8MiB"]
    cluster.start_nodes(*SERVERS)
    time.sleep(4)
    # Enough appends for the live segment to overwrite a spare file.
    for _ in range(104):
        assert cluster.send_request("POST", "/v1/append/lab", os.urandom(200_000))[0] == 201
        time.sleep(0.04)
    foreign_disk = Path(cluster.root, "foreign")
    cluster.signal_node("server-2", signal.SIGSTOP)
    subprocess.run(["cp", "-a", cluster.nodes["server-2"]["data_directories"][0], foreign_disk], check=True)
    mount_point = cluster.root + "/unused" if IS_CONTROL else cluster.nodes["server-1"]["data_directories"][0]
    os.makedirs(mount_point, exist_ok=True)
    before = list_files(foreign_disk)
    subprocess.run(["mount", "--bind", foreign_disk, mount_point], check=True)
    try:
        cluster.signal_node("server-2", signal.SIGCONT)
        for _ in range(30):
            cluster.send_request("POST", "/v1/append/lab", os.urandom(200_000))
        time.sleep(10)
        after = list_files(foreign_disk)
    finally:
        subprocess.run(["umount", "-l", mount_point])
    changes = {path: (before.get(path), after.get(path)) for path in before | after if before.get(path) != after.get(path)}
    print(f"expected: no change on the foreign disk\ngot: {changes}")
    return int(bool(changes))


def main() -> int:
    if "HAS_MOUNT_NAMESPACE" not in os.environ:
        os.environ["HAS_MOUNT_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])
    with Cluster(BASE_PORT, "--chains", "1", "--archive-disks", "1") as cluster:
        return run_scenario(cluster)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
