#!/usr/bin/env python3
"""A new server without archive disks never completes its repair if its peers' pack has a waived lost index.

--control keeps the server's archive disk.
"""
import glob, os, shutil, sys, time

import harness
from disk_faults import becomes_true, is_healthy
from pack_faults import SERVERS, create_pack, damage_blocks, list_packs, waive_loss
from scenarios import run_script


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 24000)), "--chains", "1", "--archive-disks", "1") as cluster:
        create_pack(cluster)
        for name in SERVERS:
            path = list_packs(cluster, name)[0]
            damage_blocks(path, open(path, "rb").read().index(b"lab/b-lost"))
        waive_loss(cluster)
        cluster.kill_nodes("server-0")
        for path in glob.glob(f"{cluster.directory}/server-0/*/"):
            shutil.rmtree(path)
        command = cluster.nodes["server-0"]["command"]
        if "--control" not in sys.argv:
            index = command.index(cluster.nodes["server-0"]["archive_directories"][0])
            del command[index - 1:index + 1]
        command.append("--format-empty")
        cluster.start_nodes("server-0")
        time.sleep(5)
        is_repaired = becomes_true(lambda: is_healthy(cluster), 60)
        print(cluster.run_command("status").stdout.decode())
        print(*[line for line in open(cluster.directory + "/logs/server-0.log") if "WARN" in line][-4:])
        print(f"expected: is_repaired=True\ngot:      is_repaired={is_repaired}")
        return not is_repaired


run_script(run_scenario)
