"""`append` exits with 1 and does not say that the blob is stored, if it cannot print the receipt. A retry then doubles the blob in `cat`.

--control prints the receipt to /dev/null instead of /dev/full.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, subprocess, sys, traceback

from harness import BINARY, Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv


def run_scenario(cluster: Cluster) -> int:
    with open("/dev/null" if IS_CONTROL else "/dev/full", "wb") as receipts:
        result = subprocess.run([BINARY, "append", "lab1/camera"], input=b"frame", stdout=receipts, stderr=subprocess.PIPE, env=cluster.environment)
    is_visible = cluster.run_command("cat", "lab1/camera").stdout == b"frame"
    print(f"expected: exit code 0, 10, 11 or 130, or the receipt on stderr\ngot:      exit={result.returncode} stderr={result.stderr!r} is_visible={is_visible}")
    return int(is_visible and result.returncode not in (0, 10, 11, 130) and b"lab1/camera/" not in result.stderr)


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
