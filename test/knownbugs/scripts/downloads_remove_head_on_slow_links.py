#!/usr/bin/env python3
"""On equal links of 10 Mbit/s, eight downloads through the head remove it and fail appends. --control has no downloads.

Exits with 1 while the bug exists, 0 without it, and 2 if the setup failed.
"""
import http.client, os, sys, threading, time
from ledger_network import run_script

READER_COUNT, MEGABITS, LOAD_FRACTION = 0 if "--control" in sys.argv else 8, 10, 0.6
DURATION_SECONDS = 35


def run_scenario(cluster):
    for index in range(4):
        assert cluster.run_command("put", "-", f"data/large-{index}", data=os.urandom(16 << 20)).returncode == 0
    time.sleep(3)
    chains = cluster.get_status()["chains"]
    members = [member["name"] for member in chains[0]["members"]]
    for name in members:
        cluster.limit_egress(name, MEGABITS)
    end_time, results, read_sizes = time.time() + DURATION_SECONDS, [], []

    def download_objects(index):
        while time.time() < end_time:
            connection = http.client.HTTPConnection(cluster.nodes[members[0]]["http_address"], timeout=40)
            try:
                connection.request("GET", f"/v1/objects/data/large-{index % 4}")
                response = connection.getresponse()
                while time.time() < end_time and (data := response.read(65536)):
                    read_sizes.append(len(data))
            except Exception as error:
                print("download:", repr(error))
            connection.close()
            time.sleep(0.2)

    def append_blob(index):
        result, seconds = cluster.time_command("append", "lab/camera", "--idempotency-key", f"key-{index}", data=os.urandom(1 << 20))
        results.append((round(seconds, 1), result.returncode))

    threads = [threading.Thread(target=download_objects, args=(index,), daemon=True) for index in range(READER_COUNT)]
    for thread in threads:
        thread.start()
    threads = []
    while time.time() < end_time:
        threads.append(threading.Thread(target=append_blob, args=(len(threads),)))
        threads[-1].start()
        time.sleep(8.4 / (LOAD_FRACTION * MEGABITS) / len(chains))
    for thread in threads:
        thread.join()
    cluster.remove_faults()
    epochs = [chain["epoch"] for chain in cluster.get_status()["chains"]]
    print(sys.argv[1:], members, "epochs", [chain["epoch"] for chain in chains], "->", epochs, "slowest", max(results), "failed", sum(r[1] != 0 for r in results), "read_mb", sum(read_sizes) / 1e6)
    has_changed = epochs != [chain["epoch"] for chain in chains]
    if has_changed:
        print(cluster.run_command("epochs", "0").stdout.decode()[-1500:])
    return has_changed


run_script(run_scenario, "--chains", "1")
