"""`verify` beside concurrent reads of a pack with 1 MiB of damage on every server makes healthy archive disks `failed`."""
import concurrent.futures, glob, json, os, sys, threading, time
from typing import Any

import harness

SERVERS = ["server-0", "server-1", "server-2"]

with harness.Cluster(22000, "--chains", "1", "--archive-disks", "2") as cluster:
    def append_blob(index: int) -> dict[str, Any]:
        status, _, body = cluster.send_request("POST", f"/v1/append/lab/p{index}", os.urandom(4096))
        assert status == 201, body
        return json.loads(body)

    def list_packs(name: str) -> list[str]:
        return sorted(glob.glob(f"{cluster.directory}/{name}/*/logs/*/*.pack"), key=os.path.basename)

    def list_failures() -> list[str]:
        return [line for name in SERVERS for line in open(f"{cluster.directory}/logs/{name}.log") if "disk failed" in line]

    def read_blob(receipt: dict[str, Any]) -> None:
        if time.time() < deadline:
            cluster.run_command("read", receipt["file"], receipt["offset"], receipt["length"], "--timeout", "3s")

    def start_servers() -> None:
        cluster.start_nodes(*SERVERS)
        time.sleep(1)
        harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout)

    cluster.kill_nodes(*SERVERS)
    for name in SERVERS:
        cluster.nodes[name]["command"] += ["--segment-size", "1MiB", "--pack-size", "16MiB"]
    start_servers()
    with concurrent.futures.ThreadPoolExecutor(32) as pool:
        receipts = sorted(pool.map(append_blob, range(3000)), key=lambda receipt: receipt["file"])
    for _ in range(8):
        cluster.send_request("POST", "/v1/append/zz", os.urandom(1 << 20))
    harness.wait_until(lambda: all(map(list_packs, SERVERS)))
    time.sleep(5)
    cluster.kill_nodes(*SERVERS)
    for name in SERVERS:
        with open(list_packs(name)[0], "r+b") as file:
            file.seek(1 << 20)
            file.write(bytes(1 << 20))
    start_servers()
    threading.Thread(target=cluster.run_command, args=("verify",), daemon=True).start()
    deadline = time.time() + 20
    with concurrent.futures.ThreadPoolExecutor(48) as pool:
        while time.time() < deadline and not list_failures():
            list(pool.map(read_blob, receipts[240:480]))
    failures = list_failures()
    print("expected: no failed disk; got:", *failures)
sys.exit(int(bool(failures)))
