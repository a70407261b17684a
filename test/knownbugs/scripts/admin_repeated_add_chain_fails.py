"""A repeated `add-chain HOST...` fails if the first run left a spare on a host that also got a member (O7).

The three new hosts have 2, 1 and 1 servers. --control gives each one server.
"""
import sys, time, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import HostDeployment, require_success


def run_test(is_control: bool) -> int:
    with HostDeployment(3) as cluster:
        known_names = set(cluster.nodes)
        for index in range(3, 6):
            cluster.hosts[f"h{index}"] = cluster.describe_host(f"h{index}", index)
        cluster.hosts["h3"]["servers"] = 1 if is_control else 2
        require_success(cluster.run_init())
        for name in set(cluster.nodes) - known_names:
            require_success(cluster.format_server(name))
            cluster.start_nodes(name)
        time.sleep(4)
        arguments = ("admin", "add-chain", "h3", "h4", "h5", "--wait", "60s")
        require_success(cluster.run_logged(*arguments))
        result = cluster.run_logged(*arguments)
        print(f"expected: the repetition exits with 0\ngot:      {result.returncode}")
        return int(result.returncode != 0)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
