#!/usr/bin/env python3
"""A head with a link of 16 Mbit/s stays while a steady load of twice that builds a backlog, so keyed appends take over 15 s.

--control sends the appends at once.
Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import os, sys, threading, time

from ledger_network import run_script

LIMIT_SECONDS, BLOB_BYTES = 15, int(os.environ.get("BLOB_BYTES", 1 << 20))
APPEND_COUNT, INTERVAL_SECONDS = (60, 0) if "--control" in sys.argv else (int(160 * (1 << 20) / BLOB_BYTES), BLOB_BYTES / (4 << 20))


def run_scenario(cluster):
    members = [member["name"] for member in cluster.get_status()["chains"][0]["members"]]
    cluster.limit_egress(members[0], 16)
    results, threads = [], []

    def append_blob(index):
        result, seconds = cluster.time_command("append", "lab/camera", "--idempotency-key", f"key-{index}", data=os.urandom(BLOB_BYTES))
        results.append((round(seconds, 1), result.returncode))

    for index in range(APPEND_COUNT):
        threads.append(threading.Thread(target=append_blob, args=(index,)))
        threads[-1].start()
        time.sleep(INTERVAL_SECONDS)
    for thread in threads:
        thread.join()
    cluster.remove_faults()
    print(cluster.run_command("epochs", "0").stdout.decode())
    for name in members[:2]:
        print(*[line[11:190] for line in open(f"{cluster.directory}/logs/{name}.log") if "bandwidth tested" in line], sep="\n")
    print(f"expected: each append ends within {LIMIT_SECONDS} s\ngot:      (latency_seconds, exit_code)={max(results)}, failed_count={sum(code != 0 for _, code in results)}")
    return max(results)[0] > LIMIT_SECONDS


run_script(run_scenario, "--chains", "1")
