"""If the registry stops between the freeze of a handover and its publication, the frozen slots wait for it.

Chain 0 gets weight 0. The registry nodes are paused as soon as its head has adopted the freeze, which races with the publication.

--control pauses them after the publication.
"""
import concurrent.futures, os, signal, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12700))
TRIGGER = "slots handed over" if "--control" in sys.argv else "names and keys pass to other chains"
REGISTRY_NODES = ["registry-0", "registry-1", "registry-2"]
KEY_COUNT = 12


def run_scenario(cluster):
    assert cluster.run_command("admin", "set-weight", 0, 0).returncode == 0
    deadline = time.time() + 40
    with open(cluster.directory + "/logs/server-0.log") as log:
        text = ""
        while TRIGGER not in text:
            assert time.time() < deadline, "no handover started"
            text += log.read()
    for name in REGISTRY_NODES:
        cluster.signal_node(name, signal.SIGSTOP)
    try:
        with concurrent.futures.ThreadPoolExecutor(KEY_COUNT) as pool:
            results = list(pool.map(lambda key: cluster.run_command("append", "lab/keyed", "--idempotency-key", key, "--timeout", "16s", data=b"data"), range(KEY_COUNT)))
    finally:
        for name in REGISTRY_NODES:
            cluster.signal_node(name, signal.SIGCONT)
    failures = [result for result in results if result.returncode != 0]
    print(f"expected: all {KEY_COUNT} keyed appends succeed while the registry is down")
    print(f"got: {len(failures)} fail", *map(harness.describe_result, failures[:1]))
    return 1 if failures else 0


try:
    with harness.Cluster(BASE_PORT, "--chains", "2") as started_cluster:
        exit_code = run_scenario(started_cluster)
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
