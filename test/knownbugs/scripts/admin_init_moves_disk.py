"""A repeated `init` gives a server's disk to another server, and restoring the cluster file does not undo it (O3).

The host has two servers and two disks. `init` runs once with `servers = 1`, and then with the original file. --control omits the first run.
"""
import os, sys, time, tomllib, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import HostDeployment, require_success


def read_directories(cluster: HostDeployment, name: str) -> list[str]:
    with open(cluster.nodes[name]["command"][-1], "rb") as file:
        return [os.path.relpath(path, cluster.root) for path in tomllib.load(file)["data-dir"]]


def run_test(is_control: bool) -> int:
    deployment = HostDeployment(3)
    for name, keys in deployment.hosts.items():
        keys.update(servers=2, disks=[f"{deployment.root}/{name}/disk{index}" for index in range(2)])
    with deployment as cluster:
        require_success(cluster.run_command("put", "-", "lab/object", data=b"saved"))
        names = ("h1-s0", "h1-s1")
        expected = {name: read_directories(cluster, name) for name in names}
        if not is_control:
            cluster.hosts["h1"]["servers"] = 1
            print(harness.describe_result(cluster.run_init()))
            cluster.hosts["h1"]["servers"] = 2
        print(require_success(cluster.run_init()).stdout.decode())
        actual = {name: read_directories(cluster, name) for name in names}
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        time.sleep(5)
        is_running = harness.is_running(cluster.nodes["h1-s1"]["pid"])
        print(open(cluster.directory + "/logs/h1-s1.log").readlines()[-1])
        cluster.run_logged("status")
        print(f"expected: {expected}, and h1-s1 restarts\ngot:      {actual}, is_running={is_running}")
        return int(actual != expected or not is_running)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
