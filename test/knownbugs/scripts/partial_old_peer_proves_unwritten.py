#!/usr/bin/env python3
"""An upgraded tail answers `unwritten` for an intact blob in an unlocated run, if one peer still runs 785233b.

--control upgrades that peer too.
"""
import glob, os, shutil, sys, time

import harness
from pack_faults import BLOCK_BYTES, EXIT_DATA_LOST, SERVERS, create_pack, damage_blocks, list_packs, waive_loss
from scenarios import run_script

EXIT_UNWRITTEN = 4


def run_scenario():
    with harness.Cluster(int(os.environ.get("BASE_PORT", 24000)), "--chains", "1", "--archive-disks", "1") as cluster:
        if "--control" not in sys.argv:
            cluster.nodes["server-0"]["command"][0] = os.environ["CHAINSTORE_785233B"]
        receipt = create_pack(cluster)
        for name in SERVERS:
            path = list_packs(cluster, name)[0]
            damage_blocks(path, open(path, "rb").read().index(b"lab/b-lost"))
            damage_blocks(path, os.path.getsize(path) - 3 * BLOCK_BYTES, 3)
        assert cluster.run_command("verify").returncode == EXIT_DATA_LOST
        cluster.kill_nodes(*SERVERS)
        for path in glob.glob(f"{cluster.directory}/server-*/*/catalog-*"):
            shutil.rmtree(path)
        cluster.start_nodes(*SERVERS)
        waive_loss(cluster)
        time.sleep(3)
        assert b"server-0:tail" not in cluster.run_command("status").stdout
        result = cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"])
        print("expected: the blob, data_lost or unavailable\ngot:     ", harness.describe_result(result))
        return result.returncode == EXIT_UNWRITTEN


run_script(run_scenario)
