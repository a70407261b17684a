"""With a deployment directory from a backup that predates `init-registry`, `init` changes a running server's address (O3).

The backup still has first-map.json. --control restores a backup that was taken after `init-registry`.
"""
import shutil, sys, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import HostDeployment, require_success


def run_test(is_control: bool) -> int:
    with HostDeployment(3) as cluster:
        require_success(cluster.run_command("put", "-", "lab/object", data=b"saved"))
        if not is_control:
            shutil.rmtree(cluster.root + "/deployment")
            shutil.copytree(cluster.root + "/backup", cluster.root + "/deployment")
        cluster.hosts["h2"]["port"] += 20
        result = cluster.run_init()
        print("init:", result.returncode, (result.stdout + result.stderr).decode())

        cluster.kill_nodes("registry-0")
        shutil.rmtree(cluster.root + "/registry")
        cluster.start_nodes("registry-0")
        registry_result = cluster.run_logged("admin", "init-registry")
        print("expected: init refuses the new address, and init-registry refuses the emptied registry")
        print(f"got:      exit codes {result.returncode} and {registry_result.returncode}")
        return int(result.returncode == 0 or registry_result.returncode == 0)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
