"""`verify` exits with 0 and says "intact" for a server that lacks acknowledged data (O19, G30).

Case 1: the server's machine is destroyed, and its successor has a new name and the same address.
Case 2: the server restarts behind a firewall that drops its outgoing connections. --control leaves the server stopped in both.
"""
import glob, os, shutil, subprocess, sys, time, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import BASE_PORT, HostDeployment, require_success

BLOCKED_GROUP_ID = 4242


def run_case(is_address_reused: bool, is_control: bool) -> bool:
    """Return whether verify succeeds although h2-s0 stores none of the object."""
    with HostDeployment(3) as cluster:
        cluster.kill_nodes("h2-s0")
        cluster.wait_for_status("1 degraded")
        require_success(cluster.run_command("put", "-", "lab/object", data=os.urandom(3_000_000)))
        if is_address_reused:
            shutil.rmtree(cluster.root + "/h2")
            del cluster.hosts["h2"]
            cluster.hosts["h3"] = cluster.describe_host("h3", 2)
            require_success(cluster.run_init())
            started_name = "h3-s0"
            require_success(cluster.format_server(started_name))
        else:
            started_name = "h2-s0"
            cluster.nodes[started_name]["command"][:0] = ["setpriv", "--regid", str(BLOCKED_GROUP_ID), "--clear-groups"]
            rule = f"meta skgid {BLOCKED_GROUP_ID} tcp dport {BASE_PORT}-{BASE_PORT + 199} drop"
            subprocess.run(["nft", "-f", "-"], input=f"table ip trial {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}".encode(), check=True)
        try:
            if not is_control:
                cluster.start_nodes(started_name)
            time.sleep(8)
            is_success = cluster.run_logged("verify").returncode == 0
            return is_success and not glob.glob(f"{cluster.root}/h2/log/*/logs/*/*")
        finally:
            if not is_address_reused:
                subprocess.run(["nft", "delete", "table", "ip", "trial"], check=True)


def run_test(is_control: bool) -> int:
    outcomes = {"reused address": run_case(True, is_control), "firewall": run_case(False, is_control)}
    print(f"expected: verify fails in both cases\ngot:      verify succeeded: {outcomes}")
    return int(any(outcomes.values()))


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
