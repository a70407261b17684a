"""`declare-lost server` accepts a running spare, whose name can then be reused, and a running server with an expired certificate (O16).

--control names a running member with a valid certificate instead, which is refused.
"""
import sys, time, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import HostDeployment, require_success


def run_test(is_control: bool) -> int:
    with HostDeployment(4, spare_count=1) as cluster:
        member = cluster.list_chains()[0][2]
        accepted = []
        if not is_control:
            spare = cluster.run_json("admin", "map")["spares"][0]["name"]
            if cluster.run_logged("admin", "declare-lost", "server", spare).returncode == 0:
                accepted.append("running spare")
                if cluster.run_logged("admin", "add-spare", spare).returncode == 0:
                    accepted.append("reuse of its name")
            require_success(cluster.run_command("admin", "renew-certificates", member, "--lifetime", "6s"))
            time.sleep(2)
            require_success(cluster.run_command("status"))
            time.sleep(12)
            cluster.run_logged("status")
        assert harness.is_running(cluster.nodes[member]["pid"])
        if cluster.run_logged("admin", "declare-lost", "server", member).returncode == 0:
            accepted.append("running member")
        print(f"expected: every command is refused\ngot:      accepted={accepted}")
        return int(bool(accepted))


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
