"""GET /v1/usage omits a write that was acknowledged before the request, and claims to be complete.

Another caller, such as a dashboard, polls /v1/usage on the same server. No fault is injected.

--control omits that caller.
"""
import json, os, sys, threading, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12800))
IS_CONTROL = "--control" in sys.argv
ROUND_COUNT = 100


def fetch_usage(cluster):
    status, _, body = cluster.send_request("GET", "/v1/usage")
    assert status == 200, body
    return json.loads(body)


def run_scenario(cluster):
    is_finished = threading.Event()

    def poll_usage():
        while not IS_CONTROL and not is_finished.is_set():
            fetch_usage(cluster)

    poller = threading.Thread(target=poll_usage, daemon=True)
    poller.start()
    missing = []
    for index in range(ROUND_COUNT):
        name = f"lab/instrument-{index}"
        assert cluster.send_request("POST", "/v1/append/" + name, b"frame")[0] == 201
        usage = fetch_usage(cluster)
        if not usage.get("incomplete_chains") and name not in [entry["name"] for entry in usage["instruments"]]:
            missing.append(name)
    is_finished.set()
    poller.join()
    print(f"expected: each of {ROUND_COUNT} responses lists the instrument whose append has just returned 201, or has incomplete_chains")
    print(f"got: {len(missing)} responses have neither", missing[:3])
    return 1 if missing else 0


try:
    with harness.Cluster(BASE_PORT, "--chains", "2") as started_cluster:
        exit_code = run_scenario(started_cluster)
except Exception:
    traceback.print_exc()
    exit_code = 2
sys.exit(exit_code)
