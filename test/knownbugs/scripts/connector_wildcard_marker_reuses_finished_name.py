"""With a wildcard --marker, `sync` adds a second run to the NAME of a finished run, stores its marker, and exits with 0.

--control uses a marker without a wildcard, for which the same steps fail with exit code 5 and store nothing.
Exits with 1 while the bug exists, 0 once it is fixed, and 2 if the setup failed.
"""
import os, subprocess, sys, time, traceback
from pathlib import Path

from harness import BINARY, Cluster

BASE_PORT = int(os.environ.get("BASE_PORT", 22000))
IS_CONTROL = "--control" in sys.argv


def run_scenario(cluster: Cluster) -> int:
    pattern = "final_summary.txt" if IS_CONTROL else "final_summary_*.txt"
    exit_codes = []
    for run_id in ("A", "B"):
        directory = Path("run-" + run_id)
        directory.mkdir()
        (directory / f"reads_{run_id}.pod5").write_bytes(os.urandom(100_000))
        service = subprocess.Popen([BINARY, "sync", directory, "lab1/run", "--watch", "--marker", pattern, "--settle", "1s"], env=cluster.environment)
        try:
            time.sleep(3)
            (directory / pattern.replace("*", run_id)).write_text(run_id)
            exit_codes.append(service.wait(60))
        finally:
            service.kill()
    assert exit_codes[0] == 0
    names = [entry["name"] for entry in cluster.run_json("ls", "-r", "lab1/run/", "--json")]
    print(f"expected: exit=5 and 2 objects\ngot:      exit={exit_codes[1]} names={names}")
    return int(len(names) != 2)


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
