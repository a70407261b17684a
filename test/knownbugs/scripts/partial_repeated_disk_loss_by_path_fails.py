#!/usr/bin/env python3
"""A repeat of `declare-lost disk SERVER PATH` fails with `invalid argument`.

--control names the disk by its ID.
"""
import os, shutil, sys, time

import harness
from disk_faults import get_server_status, is_healthy
from scenarios import run_script


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 24000)), "--chains", "1", "--archive-disks", "2") as cluster:
        harness.wait_until(lambda: is_healthy(cluster))
        disk = get_server_status(cluster, "server-0")["disks"][-1]
        arguments = "admin", "declare-lost", "disk", "server-0", disk["id" if "--control" in sys.argv else "path"], "--wait", "30s"
        cluster.kill_nodes("server-0")
        shutil.rmtree(disk["path"])
        node = cluster.nodes["server-0"]
        node["command"] = [argument for argument in node["command"] if argument != "--format-empty"]
        cluster.start_nodes("server-0")
        time.sleep(5)
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, harness.describe_result(result)
        result = cluster.run_command(*arguments)
        print("expected: exit=0\ngot:     ", harness.describe_result(result))
        return result.returncode != 0


run_script(run_scenario)
