#!/usr/bin/env python3
"""The remainder of suspect_lone_survivor_mark_causes_data_lost, with two log disks per server.

One log disk of the middle is unmounted while an epoch starts. It returns intact, and `status` is healthy. Later the middle and the tail
are killed with an append in flight, and the head loses its disks. That append never had a receipt, and no byte is damaged.
Expected: listings, new objects and new keys work again.
The bug: the returned disk never gets a mark file of the epoch, so the middle is no bound. They fail with `data lost`.
--control returns the disk before the epoch starts.
"""
import os, shutil, signal, sys, time, traceback

import harness

IS_CONTROL = "--control" in sys.argv
PROOF_COMMANDS = [["ls", "-r", "lab/"], ["cat", "lab/camera"], ["append", "lab/camera", "--idempotency-key", "new"], ["put", "-", "lab/new", "--size", "4"]]


def run_scenario():
    with harness.Cluster(24000, "--chains", "1", "--disks", "2") as cluster:
        def wait_for_status(text):
            harness.wait_until(lambda: text in cluster.run_command("status").stdout, 60)

        def start_new_epoch():
            cluster.kill_nodes("server-2")
            wait_for_status(b"server-1:tail")
            cluster.start_nodes("server-2")
            wait_for_status(b"server-2:tail")

        cluster.run_json("append", "lab/camera", data=b"saved")
        disk = cluster.nodes["server-1"]["data_directories"][1]
        os.rename(disk, disk + ".unmounted")
        wait_for_status(b"is failed")
        if not IS_CONTROL:
            start_new_epoch()
            # This opens the epoch's segment on the other disk.
            cluster.run_json("append", "lab/camera", data=b"saved")
        os.rename(disk + ".unmounted", disk)
        wait_for_status(b"1 healthy")
        if IS_CONTROL:
            start_new_epoch()
            wait_for_status(b"1 healthy")
        cluster.run_json("append", "lab/camera", data=b"saved")
        time.sleep(10)
        print("mark files of server-1:", [os.listdir(path + "/marks") for path in cluster.nodes["server-1"]["data_directories"]])

        for name in "server-1", "server-2":
            cluster.signal_node(name, signal.SIGSTOP)
        result = cluster.run_command("append", "lab/camera", "--endpoints", cluster.nodes["server-0"]["address"], "--timeout", "1s", data=b"without a receipt")
        assert result.returncode != 0, "the append has a receipt"
        cluster.kill_nodes("server-1", "server-2")
        wait_for_status(b"server-0:only")
        cluster.kill_nodes("server-0")
        for path in cluster.nodes["server-0"]["data_directories"]:
            shutil.rmtree(path)
        cluster.start_nodes("server-1", "server-2")
        harness.wait_until(lambda: cluster.run_command("append", "lab/camera", "--timeout", "2s", data=b"later").returncode == 0)
        cluster.start_nodes("server-0")
        time.sleep(20)

        print(cluster.run_command("epochs", 0).stdout.decode())
        results = [cluster.run_command(*arguments, "--timeout", "10s", data=b"data") for arguments in PROOF_COMMANDS]
        print("expected: exit=0 for each command")
        for arguments, result in zip(PROOF_COMMANDS, results):
            print("got:     ", *arguments, harness.describe_result(result))
        return any(result.returncode != 0 for result in results)


if __name__ == "__main__":
    try:
        sys.exit(int(run_scenario()))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
