"""Filesystem damage on one archive disk keeps the whole server from starting.

The two identity files of an ext4 archive disk have adjacent inodes. Both inodes are zeroed, as by one damaged sector of the inode
table. With --control that disk is absent instead, and the server starts and reports it as missing.
It needs root, for mounts in a private mount namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os
import subprocess
import sys
import time
import traceback

from harness import Cluster, is_running

BASE_PORT = int(os.environ.get("BASE_PORT", 21300))
IS_CONTROL = "--control" in sys.argv


def run_tool(*arguments: str) -> None:
    subprocess.run(arguments, check=True, capture_output=True)


def run_scenario(cluster: Cluster, mount_point: str) -> bool:
    cluster.run_json("append", "lab/camera", data=b"frame")
    cluster.kill_nodes("server-0")
    run_tool("umount", mount_point)
    if not IS_CONTROL:
        for name in ("identity", "identity.copy"):
            run_tool("debugfs", "-w", "-R", f"clri /{name}", cluster.root + "/disk.img")
        run_tool("mount", "-o", "loop", cluster.root + "/disk.img", mount_point)
    command = cluster.nodes["server-0"]["command"]
    command[:] = [argument for argument in command if argument != "--format-empty"]
    cluster.start_nodes("server-0")
    time.sleep(8)
    has_started = is_running(cluster.nodes["server-0"]["pid"])
    print(cluster.run_command("status").stdout.decode())
    print("expected: server-0 starts on its other disks, and reports the unreadable one")
    print(f"got:      is_running={has_started}:", open(cluster.directory + "/logs/server-0.log").readlines()[-1])
    return not has_started


def main() -> int:
    if "IS_IN_MOUNT_NAMESPACE" not in os.environ:
        return subprocess.run(["unshare", "-m", sys.executable, *sys.argv], env=dict(os.environ, IS_IN_MOUNT_NAMESPACE="1")).returncode
    cluster = Cluster(BASE_PORT, "--chains", "1", "--archive-disks", "2")
    mount_point = cluster.directory + "/server-0/archive-1"
    try:
        os.makedirs(mount_point)
        run_tool("mkfs.ext4", "-q", cluster.root + "/disk.img", "200M")
        run_tool("mount", "-o", "loop", cluster.root + "/disk.img", mount_point)
        cluster.start_cluster()
        return int(run_scenario(cluster, mount_point))
    except Exception:
        traceback.print_exc()
        return 2
    finally:
        cluster.stop_cluster()
        subprocess.run(["umount", mount_point], capture_output=True)
        cluster.__exit__()


if __name__ == "__main__":
    sys.exit(main())
