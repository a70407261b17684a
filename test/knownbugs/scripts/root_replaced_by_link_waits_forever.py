"""`sync --watch --marker` keeps waiting, instead of exiting with 2, if its directory is replaced by a link.

The run is moved and a link to it is left at its old path. Then the instrument writes the marker through that path.
--control does not move the run. --parent replaces the parent directory instead. Exits with 1 while the bug exists.
"""
import os, pathlib, subprocess, sys

import harness

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 20))

with harness.Cluster(int(os.environ.get("BASE_PORT", 22100)), "--chains", "1") as cluster:
    cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
    directory = pathlib.Path(cluster.root, "data", "run")
    directory.mkdir(parents=True)
    (directory / "reads").write_bytes(os.urandom(1 << 20))
    log_path = pathlib.Path(cluster.root, "sync.log")
    process = subprocess.Popen([cluster.binary, "sync", directory, "lab/run", "--watch", "--marker", "CopyComplete.txt", "--settle", "1s"],
                               env=cluster.environment, stdout=log_path.open("wb"), stderr=subprocess.STDOUT)
    try:
        harness.wait_until(lambda: "staged" in log_path.read_text())
        if "--control" not in sys.argv:
            replaced = directory.parent if "--parent" in sys.argv else directory
            replaced.symlink_to(replaced.rename(cluster.root + "/moved"))
        (directory / "CopyComplete.txt").write_bytes(b"")
        try:
            exit_code = process.wait(TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            exit_code = None
    finally:
        process.kill()
        process.wait()
    print(log_path.read_text(), f"exit_code={exit_code} listing={cluster.run_command('ls', 'lab/run/').stdout!r}", sep="")
    sys.exit(int(exit_code is None))
