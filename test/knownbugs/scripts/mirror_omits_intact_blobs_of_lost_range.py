"""Intact blobs in a segment's batch that was declared lost are never mirrored.

One block of one blob is damaged on all servers before a mirror is enabled. Other blobs share its batch.

--control leaves the damage out.
"""
import glob, json, os, signal, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor

import harness
from pack_faults import damage_blocks
from scenarios import run_script

BASE_PORT = int(os.environ.get("BASE_PORT", 12950))
SERVERS = ["server-0", "server-1", "server-2"]
STORE_FLAGS = ["--store", "store", "--key-file", "mirror.key"]


def append_in_shared_batches(cluster: harness.Cluster, blobs: list[bytes]) -> list[dict[str, str]]:
    with ThreadPoolExecutor(len(blobs)) as executor:
        cluster.signal_node("server-0", signal.SIGSTOP)
        responses = executor.map(lambda blob: cluster.send_request("POST", "/v1/append/lab", blob, server="server-1"), blobs)
        time.sleep(0.7)
        cluster.signal_node("server-0", signal.SIGCONT)
        return [json.loads(response[-1]) for response in responses]


def lose_block(cluster: harness.Cluster, blobs: list[bytes]) -> None:
    pids = [cluster.nodes[name]["pid"] for name in SERVERS]
    cluster.kill_nodes(*SERVERS)
    harness.wait_until(lambda: all(len(glob.glob(f"/proc/{pid}/task/*")) <= 1 for pid in pids))
    for path in glob.glob(f"{cluster.directory}/server-*/*/logs/*/*.log"):
        with open(path, "rb") as file:
            stored = file.read()
        positions = sorted(stored.find(blob[:64]) for blob in blobs)
        damage_blocks(path, positions[len(positions) // 2] + 100_000)
    cluster.start_nodes(*SERVERS)
    harness.wait_until(lambda: cluster.run_command("verify").returncode == 14, 90)
    harness.wait_until(lambda: cluster.run_command("admin", "declare-lost", "range", 0).returncode == 0, 60)
    harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout, 60)


def mirror_cluster(cluster: harness.Cluster) -> None:
    os.mkdir(f"{cluster.root}/store")
    for arguments in ["create-key", "mirror.key"], ["create-key", "escrow.key"], ["enable", "--escrow-key-file", "escrow.key", *STORE_FLAGS]:
        result = cluster.run_command("mirror", *arguments)
        assert result.returncode == 0, harness.describe_result(result)
    agent = subprocess.Popen([cluster.binary, "mirror", "run", *STORE_FLAGS], env=cluster.environment, cwd=cluster.root)
    try:
        result = cluster.run_command("mirror", "wait", "--wait", "60s", "--allow-incomplete-mirror")
        assert result.returncode == 0, harness.describe_result(result)
    finally:
        agent.kill()
        agent.wait()


def run_scenario() -> bool:
    with harness.Cluster(BASE_PORT, "--chains", "1", "--archive-disks", "1") as cluster:
        blobs = [os.urandom(200_000) for _ in range(12)]
        receipts = append_in_shared_batches(cluster, blobs)
        if "--control" not in sys.argv:
            lose_block(cluster, blobs)
        mirror_cluster(cluster)
        omitted_count = 0
        for receipt, blob in zip(receipts, blobs):
            location = [receipt["file"], receipt["offset"], receipt["length"]]
            is_readable = cluster.run_command("read", *location).stdout == blob
            omitted_count += is_readable and cluster.run_command("mirror", "read", *location, *STORE_FLAGS).stdout != blob
        print(f"expected: the mirror has each blob that the cluster reads\ngot:      it lacks {omitted_count}")
        return omitted_count > 0


run_script(run_scenario)
