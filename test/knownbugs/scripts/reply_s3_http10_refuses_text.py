#!/usr/bin/env python3
"""An S3 PUT in HTTP/1.0 must store a text file whose first line is a number, if its Content-MD5 and SHA-256 match (S1, S2).

--control sends the same requests in HTTP/1.1. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import base64, hashlib, os, socket, sys, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 23300))
CONTENTS = {
    "samples.csv": b"".join(b"%d;0.25;ok\r\n" % (1700000000 + index) for index in range(1000)),
    "counts.txt": b"48211\r\n48190\r\n48302\r\n",
}


def run_test(is_control: bool) -> int:
    failure_count = 0
    with harness.Cluster(BASE_PORT, "--chains", "1", "--s3") as cluster:
        address = cluster.nodes["server-0"]["s3_address"]
        host, port = address.split(":")
        for name, content in CONTENTS.items():
            header = (f"PUT /lab/{name} HTTP/{'1.1' if is_control else '1.0'}\r\nHost: {address}\r\nConnection: close\r\n"
                      f"Content-Length: {len(content)}\r\nContent-MD5: {base64.b64encode(hashlib.md5(content).digest()).decode()}\r\n"
                      f"X-Amz-Content-Sha256: {hashlib.sha256(content).hexdigest()}\r\n\r\n")
            with socket.create_connection((host, int(port)), timeout=30) as connection:
                connection.sendall(header.encode() + content)
                response = connection.makefile("rb").read()
            status = response.split()[1].decode()
            print(f"{name}: expected 200, got {status}", response.partition(b"\r\n\r\n")[2])
            assert status in ("200", "400"), response
            failure_count += status != "200" or cluster.run_command("get", f"lab/{name}", "-").stdout != content
    return int(failure_count > 0)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
