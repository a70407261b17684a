"""One flipped bit in a server's `cluster-map` blocks `rebuild-registry` on a secure cluster (O23, C54).

The server runs and has all its data, but it can get a map only from the empty registry, and without a
map it refuses the admin token. --control leaves the file intact.
"""
import os, shutil, sys, time, traceback

import harness

BASE_PORT = int(os.environ.get("BASE_PORT", 17930))
REGISTRY_NODES = ["registry-0", "registry-1", "registry-2"]
SERVER = "localhost-s0"


def run_test(is_control):
    with harness.Deployment(BASE_PORT) as cluster:
        cluster.run_json("put", "-", "lab/object", "--json", data=b"content")
        if not is_control:
            with open(f"{cluster.root}/data/{SERVER}/cluster-map", "r+b") as file:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 60)[0] ^ 1]), 60)
        # "Move the registry" in docs/runbook.md also restarts every server while the registry is empty.
        cluster.kill_nodes(SERVER, *REGISTRY_NODES)
        for name in REGISTRY_NODES:
            shutil.rmtree(f"{cluster.root}/data/{name}")
        cluster.start_nodes(SERVER, *REGISTRY_NODES)
        for _ in range(3):
            time.sleep(8)
            result = cluster.run_command("admin", "rebuild-registry", "--wait", "30s")
            if result.returncode == 0:
                break
        assert harness.is_running(cluster.nodes[SERVER]["pid"])
        print(f"expected: exit=0, because every server runs with all its disks\ngot:      {harness.describe_result(result)}")
        print("append:  ", harness.describe_result(cluster.run_command("append", "lab/stream", "--timeout", "16s", data=b"content")))
        return int(result.returncode != 0)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
