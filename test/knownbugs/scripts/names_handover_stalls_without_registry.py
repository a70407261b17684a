"""If the registry goes down just after a handover, keyed appends, put, cat and files fail for the whole outage.

Chain 0 gets weight 0, and hands its slots to chain 1. Once chain 0 has published that in the cluster map, the
registry nodes are killed. Every storage server keeps running.

--control kills the registry 8 s later.
"""
import concurrent.futures, os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12700))
IS_CONTROL = "--control" in sys.argv
NAME_COUNT = 6


def run_scenario(cluster):
    for index in range(NAME_COUNT):
        assert cluster.run_command("append", f"lab/stream-{index}", data=b"first").returncode == 0
    assert cluster.run_command("admin", "set-weight", 0, 0).returncode == 0
    harness.wait_until(lambda: "slots handed over" in open(cluster.directory + "/logs/server-0.log").read())
    if IS_CONTROL:
        time.sleep(8)
    cluster.kill_nodes("registry-0", "registry-1", "registry-2")
    time.sleep(5)
    assert cluster.run_json("admin", "map").get("handovers"), "the map has no handover"
    commands = [("files", "lab")]
    for index in range(NAME_COUNT):
        commands += [("append", "lab/keyed", "--idempotency-key", index), ("put", "-", f"lab/object-{index}"), ("cat", f"lab/stream-{index}")]
    with concurrent.futures.ThreadPoolExecutor(len(commands)) as pool:
        results = list(pool.map(lambda command: cluster.run_command(*command, "--timeout", "16s", data=b"data"), commands))
    print(cluster.run_command("status").stdout.decode())
    failures = [(command, result) for command, result in zip(commands, results) if result.returncode != 0]
    print(f"expected: all {len(commands)} commands succeed, since appends and reads continue while the registry is down")
    print(f"got: {len(failures)} fail")
    for command, result in failures:
        print(" ", *command, harness.describe_result(result))
    return 1 if failures else 0


try:
    with harness.Cluster(BASE_PORT, "--chains", "2") as started_cluster:
        exit_code = run_scenario(started_cluster)
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
