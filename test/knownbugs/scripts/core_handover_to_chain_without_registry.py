"""A chain hands its slots to a chain that cannot reach the registry, and so never learns of the handover.

The three servers of chain 1 reach the registry through TCP proxies, which are then closed. All servers and clients reach each
other, and chain 1 keeps serving. Chain 0 then gets weight 0. Chain 2 is healthy and could take every slot.
With --control the proxies stay open.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import contextlib
import json
import os
import socket
import subprocess
import sys
import threading
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, describe_result, wait_until

BASE_PORT = int(os.environ.get("BASE_PORT", 21100))
NAME_COUNT, SETTLE_SECONDS = 24, 20
proxy_sockets: list[socket.socket] = []


def copy_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def serve_proxy(listener: socket.socket, target_port: int) -> None:
    with contextlib.suppress(OSError):
        while True:
            pair = [listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))]
            proxy_sockets.extend(pair)
            for source, destination in (pair, pair[::-1]):
                threading.Thread(target=copy_bytes, args=(source, destination), daemon=True).start()


def route_through_proxies(cluster: Cluster, servers: list[str]) -> None:
    for index in range(3):
        address, proxy_port = cluster.nodes[f"registry-{index}"]["address"], BASE_PORT + 50 + index
        proxy_sockets.append(socket.create_server(("127.0.0.1", proxy_port)))
        threading.Thread(target=serve_proxy, args=(proxy_sockets[-1], int(address.split(":")[1])), daemon=True).start()
        for server in servers:
            command = cluster.nodes[server]["command"]
            command[command.index(f"registry-{index}={address}")] = f"registry-{index}=127.0.0.1:{proxy_port}"
    cluster.kill_nodes(*servers)
    cluster.start_nodes(*servers)
    wait_until(lambda: b"3 healthy" in cluster.run_command("status").stdout)
    time.sleep(3)


def run_requests(cluster: Cluster, label: str) -> list[subprocess.CompletedProcess[bytes]]:
    """Return the failures of NAME_COUNT new objects, new keys, and reads of streams."""
    requests = [arguments for index in range(NAME_COUNT) for arguments in (
        ("put", "-", f"lab/{label}-{index}"), ("append", "lab/keyed", "--idempotency-key", f"{label}-{index}"), ("cat", f"lab/stream-{index}"))]
    with ThreadPoolExecutor(24) as pool:
        results = pool.map(lambda arguments: cluster.run_command(*arguments, "--timeout", "8s", data=b"frame"), requests)
        return [result for result in results if result.returncode != 0]


def run_scenario(cluster: Cluster) -> bool:
    route_through_proxies(cluster, ["server-3", "server-4", "server-5"])
    for index in range(NAME_COUNT):
        cluster.run_json("append", f"lab/stream-{index}", data=b"frame")
    if "--control" not in sys.argv:
        for proxy_socket in proxy_sockets:
            with contextlib.suppress(OSError):
                proxy_socket.shutdown(socket.SHUT_RDWR)
    assert not run_requests(cluster, "before"), "requests fail before the handover"
    result = cluster.run_command("admin", "set-weight", 0, 0, "--endpoints", cluster.nodes["server-0"]["address"])
    assert result.returncode == 0, describe_result(result)
    time.sleep(SETTLE_SECONDS)
    failures = run_requests(cluster, "after")
    print("handovers:", json.loads(cluster.run_command("admin", "map").stdout).get("handovers"))
    print(cluster.run_command("status").stdout.decode())
    print(f"expected: all {3 * NAME_COUNT} requests succeed {SETTLE_SECONDS} s after set-weight, as they did before it")
    print(f"got:      {len(failures)} fail", sorted({failure.args[1] for failure in failures}), describe_result(failures[0]) if failures else "")
    return bool(failures)


if __name__ == "__main__":
    try:
        with Cluster(BASE_PORT, "--chains", "3") as started_cluster:
            has_bug = run_scenario(started_cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(has_bug))
