"""Two clusters without TLS. One machine of cluster A is retired, and cluster B gets its addresses.

Case "client": commands that list A's three servers answer from cluster B.
Case "registry": A's registry nodes, restarted one at a time, delete their data and evict B's nodes.
--control leaves the retired addresses unused. Name one case as an argument to run only that.
"""
import collections, os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 14300))
IS_CONTROL = "--control" in sys.argv
REGISTRY_NODES = ["registry-0", "registry-1", "registry-2"]


def read_log(cluster, name):
    return open(f"{cluster.directory}/logs/{name}.log").read()


def get_peer_address(cluster, name):
    command = cluster.nodes[name]["command"]
    return next(word.split("=")[1] for index, word in enumerate(command) if command[index - 1] == "--peers" and word.startswith(name + "="))


def holds_cluster(cluster, name, cluster_id):
    """Report whether any file of the registry node contains a key of cluster_id."""
    key = f"/chainstore/v1/{cluster_id}/".encode()
    for directory, _, files in os.walk(f"{cluster.directory}/{name}"):
        for file in files:
            try:
                if key in open(os.path.join(directory, file), "rb").read():
                    return True
            except OSError:
                pass
    return False


def check_client(a, b):
    a.run_json("put", "-", "lab1/reads.bam", "--json", data=b"stored in A")
    a.kill_nodes("server-2")
    if not IS_CONTROL:
        b.kill_nodes("server-2")
        command = b.nodes["server-2"]["command"]
        command[command.index("--listen") + 1] = a.nodes["server-2"]["address"]
        b.start_nodes("server-2")
    time.sleep(3)
    exit_codes = collections.Counter(a.run_command("get", "lab1/reads.bam", "-").returncode for _ in range(30))
    stored = [f"lab1/new-{index}" for index in range(30) if a.run_command("put", "-", f"lab1/new-{index}", data=b"new").returncode == 0]
    missing = [name for name in stored if a.send_request("GET", "/v1/objects/" + name)[0] == 404]
    print(f"client: expected no exit code 3 (not found) from 30 gets of a stored object, got {dict(exit_codes)}")
    print(f"client: expected all {len(stored)} objects whose put exited with 0 in cluster A, got {len(missing)} missing")
    return exit_codes[3] > 0 or bool(missing)


def check_registry(a, b):
    a_id, b_id = a.description["cluster_id"], b.description["cluster_id"]
    a.kill_nodes("registry-2")
    if not IS_CONTROL:
        # B's third node moves to the address, and B's nodes restart one at a time with the new --peers.
        old_address, new_address = get_peer_address(b, "registry-2"), get_peer_address(a, "registry-2")
        for name in reversed(REGISTRY_NODES):
            promotion_count = read_log(b, name).count("is a voter")
            b.kill_nodes(name)
            b.nodes[name]["command"] = [word.replace(old_address, new_address) for word in b.nodes[name]["command"]]
            b.start_nodes(name)
            harness.wait_until(lambda: read_log(b, name).count("is a voter") > promotion_count)
            time.sleep(1)
    assert all(holds_cluster(a, name, a_id) for name in REGISTRY_NODES[:2])
    for name in REGISTRY_NODES[:2]:
        a.kill_nodes(name)
        a.start_nodes(name)
        time.sleep(12)
    own_count = sum(holds_cluster(a, name, a_id) for name in REGISTRY_NODES[:2])
    foreign_count = sum(holds_cluster(a, name, b_id) for name in REGISTRY_NODES[:2])
    eviction_count = sum(read_log(b, name).count("etcd stopped") for name in REGISTRY_NODES)
    print(f"registry: expected 2 running nodes of A with A's data and 0 with B's, got {own_count} and {foreign_count}")
    print(f"registry: expected 0 evictions of B's nodes, got {eviction_count}")
    a.kill_nodes("server-1")
    result = a.run_command("append", "lab1/camera", "--timeout", "20s", data=b"frame")
    print(f"registry: append to A after one server died: expected exit=0, got {harness.describe_result(result)}")
    return own_count < 2 or foreign_count > 0 or eviction_count > 0 or result.returncode != 0


def main():
    checks = {"client": check_client, "registry": check_registry}
    has_failed = False
    for case in [name for name in checks if name in sys.argv] or checks:
        with harness.Cluster(BASE_PORT, "--chains", "1") as a, harness.Cluster(BASE_PORT + 20, "--chains", "1") as b:
            has_failed |= checks[case](a, b)
    return int(has_failed)


try:
    sys.exit(main())
except Exception:
    traceback.print_exc()
    sys.exit(2)
