"""The write peaks, from which `status` computes its capacity warning, vanish when all servers of a chain restart."""
import os, sys

import harness

SERVERS = ("server-0", "server-1", "server-2")


def has_peak(cluster):
    return b'"peak_rates"' in cluster.run_command("status", "--json").stdout


def append_and_check_peak(cluster):
    cluster.run_json("append", "lab/camera", data=os.urandom(1 << 20))
    return has_peak(cluster)


with harness.Cluster(21000, "--chains", "1") as cluster:
    harness.wait_until(lambda: append_and_check_peak(cluster))
    cluster.kill_nodes(*SERVERS)
    cluster.start_nodes(*SERVERS)
    harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout)
    is_kept = has_peak(cluster)
    print(f"expected the peak after the restart, got is_kept={is_kept}")
    sys.exit(int(not is_kept))
