#!/usr/bin/env python3
"""During a rolling upgrade from 785233b, an append token's repeated HTTP PUT of the same bytes must succeed (U2, C47).

The object was stored by a b6cd9d4 client, so it has no SHA-256. Only the server that gets the PUT is upgraded.
--control restarts that server with 785233b. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import os, subprocess, sys, tempfile, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 23400))


def build_release(commit: str, directory: str) -> str:
    subprocess.run(f"git -C {os.environ['CHAINSTORE_SOURCE']} archive {commit} | tar -x -C {directory}", shell=True, check=True)
    subprocess.run(["go", "build", "-o", "old-chainstore", "./cmd/chainstore"], cwd=directory, check=True)
    return directory + "/old-chainstore"


def run_test(is_control: bool) -> int:
    with tempfile.TemporaryDirectory() as directory:
        old_binary = os.environ.get("CHAINSTORE_785233B") or build_release("785233b", directory)
        with harness.Deployment(BASE_PORT, binary=old_binary) as cluster:
            token = cluster.create_token("instrument", "--role", "append")
            contents = {f"lab/object-{size}": os.urandom(size) for size in (1000, 1 << 20)}
            for name, content in contents.items():
                assert cluster.run_command("put", "-", name, data=content, binary=os.environ["CHAINSTORE_B6CD9D4"]).returncode == 0
            cluster.kill_nodes("localhost-s2")
            cluster.start_nodes("localhost-s2", binary=old_binary if is_control else harness.BINARY)
            time.sleep(3)
            harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout)
            failure_count = 0
            for name, content in contents.items():
                status, _, body = cluster.send_request("PUT", "/v1/objects/" + name, content, server="localhost-s2", token=token)
                print(f"repeated PUT of {name}: expected 200 or 201, got {status} {body[:250]!r}")
                failure_count += status not in (200, 201)
            return int(failure_count > 0)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
