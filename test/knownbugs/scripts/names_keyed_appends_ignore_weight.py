"""Keyed appends ignore add-chain and every weight above 0.

A third chain is added to two, and chain 0 gets weight 0.001. New clients then send 300 appends to 300 prefixes.

--control sends them without idempotency keys.
"""
import collections, os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12950))
IS_CONTROL = "--control" in sys.argv
APPEND_COUNT = 300


def run_scenario(cluster):
    for arguments in ("add-chain", "server-6", "server-7", "server-8", "--wait", "40s"), ("set-weight", 0, 0.001):
        result = cluster.run_command("admin", *arguments)
        assert result.returncode == 0, harness.describe_result(result)
    print("set-weight:", result.stdout.decode().splitlines()[0])
    time.sleep(15)
    counts = collections.Counter()
    for index in range(APPEND_COUNT):
        flags = [] if IS_CONTROL else ["--idempotency-key", f"frame-{index}"]
        receipt = cluster.run_json("append", f"lab/instrument-{index}", "--json", *flags, data=b"frame")
        counts[int(receipt["file"].rsplit("/", 1)[1][:4], 16)] += 1
    print("expected appends per chain: about [0, 150, 150]")
    print("got:", [counts[chain] for chain in range(3)])
    return 1 if counts[0] > APPEND_COUNT / 10 or counts[2] < APPEND_COUNT / 10 else 0


try:
    with harness.Cluster(BASE_PORT, "--chains", "2", "--spares", "3") as started_cluster:
        exit_code = run_scenario(started_cluster)
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
