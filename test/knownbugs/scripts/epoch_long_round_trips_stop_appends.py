"""If every link between a chain's servers has a round trip of 2.4 s, the chain takes no appends.

A TUN device in the script's own network namespace delays the packets. With --control the round trip is 0.2 s.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import sys
import time

from ledger_network import NetworkCluster, run_script
from link_delay import delay_server_links

ROUND_TRIP_SECONDS = 0.2 if "--control" in sys.argv else 2.4


def run_scenario(cluster: NetworkCluster) -> bool:
    delay_server_links(cluster, ROUND_TRIP_SECONDS)
    time.sleep(15)
    result, elapsed = cluster.time_command("append", "lab/camera", "--timeout", "15s", data=bytes(100))
    print(cluster.run_command("epochs", 0).stdout.decode())
    print("expected: an append succeeds 15 s after the delay has started")
    print(f"got:      exit={result.returncode} after {elapsed:.1f} s: {result.stderr!r}")
    assert result.returncode != 0 or elapsed >= ROUND_TRIP_SECONDS, "the links have no delay"
    return result.returncode != 0


if __name__ == "__main__":
    run_script(run_scenario, "--chains", "1")
