"""After its disk has thawed, the second member is admitted and removed again for the hang that has ended.

It needs root, for a loop mount in a private mount namespace. --control pauses the process instead of freezing its disk.
Exits with 1 while the bug exists.
"""
import os, signal, sys, time

import disk_faults
import harness


def get_epoch(cluster):
    return cluster.run_json("status", "--json")["chains"][0]["epoch"]


def set_fault(cluster, mount_point, is_active):
    if "--control" in sys.argv:
        cluster.signal_node("server-2", signal.SIGSTOP if is_active else signal.SIGCONT)
    else:
        disk_faults.run_tool("fsfreeze", "-f" if is_active else "-u", mount_point)


def run_scenario(cluster, mount_points):
    cluster.kill_nodes("server-2")
    mount_points.append(disk_faults.move_to_ext4(cluster, "server-2", cluster.nodes["server-2"]["data_directories"][0]))
    cluster.start_nodes("server-2")
    harness.wait_until(lambda: disk_faults.is_healthy(cluster))
    cluster.kill_nodes("server-0")
    cluster.run_json("append", "lab", data=b"first")
    set_fault(cluster, mount_points[0], True)
    cluster.run_command("append", "lab", "--timeout", "8s", data=b"second")
    initial_epoch = get_epoch(cluster)
    set_fault(cluster, mount_points[0], False)
    time.sleep(6)
    epoch_count = get_epoch(cluster) - initial_epoch
    print(*[line for line in open(cluster.directory + "/logs/server-1.log") if "epoch adopted" in line][-6:], sep="")
    print(f"expected at most 2 epochs after the fault (admission and end of repair), got epoch_count={epoch_count}")
    return epoch_count > 2


disk_faults.enter_mount_namespace()
mount_points = []
with harness.Cluster(int(os.environ.get("BASE_PORT", 21600)), "--chains", "1") as cluster:
    try:
        sys.exit(int(run_scenario(cluster, mount_points)))
    finally:
        disk_faults.release_mounts(cluster, mount_points)
