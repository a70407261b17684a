"""A head that cannot accept connections stays the head, so no new client can write to its chain.

The head's RLIMIT_NOFILE is lowered below its open descriptors. Its established heartbeat connections keep working.
--tail does that to the tail, and lists instead of appending. With --control the server is paused instead, and is removed after 5 s.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os
import resource
import signal
import sys
import time
import traceback

from harness import Cluster, describe_result

BASE_PORT = int(os.environ.get("BASE_PORT", 21200))
LIMIT_SECONDS, OBSERVATION_SECONDS = 15, 40


def run_scenario(cluster: Cluster) -> bool:
    server, command = ("server-2", "cat") if "--tail" in sys.argv else ("server-0", "append")
    cluster.run_json("append", "lab/camera", data=b"frame")
    time.sleep(2)
    if "--control" in sys.argv:
        cluster.signal_node(server, signal.SIGSTOP)
    else:
        pid = cluster.nodes[server]["pid"]
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, resource.prlimit(pid, resource.RLIMIT_NOFILE)[1]))
    start = time.time()
    result = cluster.run_command(command, "lab/camera", "--timeout", f"{OBSERVATION_SECONDS}s", data=b"frame")
    elapsed = time.time() - start
    print(cluster.run_command("status").stdout.decode())
    print(f"expected: the two other servers form an epoch, and {command} succeeds within {LIMIT_SECONDS} s")
    print(f"got:      after {elapsed:.1f} s: {describe_result(result)}")
    return result.returncode != 0 or elapsed > LIMIT_SECONDS


if __name__ == "__main__":
    try:
        with Cluster(BASE_PORT, "--chains", "1") as started_cluster:
            has_bug = run_scenario(started_cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(has_bug))
