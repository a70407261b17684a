#!/usr/bin/env python3
"""Servers with a waived pack stay `repairing` if a peer without archive disks has that range in segments.

--control damages a payload block instead of a run's index.
"""
import glob, os, shutil, sys, time

import harness
from disk_faults import becomes_true, is_healthy
from pack_faults import EXIT_DATA_LOST, SERVERS, create_pack, damage_blocks, list_packs
from scenarios import run_script


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 24000)), "--chains", "1", "--archive-disks", "1") as cluster:
        cluster.kill_nodes("server-0")
        for path in glob.glob(f"{cluster.directory}/server-0/*/"):
            shutil.rmtree(path)
        command = cluster.nodes["server-0"]["command"]
        index = command.index(cluster.nodes["server-0"]["archive_directories"][0])
        command[index - 1:index + 1] = ["--format-empty"]
        cluster.start_nodes("server-0")
        time.sleep(3)
        harness.wait_until(lambda: is_healthy(cluster))
        create_pack(cluster, SERVERS[1:])
        content = cluster.run_command("cat", "lab/b-lost").stdout
        assert len(content) == 20_000
        cluster.kill_nodes("server-0")
        for path in glob.glob(f"{cluster.directory}/server-0/*/logs/*/*.log"):
            if content in open(path, "rb").read():
                os.remove(path)
        for name in SERVERS[1:]:
            path = list_packs(cluster, name)[0]
            damage_blocks(path, open(path, "rb").read().index(b"lab/b-lost") + (10_000 if "--control" in sys.argv else 0))
        cluster.start_nodes("server-0")
        harness.wait_until(lambda: cluster.run_command("verify").returncode == EXIT_DATA_LOST)
        for _ in range(2):
            print(harness.describe_result(cluster.run_command("admin", "declare-lost", "range", 0, "--waive-proof")))
            is_repaired = becomes_true(lambda: is_healthy(cluster), 30)
        print(cluster.run_command("status").stdout.decode())
        print(f"expected: is_repaired=True\ngot:      is_repaired={is_repaired}")
        return not is_repaired


run_script(run_scenario)
