"""`verify` says "intact" and repairs nothing if the identities, projections and cluster map of a server are damaged (O19, C54, C60).

The server then cannot restart. --control damages a segment instead, which verify repairs.
"""
import glob, os, sys, time, traceback

import harness
from secure_hosts import BASE_PORT, HostDeployment, require_success
from secure_hosts import HostDeployment, require_success


def flip_bit(path: str, offset: int) -> None:
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        os.fsync(file.fileno())


def read_file(path: str) -> bytes:
    with open(path, "rb") as file:
        return file.read()


def run_test(is_control: bool) -> int:
    with HostDeployment(3) as cluster:
        require_success(cluster.run_command("put", "-", "lab/object", data=os.urandom(1_000_000)))
        time.sleep(2)
        patterns = ["logs/*/*.log"] if is_control else ["identity", "identity.copy", "cluster-map", "projections/*"]
        paths = [path for pattern in patterns for path in glob.glob(f"{cluster.root}/h2/log/h2-s0/{pattern}")]
        assert len(paths) >= len(patterns), paths
        for path in paths:
            flip_bit(path, min(os.path.getsize(path) // 2, 500_000))
        damaged_contents = {path: read_file(path) for path in paths}
        result = cluster.run_logged("verify")
        unrepaired = [] if is_control else [os.path.basename(path) for path in paths if read_file(path) == damaged_contents[path]]
        cluster.kill_nodes("h2-s0")
        cluster.start_nodes("h2-s0")
        time.sleep(4)
        is_running = harness.is_running(cluster.nodes["h2-s0"]["pid"])
        print(open(cluster.directory + "/logs/h2-s0.log").readlines()[-1])
        print("expected: verify repairs the files or fails, and the server restarts")
        print(f"got:      exit={result.returncode} unrepaired={unrepaired} is_running={is_running}")
        return int(result.returncode == 0 and (bool(unrepaired) or not is_running))


if __name__ == "__main__":
    try:
        exit_code = run_test("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
