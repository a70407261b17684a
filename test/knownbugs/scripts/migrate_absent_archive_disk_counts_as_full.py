"""One member's absent archive disk makes a nearly empty chain count as 100% used, so status advises add-chain.

--control only restarts the server.
"""
import os, sys, time

from runbook import Deployment, run_main


def run_scenario():
    with Deployment(25100, archive_disks=["archive"], server_options='reserve = "4MiB"\npack-size = "4MiB"') as cluster:
        for _ in range(15):
            cluster.append_blob(os.urandom(400_000))
        cluster.kill_nodes("h3-s0")
        if "--control" not in sys.argv:
            os.rename(cluster.root + "/h3/archive", cluster.root + "/h3/unmounted")
        cluster.start_server("h3-s0")
        for _ in range(45):
            cluster.append_blob(os.urandom(200_000))
            time.sleep(1)
        used_percent = cluster.get_chain().get("used_percent", 0)
        print("expected: used_percent below 90")
        print(f"got: used_percent={used_percent}")
        return int(used_percent >= 90)


run_main(run_scenario)
