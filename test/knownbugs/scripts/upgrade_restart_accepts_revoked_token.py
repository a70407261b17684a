"""A restarted server accepts a token that was revoked while it was down, for 6 to 12 s (A9).

The server is drained for maintenance, and returns while the two other servers of its chain are down.
It reaches the registry all the time, but delays its first poll. --control leaves its peers running.
"""
import os, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 17960))


def run_test(is_control):
    with harness.Deployment(BASE_PORT, server_count=6) as cluster:
        *peers, server = [entry["name"] for entry in cluster.run_json("admin", "map", "--json")["chains"][0]["servers"]]
        receipts = (cluster.run_json("append", f"lab/{index}", "--json", data=b"content") for index in range(100))
        receipt = next(receipt for receipt in receipts if receipt["file"].rsplit("/", 1)[1].startswith("0001."))
        token = cluster.create_token("analyst.token", "--role", "read")
        cluster.run_json("admin", "drain", server, "--json")
        time.sleep(1)
        cluster.kill_nodes(server)
        cluster.run_json("admin", "token", "revoke", "analyst.token", "--json")
        time.sleep(6)
        if not is_control:
            cluster.kill_nodes(*peers)
        cluster.start_nodes(server)
        first_response_time, accepted_seconds, status = None, [], None
        deadline = time.time() + 30
        while status != 401 and time.time() < deadline:
            try:
                status = cluster.send_request("GET", "/v1/files/" + receipt["file"], server=server, token=token)[0]
            except ConnectionError:
                continue
            first_response_time = first_response_time or time.time()
            if status == 200:
                accepted_seconds.append(time.time() - first_response_time)
            time.sleep(0.05)
        assert first_response_time, "the server did not start"
        last_seconds = max(accepted_seconds, default=0)
        print("expected: the revoked token is refused within 5 s of the server's first response")
        print(f"got:      {len(accepted_seconds)} reads with HTTP 200, the last after {last_seconds:.1f} s")
        return int(last_seconds > 5)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
