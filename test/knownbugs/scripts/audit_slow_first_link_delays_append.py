"""A middle server that receives only 8 Mbit/s is not removed, and the first small append takes over 15 s beside two writers of 8 MiB blobs.

With --control the link has 100 Mbit/s.
It needs ledger_network.py, and changes only its own network namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os
import sys
import threading
import time

from ledger_network import NetworkCluster, run_script, run_shell

MEGABITS_PER_SECOND = 100 if "--control" in sys.argv else 8
WRITER_COUNT = 2
LOAD_SECONDS = 50
LIMIT_SECONDS = 15


def run_scenario(cluster: NetworkCluster) -> bool:
    run_shell(f"tc class add dev lo parent 1: classid 1:10 htb rate {MEGABITS_PER_SECOND}mbit quantum 1500")
    run_shell("tc qdisc add dev lo parent 1:10 pfifo limit 50")
    run_shell(f"nft add rule inet faults shaping tcp dport {cluster.get_port('server-1')} meta priority set 1:10")
    deadline = time.time() + LOAD_SECONDS

    def append_large_blobs() -> None:
        while time.time() < deadline:
            _, elapsed = cluster.time_command("append", "lab/sequencer", data=os.urandom(8 << 20))
            time.sleep(max(0, 5 - elapsed))

    writers = [threading.Thread(target=append_large_blobs) for _ in range(WRITER_COUNT)]
    for writer in writers:
        writer.start()
    durations: list[float] = []
    while time.time() < deadline:
        time.sleep(0.3)
        durations.append(cluster.time_command("append", "lab/camera", data=bytes(4096))[1])
    for writer in writers:
        writer.join()
    print(cluster.run_command("epochs", 0).stdout.decode())
    print(cluster.run_command("status").stdout.decode())
    print(f"expected: each 4 KiB append ends within {LIMIT_SECONDS} s")
    print("got:      the slowest took", *(f"{duration:.1f} s" for duration in sorted(durations)[-3:]))
    return max(durations) > LIMIT_SECONDS


if __name__ == "__main__":
    run_script(run_scenario, "--chains", "1")
