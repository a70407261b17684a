"""Usage omits an acknowledged write, and claims to be complete, if the middle member answers before it has the watermark.

In a private network namespace, 5% of the small packets that the tail sends are dropped. One caller appends and then
asks for the usage, with no other request in flight.

--control drops nothing. It needs root and iptables.
"""
import json, os, subprocess, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 12850))
IS_CONTROL = "--control" in sys.argv
DURATION_SECONDS = 40


def run_scenario(cluster):
    if not IS_CONTROL:
        tail_port = cluster.nodes["server-2"]["address"].rsplit(":", 1)[1]
        rule = f"iptables -A INPUT -p tcp --sport {tail_port} -m length --length 60:120 -m statistic --mode random --probability 0.05 -j DROP"
        subprocess.run(rule.split(), check=True)
    round_count, missing, deadline = 0, [], time.time() + DURATION_SECONDS
    while time.time() < deadline:
        round_count += 1
        name = f"lab/instrument-{round_count}"
        assert cluster.send_request("POST", "/v1/append/" + name, b"frame")[0] == 201
        usage = json.loads(cluster.send_request("GET", "/v1/usage")[2])
        if not usage.get("incomplete_chains") and name not in [entry["name"] for entry in usage["instruments"]]:
            missing.append(name)
    print(f"expected: each of {round_count} responses lists the instrument whose append has just returned 201, or has incomplete_chains")
    print(f"got: {len(missing)} responses have neither", missing[:3])
    return 1 if missing else 0


def main():
    if "IS_IN_NETWORK_NAMESPACE" not in os.environ:
        return subprocess.run(["unshare", "-n", sys.executable, *sys.argv], env=dict(os.environ, IS_IN_NETWORK_NAMESPACE="1")).returncode
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        with harness.Cluster(BASE_PORT, "--chains", "1") as cluster:
            return run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        return 2


sys.exit(main())
