"""`rotate-authority start --keep-tokens` succeeds, but has no effect after a `start` without the flag (A18).

Expected: the command fails, or the tokens stay valid. --control passes the flag to the first `start` too.
"""
import os, sys, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 17670))


def run_test(is_control):
    with harness.Deployment(BASE_PORT) as cluster:
        token = cluster.create_token("instrument.token", "--role", "append")
        cluster.run_json("admin", "rotate-authority", "start", "--json", *(["--keep-tokens"] if is_control else []))
        result = cluster.run_command("admin", "rotate-authority", "start", "--keep-tokens")
        print("start --keep-tokens:", harness.describe_result(result))
        if result.returncode != 0:
            return 2 if is_control else 0
        for step in ("start", "switch", "finish"):
            cluster.run_json("admin", "rotate-authority", step, "--json")
            if step != "switch":
                cluster.kill_nodes(*cluster.nodes)
                cluster.start_nodes(*cluster.nodes)
                harness.wait_until(lambda: b"1 healthy" in cluster.run_command("status").stdout)
            harness.wait_until(lambda: not any(cluster.run_json("admin", "rotate-authority", step, "--json").values()))
        status, _, body = cluster.send_request("POST", "/v1/append/lab/stream", b"blob", token=token)
        print(f"expected: HTTP 201 for a token from before the rotation\ngot:      HTTP {status} {body!r}")
        return int(status != 201)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
