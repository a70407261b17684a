"""A resumed `cat --json --position-file >> FILE` continues a torn line, so an acknowledged blob is in no valid line of FILE. It exits with 0.

A full disk tears the line here, because that is deterministic. A power loss of the client's machine does the same.
Needs root. --control gives the disk enough space from the start.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import base64, json, os, subprocess, sys, traceback
from pathlib import Path

from harness import BINARY, Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv
if not os.environ.get("HAS_MOUNT_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-m", sys.executable, "-B", "-u", *sys.argv], dict(os.environ, HAS_MOUNT_NAMESPACE="1"))


def run_cat(cluster: Cluster) -> int:
    with open("output/frames.jsonl", "ab") as output:
        command = [BINARY, "cat", "lab1/camera", "--json", "--position-file", "position.json"]
        return subprocess.run(command, env=cluster.environment, stdout=output).returncode


def run_scenario(cluster: Cluster) -> int:
    blobs = [os.urandom(500_000) for _ in range(3)]
    os.mkdir("output")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=" + ("16m" if IS_CONTROL else "1m"), "tmpfs", "output"], check=True)
    try:
        exit_codes = []
        for index, blob in enumerate(blobs):
            assert cluster.run_command("append", "lab1/camera", data=blob).returncode == 0
            if index == 2:
                subprocess.run(["mount", "-o", "remount,size=16m", "output"], check=True)
            exit_codes.append(run_cat(cluster))
        lines = Path("output/frames.jsonl").read_bytes().splitlines()
    finally:
        subprocess.run(["umount", "output"], check=False)
    assert exit_codes[:2] == [0, int(not IS_CONTROL)], exit_codes
    actual = []
    for line in lines:
        try:
            actual.append(base64.b64decode(json.loads(line)["data"]))
        except ValueError:
            print(f"a line of {len(line)} bytes is not JSON")
    missing_indexes = [index for index, blob in enumerate(blobs) if blob not in actual]
    print(f"expected: missing_indexes=[], or a last exit code other than 0\ngot:      missing_indexes={missing_indexes} exit_codes={exit_codes}")
    return int(bool(missing_indexes) and exit_codes[2] == 0)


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
