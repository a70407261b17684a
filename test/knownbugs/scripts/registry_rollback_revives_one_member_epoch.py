"""K8: after a rollback of the registry, the only member of an old epoch serves reads again.

server-2 is paused in its one-member epoch, and the other two form the next one. They stop, and the registry's
disks return to a snapshot from the one-member epoch. --control omits the rollback.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import json, os, signal, subprocess, sys, traceback

from harness import Cluster, describe_result, restore_snapshot, wait_until

REGISTRY, OTHER_SERVERS = [f"registry-{index}" for index in range(3)], ["server-0", "server-1"]


def count_members(cluster):
    result = cluster.run_command("status", "--json")
    return len(json.loads(result.stdout)["chains"][0]["members"]) if result.stdout else 0


def run_scenario(cluster):
    receipt = cluster.run_json("append", "lab1/a", data=b"first")
    cluster.kill_nodes(*OTHER_SERVERS)
    wait_until(lambda: count_members(cluster) == 1)
    cluster.signal_node("server-2", signal.SIGSTOP)
    cluster.kill_nodes(*REGISTRY)
    for name in REGISTRY:
        subprocess.run(["cp", "-a", "--sparse=always", f"{cluster.directory}/{name}", f"{cluster.root}/{name}.old"], check=True)
    cluster.start_nodes(*REGISTRY, *OTHER_SERVERS)
    cluster.run_json("append", "lab1/a", data=b"newer epoch")
    cluster.kill_nodes(*OTHER_SERVERS, *REGISTRY)
    if "--control" not in sys.argv:
        for name in REGISTRY:
            restore_snapshot(f"{cluster.root}/{name}.old", f"{cluster.directory}/{name}")
    cluster.start_nodes(*REGISTRY)
    cluster.signal_node("server-2", signal.SIGCONT)
    read = cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"], "--timeout", "15s")
    print("expected: server-2 serves no read in its old epoch")
    print(f"got:      {describe_result(read)}")
    return read.returncode == 0


if __name__ == "__main__":
    try:
        with Cluster(int(os.environ.get("BASE_PORT", 10260)), "--chains", "1") as cluster:
            has_bug = run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
