"""Before any node has run, lowering `servers` makes `init` omit listed disks from every configuration, without a warning.

--control starts with the final number of servers.
"""
import os, sys

from runbook import Deployment, run_main

IS_CONTROL = "--control" in sys.argv


def main() -> int:
    disks = ("archive1", "archive2", "archive3", "archive4")
    cluster = Deployment(int(os.environ.get("BASE_PORT", 20900)), archive_disks=disks)
    try:
        for server_count in (1 if IS_CONTROL else 2, 1):
            for settings in cluster.hosts.values():
                settings["servers"] = server_count
            result = cluster.run_init()
        output = (result.stdout + result.stderr).decode()
        with open(cluster.get_config_path("h1-s0")) as file:
            config = file.read()
        omitted_disks = [disk for disk in disks if disk not in config + output]
        print(output)
        print("expected: the only server of h1 gets every listed disk, or init names the unused ones")
        print("got: omitted disks:", omitted_disks)
        return 1 if omitted_disks else 0
    finally:
        cluster.__exit__()


run_main(main)
