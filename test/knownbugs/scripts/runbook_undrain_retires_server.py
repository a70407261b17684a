"""`undrain` after a drain that was longer than the spare delay retires the healthy server and uses up a spare.

--control undrains before the spare delay has passed.
"""
import os, sys, time

from runbook import Deployment, describe_result, run_main

IS_CONTROL = "--control" in sys.argv

SPARE_DELAY_SECONDS = 15


def main():
    with Deployment(int(os.environ.get("BASE_PORT", 16100)), host_count=4, spare_count=1) as cluster:
        cluster.append_blob(os.urandom(5000))
        server = cluster.list_members()[1]
        host = server.split("-")[0]
        cluster.require_success(cluster.run_command("admin", "set-spare-delay", f"{SPARE_DELAY_SECONDS}s"))
        cluster.require_success(cluster.run_command("admin", "drain", host))
        time.sleep(1 if IS_CONTROL else SPARE_DELAY_SECONDS + 2)
        print("undrain:", describe_result(cluster.run_command("admin", "undrain", host, "--wait", "20s")))
        time.sleep(8)
        status = cluster.get_status()
        states = {entry["name"]: entry["state"] for entry in status["chains"][0]["map_servers"]}
        print(cluster.run_command("epochs", 0).stdout.decode())
        print(f"expected: {server} is active, and 1 spare remains")
        print(f"got: {server} is {states.get(server, 'not in the cluster map')}, and {len(status.get('spares', []))} spares remain")
        return 0 if states.get(server) == "active" and status.get("spares") else 1


run_main(main)
