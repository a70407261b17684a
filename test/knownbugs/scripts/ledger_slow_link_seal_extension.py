"""On links of 8 Mbit/s, one restart during one 8 MiB append leaves the chain read-only for far more than 15 s.

Every server's egress is limited, so the blob needs 9 s and a link test 0.03 s. The tail restarts while the blob is in flight.
--slow-head limits only the head, to 2 Mbit/s, and restarts nothing: the two healthy servers do not take over.
With --control the blob has 512 KiB. It needs ledger_network.py, and changes only its own network namespace.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import sys
import time

from ledger_network import NetworkCluster, run_script

LIMIT_SECONDS, OBSERVATION_SECONDS = 15, 70


def run_scenario(cluster: NetworkCluster) -> bool:
    is_head_only = "--slow-head" in sys.argv
    cluster.run_json("append", "lab/camera", data=bytes(4096))
    for name in ["server-0"] if is_head_only else ["server-0", "server-1", "server-2"]:
        cluster.limit_egress(name, 2 if is_head_only else 8)
    cluster.start_append("lab/sequencer", 512 << 10 if "--control" in sys.argv else 8 << 20)
    time.sleep(0.4 if "--control" in sys.argv else 1)
    if not is_head_only:
        cluster.kill_nodes("server-2")
        time.sleep(1)
        cluster.start_nodes("server-2")
    start, has_receipt = time.time(), False
    while not has_receipt and time.time() - start < OBSERVATION_SECONDS:
        has_receipt = cluster.run_command("append", "lab/camera", "--timeout", "5s", data=bytes(4096)).returncode == 0
    elapsed = time.time() - start
    print(cluster.run_command("epochs", 0).stdout.decode())
    print(f"expected: a 4 KiB append succeeds within {LIMIT_SECONDS} s")
    print(f"got:      has_receipt={has_receipt} after {elapsed:.1f} s")
    return elapsed > LIMIT_SECONDS


if __name__ == "__main__":
    run_script(run_scenario, "--chains", "1")
