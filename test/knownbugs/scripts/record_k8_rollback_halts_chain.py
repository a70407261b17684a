"""K8: after a rollback of the registry, a lagging server that starts first halts its chain.

server-2 misses epoch 2. Every node stops, and the registry's disks return to a snapshot from epoch 1. server-2 starts
before the other two. With --control all three servers start together.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import json, os, subprocess, sys, time, traceback

from harness import Cluster, describe_result, restore_snapshot, wait_until

REGISTRY, SERVERS = [f"registry-{index}" for index in range(3)], [f"server-{index}" for index in range(3)]


def get_status(cluster):
    result = cluster.run_command("status", "--json")
    return json.loads(result.stdout) if result.returncode == 0 else {"chains": [{"epoch": 0}]}


def run_scenario(cluster):
    cluster.kill_nodes(*REGISTRY)
    for name in REGISTRY:
        subprocess.run(["cp", "-a", "--sparse=always", f"{cluster.directory}/{name}", f"{cluster.root}/{name}.old"], check=True)
    cluster.start_nodes(*REGISTRY)
    cluster.kill_nodes("server-2")
    receipt = cluster.run_json("append", "lab1/a", data=b"epoch two")
    cluster.kill_nodes(*SERVERS[:2], *REGISTRY)
    for name in REGISTRY:
        restore_snapshot(f"{cluster.root}/{name}.old", f"{cluster.directory}/{name}")
    cluster.start_nodes(*REGISTRY)
    cluster.start_nodes("server-2")
    if "--control" not in sys.argv:
        deadline = time.time() + 25
        wait_until(lambda: get_status(cluster)["chains"][0]["epoch"] >= 2 or time.time() > deadline)
    cluster.start_nodes(*SERVERS[:2])
    append = cluster.run_command("append", "lab1/a", "--timeout", "20s", data=b"x")
    read = cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"], "--timeout", "3s")
    print("expected: with every node running, an append and a read of the receipt succeed")
    print(f"got:      append: {describe_result(append)}\n          read: {describe_result(read)}")
    return append.returncode != 0 or read.stdout != b"epoch two"


if __name__ == "__main__":
    try:
        with Cluster(int(os.environ.get("BASE_PORT", 10240)), "--chains", "1") as cluster:
            has_bug = run_scenario(cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(1 if has_bug else 0)
