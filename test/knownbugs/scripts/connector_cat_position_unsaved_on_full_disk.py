"""When the output's disk fills, `cat --position-file` records none of the last second's blobs, so the next call repeats them after a torn one.

Needs root. --control gives the disk enough space from the start.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, subprocess, sys, traceback
from pathlib import Path

from harness import BINARY, Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv
BLOB_COUNT = 20
if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", "-u", *sys.argv], dict(os.environ, HAS_MOUNT_NAMESPACE="1"))


def run_scenario(cluster: Cluster) -> int:
    blobs = [bytes([index]) * 100_000 for index in range(BLOB_COUNT)]
    for blob in blobs:
        assert cluster.run_command("append", "lab1/camera", data=blob).returncode == 0
    os.mkdir("output")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + ("16m" if IS_CONTROL else "1m"), "tmpfs", "output"], check=True)
    try:
        exit_codes = []
        for _ in range(2):
            with open("output/frames.bin", "ab") as output:
                command = [BINARY, "cat", "lab1/camera", "--position-file", "position.json"]
                exit_codes.append(subprocess.run(command, env=cluster.environment, stdout=output).returncode)
            subprocess.run(["mount", "-o", "remount,size=16m", "output"], check=True)
        actual = Path("output/frames.bin").read_bytes()
    finally:
        subprocess.run(["umount", "output"], check=False)
    assert exit_codes == [int(not IS_CONTROL), 0], exit_codes
    # One torn blob is tolerated, since only truncating the output could remove it.
    repeated_count = sum(actual.count(blob[:1]) >= 2 * len(blob) for blob in blobs)
    print(f"expected: repeated_count=0 size={sum(map(len, blobs))}\ngot:      repeated_count={repeated_count} size={len(actual)} exit_codes={exit_codes}")
    return int(repeated_count > 0)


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
