"""`compare` counts a server of 785233b whose only disk has failed as a copy. --control upgrades that server too."""
import os, pathlib, shutil, sys, time

import harness
from disk_faults import get_server_status

with harness.Cluster(27500, "--chains", "1", binary=os.environ["CHAINSTORE_785233B"]) as cluster:

    def compare_run():
        return cluster.run_command("compare", "run", "lab/run", "--min-copies", "3")

    cluster.binary = harness.BINARY
    cluster.kill_nodes("server-0", "server-1", "server-2")
    cluster.start_nodes("server-1", binary=harness.BINARY if "--control" in sys.argv else None)
    cluster.start_nodes("server-0", "server-2", binary=harness.BINARY)
    pathlib.Path(cluster.root, "run").mkdir()
    pathlib.Path(cluster.root, "run/reads").write_bytes(b"ACGT")
    cluster.run_json("put", "-r", "run", "lab/run", "--json", "--state-dir", "state")
    harness.wait_until(lambda: compare_run().returncode == 0)
    shutil.rmtree(cluster.nodes["server-1"]["data_directories"][0])
    harness.wait_until(lambda: get_server_status(cluster, "server-1")["disks"][0]["state"] == "failed")
    time.sleep(3)  # The tail counts from heartbeats.
    result = compare_run()
    print(f"expected exit=11, got {harness.describe_result(result)}")
    assert result.returncode in (0, 11)
    sys.exit(int(result.returncode == 0))
