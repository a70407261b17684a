"""A 40110fd client that is idle during the upgrade of a cluster with a full chain then fails keyed appends.

With --control it writes after each server's upgrade, which defers the handover.
"""
import os, subprocess, sys, time

from disk_faults import enter_mount_namespace
from runbook import BINARY, Deployment, SetupError, describe_result, run_main

OLD_BINARY = os.environ["CHAINSTORE_40110FD"]
KEY_COUNT = 20


def fill_first_chain(cluster: Deployment) -> None:
    for index in range(100):
        if b"1 full" in cluster.run_command("status").stdout:
            return
        cluster.append_blob(bytes(4 << 20), f"lab/filler-{index}")
    raise SetupError("chain 0 did not become full")


def main() -> int:
    cluster = Deployment(int(os.environ.get("BASE_PORT", 21000)), host_count=6, binary=OLD_BINARY)
    for name in cluster.list_servers()[:3]:
        os.makedirs(cluster.get_disk_path(name, "log"))
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=220m", "tmpfs", cluster.get_disk_path(name, "log")], check=True)
    with cluster:
        fill_first_chain(cluster)
        for name in cluster.list_servers():
            cluster.restart_servers(BINARY, name)
            for _ in range(5 if "--control" in sys.argv else 0):
                cluster.require_success(cluster.run_command("append", "lab/plain", data=b"x", binary=OLD_BINARY))
        time.sleep(30)
        results = [cluster.run_command("append", "lab/keyed", "--idempotency-key", key, data=b"x", binary=OLD_BINARY) for key in range(KEY_COUNT)]
        failures = [result for result in results if result.returncode != 0]
        print(f"expected: all {KEY_COUNT} keyed appends succeed\ngot:      {len(failures)} fail", *map(describe_result, failures[:1]))
        return int(bool(failures))


if __name__ == "__main__":
    enter_mount_namespace()
    run_main(main)
