"""Objects of up to 64 KiB ignore add-chain and every weight above 0.

A third chain is added to two, and chain 0 gets weight 0.001. New clients then put 100 objects of 60 KiB.

--control puts objects of 600 KiB, whose content is in blobs.
"""
import os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12950))
IS_CONTROL = "--control" in sys.argv
OBJECT_COUNT = 100


def run_scenario(cluster):
    for arguments in ("add-chain", "server-6", "server-7", "server-8", "--wait", "40s"), ("set-weight", 0, 0.001):
        result = cluster.run_command("admin", *arguments)
        assert result.returncode == 0, harness.describe_result(result)
    print("set-weight:", result.stdout.decode().splitlines()[0])
    time.sleep(5)
    for index in range(OBJECT_COUNT):
        result = cluster.run_command("put", "-", f"lab/note-{index}", data=os.urandom((600 if IS_CONTROL else 60) << 10))
        assert result.returncode == 0, harness.describe_result(result)
    sizes = [chain["stored_bytes"] for chain in cluster.run_json("status", "--json")["chains"]]
    print("expected: chain 0 stores under a tenth of the bytes")
    print("got:", sizes)
    return 1 if sizes[0] > sum(sizes) / 10 else 0


try:
    with harness.Cluster(BASE_PORT, "--chains", "2", "--spares", "3") as started_cluster:
        exit_code = run_scenario(started_cluster)
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
