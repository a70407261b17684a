"""A middle member with a link of 16 Mbit/s commits each blob of 1 MiB in under 1 s, so it stays while 60 of them wait.

It needs ledger_network.py, and changes only its own network namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os
from concurrent.futures import ThreadPoolExecutor

from ledger_network import NetworkCluster, run_script, run_shell

LIMIT_SECONDS = 15
MEGABITS = 16
APPEND_COUNT = 60


def run_scenario(cluster: NetworkCluster) -> bool:
    middle = cluster.get_status()["chains"][0]["members"][1]["name"]
    run_shell(f"tc class replace dev lo parent 1: classid 1:9 htb rate {MEGABITS}mbit quantum 1500")
    run_shell("tc qdisc replace dev lo parent 1:9 pfifo limit 100")
    run_shell(f"nft add rule inet faults shaping tcp dport {cluster.get_port(middle)} meta priority set 1:9")
    run_shell(f"nft add rule inet faults shaping ct mark {cluster.get_group_id(middle)} ct direction reply meta priority set 1:9")
    cluster.limit_egress(middle, MEGABITS)

    def time_append(index: int) -> float:
        return cluster.time_command("append", f"lab/{index}", "--idempotency-key", "key", data=os.urandom(1 << 20))[1]

    longest_seconds = max(ThreadPoolExecutor(APPEND_COUNT).map(time_append, range(APPEND_COUNT)))
    print(f"expected: each append ends within {LIMIT_SECONDS} s")
    print(f"got:      the slowest took {longest_seconds:.1f} s")
    return longest_seconds > LIMIT_SECONDS


if __name__ == "__main__":
    run_script(run_scenario, "--chains", "1")
