"""If every server can send only 3 Mbit/s, a small append waits for over 15 s behind one of 8 MiB.

With --control only the head is limited. It needs ledger_network.py, and changes only its own network namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import sys
import time

from ledger_network import NetworkCluster, run_script

LIMIT_SECONDS = 15


def run_scenario(cluster: NetworkCluster) -> bool:
    for name in ["server-0"] if "--control" in sys.argv else ["server-0", "server-1", "server-2"]:
        cluster.limit_egress(name, 3)
    large_append, longest_seconds = cluster.start_append("lab/sequencer", 8 << 20, "--timeout", "100s"), 0.0
    while large_append.poll() is None:
        time.sleep(1)
        _, elapsed = cluster.time_command("append", "lab/camera", "--timeout", "50s", data=bytes(4096))
        longest_seconds = max(longest_seconds, elapsed)
    print(cluster.run_command("epochs", 0).stdout.decode())
    print(f"expected: each 4 KiB append ends within {LIMIT_SECONDS} s")
    print(f"got:      the slowest took {longest_seconds:.1f} s")
    return longest_seconds > LIMIT_SECONDS


if __name__ == "__main__":
    run_script(run_scenario, "--chains", "1")
