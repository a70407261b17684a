#!/usr/bin/env python3
"""After a chain's power loss, with one server not returning, keyed appends must resume as plain ones do (P5, C12).

--control restarts all three servers. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 23200))


def run_test(is_control: bool) -> int:
    with harness.Cluster(BASE_PORT, "--chains", "1") as cluster:
        servers = ["server-0", "server-1", "server-2"]
        cluster.run_json("append", "lab/stream", "--idempotency-key", "before", data=b"before")
        cluster.kill_nodes(*servers)
        cluster.start_nodes(*(servers if is_control else servers[:2]))
        harness.wait_until(lambda: cluster.run_command("append", "lab/stream", data=b"plain").returncode == 0)
        start_time = time.monotonic()
        result = cluster.run_command("append", "lab/stream", "--idempotency-key", "after", "--timeout", "30s", data=b"after")
        duration = time.monotonic() - start_time
        print(f"keyed append after a plain one succeeded: expected exit=0 within 15 s, got after {duration:.1f} s {harness.describe_result(result)}")
        return int(result.returncode != 0 or duration > 15)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
