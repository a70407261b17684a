"""A fill or check request between servers whose range starts inside a batch marks intact data as damaged for ever.

The cluster has no TLS, so any caller counts as a server. --check sends TypeFetch with the mode "check" instead of TypeFill.
With --control the range starts at a batch boundary.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import json
import os
import socket
import struct
import sys
import time
import traceback

from harness import Cluster, describe_result

BASE_PORT = int(os.environ.get("BASE_PORT", 21600))
TYPE_FILL, TYPE_FETCH = 53, 56


def run_scenario(cluster: Cluster) -> bool:
    blob = os.urandom(100_000)
    receipt = cluster.run_json("append", "lab/camera", data=blob)
    _, number, checksum, _ = receipt["file"].rsplit("/", 1)[1].split(".")
    start = 0 if "--control" in sys.argv else 8192
    body = json.dumps({"log": {"number": int(number, 16), "checksum": int(checksum, 16)}, "range": {"start": start, "end": start + 4096}, "mode": "check"}).encode()
    host, port = cluster.nodes["server-2"]["address"].rsplit(":", 1)
    with socket.create_connection((host, int(port)), 20) as connection:
        connection.sendall(b"CS\x01" + struct.pack("<BIQ", TYPE_FETCH if "--check" in sys.argv else TYPE_FILL, len(body), 1) + body)
        print("response:", connection.recv(4096)[16:])
    time.sleep(2)
    cluster.kill_nodes("server-2")
    cluster.start_nodes("server-2")
    time.sleep(8)
    assert cluster.run_command("read", receipt["file"], 0, len(blob)).stdout == blob
    result = cluster.run_command("verify")
    print(cluster.run_command("status").stdout.decode())
    print("expected: verify finds every copy intact")
    print("got:     ", describe_result(result))
    return result.returncode != 0


if __name__ == "__main__":
    try:
        with Cluster(BASE_PORT, "--chains", "1") as started_cluster:
            has_bug = run_scenario(started_cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    sys.exit(int(has_bug))
