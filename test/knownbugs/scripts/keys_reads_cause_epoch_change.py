#!/usr/bin/env python3
"""Many readers that saturate the tail's link make the chain remove healthy members (C18, C63).

No fault is injected. Each server sends at most 100 Mbit/s through a queue of 100 packets, and 200 clients read one 8 MiB blob.
--control keeps the readers and the limit, but packets between servers bypass the queue.
Needs root, nft and tc. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import os, sys, threading, time

import ledger_network

READER_COUNT = int(os.environ.get("READER_COUNT", 200))
MEGABITS_PER_SECOND = int(os.environ.get("MEGABITS_PER_SECOND", 100))
DURATION_SECONDS = 70


def run_scenario(cluster):
    receipt = cluster.run_json("append", "lab/large", data=os.urandom(8 << 20))
    first_epoch = cluster.get_status()["chains"][0]["epoch"]
    for index in range(3):
        cluster.limit_egress(f"server-{index}", MEGABITS_PER_SECOND)
    if "--control" in sys.argv:
        ledger_network.run_shell("nft insert rule inet faults shaping ct mark != 0 accept")
    stopped = threading.Event()

    def run_reader():
        while not stopped.is_set():
            cluster.run_command("read", receipt["file"], 0, receipt["length"])

    readers = [threading.Thread(target=run_reader, daemon=True) for _ in range(READER_COUNT)]
    for reader in readers:
        reader.start()
        time.sleep(0.02)
    start_time, appends = time.monotonic(), []
    while time.monotonic() - start_time < DURATION_SECONDS:
        result, duration = cluster.time_command("append", "lab/stream", data=b"x" * 4096)
        appends.append((round(duration, 1), result.returncode))
        time.sleep(0.3)
    stopped.set()
    cluster.remove_faults()
    last_epoch = cluster.get_status()["chains"][0]["epoch"]
    print(f"{READER_COUNT} readers, {len(appends)} appends; the slowest (seconds, exit code): {sorted(appends)[-3:]}")
    print(f"expected no epoch after {first_epoch}, got {last_epoch - first_epoch}")
    print(cluster.run_command("epochs", "0").stdout.decode())
    for reader in readers:
        reader.join()
    return last_epoch > first_epoch


ledger_network.run_script(run_scenario, "--chains", "1")
