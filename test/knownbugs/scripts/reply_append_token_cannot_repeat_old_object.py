#!/usr/bin/env python3
"""An append token's repeated `put` of the same bytes must succeed for a b6cd9d4 object whose last blob is under 64 KiB (C47).

--control makes the last blob 64 KiB. Exit code: 1 bug, 0 no bug, 2 setup failure.
"""
import os, sys, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 23700))


def run_test(is_control: bool) -> int:
    with harness.Deployment(BASE_PORT) as cluster:
        token = cluster.create_token("instrument", "--role", "append")
        content = os.urandom((8 << 20) + (65536 if is_control else 100))
        assert cluster.run_command("put", "-", "lab/old", data=content, binary=os.environ["CHAINSTORE_B6CD9D4"]).returncode == 0
        status, _, body = cluster.send_request("PUT", "/v1/objects/lab/old", content, token=token)
        print(f"repeated HTTP PUT: expected 201, got {status} {body[:250]!r}")
        result = cluster.run_command("put", "-", "lab/old", "--token-file", "instrument", data=content)
        print(f"repeated `put`: expected exit=0, got {harness.describe_result(result)}")
        return int(status not in (200, 201) or result.returncode != 0)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
