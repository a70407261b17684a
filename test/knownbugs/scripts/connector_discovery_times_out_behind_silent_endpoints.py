"""With 59 silent endpoints and a working one, appends fail after the whole 30 s timeout, although the cluster is healthy.

--control closes the 59 ports, so that they refuse connections.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import concurrent.futures, os, socket, sys, traceback

from harness import Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv
COMMAND_COUNT = 16


def run_scenario(cluster: Cluster) -> int:
    ports = range(BASE_PORT + 100, BASE_PORT + 159)
    listeners = [] if IS_CONTROL else [socket.create_server(("127.0.0.1", port)) for port in ports]
    cluster.environment["CHAINSTORE_ENDPOINTS"] = ",".join([cluster.description["endpoints"][0], *(f"127.0.0.1:{port}" for port in ports)])
    with concurrent.futures.ThreadPoolExecutor(COMMAND_COUNT) as executor:
        exit_codes = list(executor.map(lambda _: cluster.run_command("append", "lab1/camera", data=b"frame").returncode, range(COMMAND_COUNT)))
    print(f"silent_count={len(listeners)}: expected only exit code 0, got {exit_codes}")
    return int(any(exit_codes))


def main() -> int:
    with Cluster(BASE_PORT, "--chains", "1") as cluster:
        cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
        os.chdir(cluster.root)
        return run_scenario(cluster)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
