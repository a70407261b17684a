"""At a round trip of 1.2 s, the epoch changes after a restart can delay an append by over 15 s (P5).

A TUN device in the script's own network namespace delays the packets. With --control the round trip is 0.2 s.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os
import sys
import threading
import time

from ledger_network import NetworkCluster, run_script
from link_delay import delay_server_links

ROUND_TRIP_SECONDS = 0.2 if "--control" in sys.argv else float(os.environ.get("ROUND_TRIP_SECONDS", 1.2))


def run_scenario(cluster: NetworkCluster) -> bool:
    delay_server_links(cluster, ROUND_TRIP_SECONDS)
    time.sleep(12)
    stopped, appends = threading.Event(), []

    def run_writer() -> None:
        while not stopped.wait(0.3):
            result, elapsed = cluster.time_command("append", "lab/camera", data=os.urandom(4096))
            appends.append((time.time() - elapsed, time.time(), result.returncode))

    writers = [threading.Thread(target=run_writer) for _ in range(3)]
    for writer in writers:
        writer.start()
        time.sleep(0.5)
    time.sleep(8)
    cluster.kill_nodes("server-1")
    cluster.start_nodes("server-1")
    restart_time = time.time()
    time.sleep(40)
    stopped.set()
    for writer in writers:
        writer.join()
    epochs = cluster.run_command("epochs", 0).stdout.decode()
    delay = max(end - max(start, restart_time) for start, end, _ in appends)
    print(epochs)
    print("expected: no epoch of server-1 alone, and no append waits over 15 s after the restart")
    print(f"got:      alone={'server-1:only' in epochs} longest_wait={delay:.1f} s failures={sum(code != 0 for *_, code in appends)}")
    return "server-1:only" in epochs or delay > 15


if __name__ == "__main__":
    run_script(run_scenario, "--chains", "1")
