"""After the only disk of one server fails, `verify` exits with `data lost`, although both other servers are intact (O19, L1).

--control stops that server instead, and verify then says `unavailable`.
"""
import os, shutil, sys, time, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import HostDeployment, require_success

DATA_LOST_EXIT_CODE = 14


def run_test(is_control: bool) -> int:
    with HostDeployment(3) as cluster:
        content = os.urandom(3_000_000)
        require_success(cluster.run_command("put", "-", "lab/object", data=content))
        if is_control:
            cluster.kill_nodes("h2-s0")
        shutil.rmtree(cluster.root + "/h2")
        time.sleep(8)
        require_success(cluster.run_command("append", "lab/stream", data=b"later"))
        result = cluster.run_logged("verify")
        assert cluster.run_command("get", "lab/object", "-").stdout == content
        print(f"expected: any exit code but {DATA_LOST_EXIT_CODE}, because every byte has two intact copies\ngot:      {result.returncode}")
        return int(result.returncode == DATA_LOST_EXIT_CODE)


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
