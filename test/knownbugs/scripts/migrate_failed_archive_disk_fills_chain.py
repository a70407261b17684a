"""One member's failed archive disk ends in no_space for its chain, although the two other members have space.

It needs root, for loop mounts in a private mount namespace. --control omits the fault.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup or the remedy that `status` advises failed.
"""
import os
import subprocess
import sys
import time

import disk_faults
import runbook

BASE_PORT = int(os.environ.get("BASE_PORT", 22100))
SERVER = "h2-s0"
DISK_SIZES = {"log": "128M", "archive": "512M"}


class MountedDeployment(runbook.Deployment):
    """The disks of host h2 are ext4 loop devices."""

    def __enter__(self):
        for disk, size in DISK_SIZES.items():
            path = f"{self.root}/h2/{disk}"
            os.makedirs(path)
            disk_faults.run_tool("truncate", "-s", size, path + ".img")
            disk_faults.run_tool("mkfs.ext4", "-q", "-b", "4096", path + ".img")
            disk_faults.run_tool("mount", "-o", "loop", path + ".img", path)
        return super().__enter__()

    def __exit__(self, *_):
        self.kill_nodes(*self.processes)
        for disk in DISK_SIZES:
            subprocess.run(["umount", "-l", f"{self.root}/h2/{disk}"], capture_output=True)
        super().__exit__()

    def start_server(self, name, *flags):
        super().start_server(name, "--segment-size", "1MiB", *flags)


def main() -> int:
    disk_faults.enter_mount_namespace()
    with MountedDeployment(BASE_PORT, archive_disks=["archive"], server_options='reserve = "4MiB"\npack-size = "4MiB"') as cluster:
        if "--control" not in sys.argv:
            disk_faults.run_tool("mount", "-o", "remount,abort", cluster.root + "/h2/archive")
        for _ in range(20):
            if cluster.run_command("append", "lab", data=os.urandom(8_000_000)).returncode:
                break
        time.sleep(30)
        result = cluster.run_command("append", "lab", data=b"data")
        print("expected: exit=0")
        print("got:     ", runbook.describe_result(result))
        if result.returncode == 0:
            return 0
        status = cluster.run_command("status").stdout.decode()
        print(status)
        if f"admin drain {SERVER}" not in status:
            raise runbook.SetupError(f"status does not advise a drain of {SERVER}")
        cluster.require_success(cluster.run_command("admin", "drain", SERVER))
        print("receipt after the drain:", cluster.append_blob(b"data"))
        return 1


if __name__ == "__main__":
    runbook.run_main(main)
