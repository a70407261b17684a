"""A server that first starts with one archive disk unmounted deletes its format markers, and then never starts.

The script follows the first deployment of docs/deployment.md. --control leaves the disk mounted.
"""
import os, sys, time

from runbook import Deployment, run_main, wait_until

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    cluster = Deployment(int(os.environ.get("BASE_PORT", 20700)), archive_disks=("archive1", "archive2"))
    try:
        cluster.run_init()
        cluster.start_registry()
        for name in cluster.list_servers():
            cluster.require_success(cluster.format_server(name))
        mount_point = cluster.get_disk_path("h1-s0", "archive2")
        if not IS_CONTROL:
            os.rename(mount_point, mount_point + ".unmounted")
            os.mkdir(mount_point)
        for name in cluster.list_servers():
            cluster.start_server(name)
        cluster.require_success(cluster.run_command("admin", "init-registry"))
        wait_until(lambda: cluster.get_chain()["writable"], "the chain is writable")
        cluster.kill_nodes("h1-s0")
        if not IS_CONTROL:
            os.rename(mount_point, mount_point + ".hidden")
            os.rename(mount_point + ".unmounted", mount_point)
        cluster.start_server("h1-s0")
        time.sleep(5)
        print("expected: h1-s0 runs after --format-only exited with 0 and all its disks are mounted")
        if cluster.processes["h1-s0"].poll() is not None:
            print("got:", cluster.read_log("h1-s0").splitlines()[-1])
            return 1
        cluster.wait_until_healthy()
        print("got: the same")
        return 0
    finally:
        cluster.__exit__()


run_main(main)
