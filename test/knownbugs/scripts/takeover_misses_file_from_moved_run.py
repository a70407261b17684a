"""`sync --marker` takes over a NAME that holds a file which the first run stored from another path.

Run 1 reserves NAME and is interrupted before it names a file. It is moved, gets a report, is resumed, and is
interrupted once the report has its name. Run 2 then gets the first path. No two commands overlap.
--control creates the report before the first attempt. Exits with 1 while the bug exists.
"""
import os, pathlib, subprocess, sys

import harness

with harness.Cluster(27100, "--chains", "1") as cluster:
    cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
    flags = ["lab/run", "--marker", "CopyComplete.txt", "--settle", "0s"]

    def create_run(sample: str, size_bytes: int) -> pathlib.Path:
        directory = pathlib.Path(cluster.root, "output")
        directory.mkdir()
        (directory / f"{sample}-data").write_bytes(os.urandom(size_bytes))
        (directory / "CopyComplete.txt").write_text(sample)
        return directory

    def interrupt_sync(directory: pathlib.Path, predicate) -> None:
        process = subprocess.Popen([harness.BINARY, "sync", directory, *flags, "--bwlimit", "1M"], env=cluster.environment)
        try:
            harness.wait_until(predicate)
        finally:
            process.terminate()
            process.wait()

    first = create_run("first", 20 << 20)
    if "--control" in sys.argv:
        (first / "first-report").write_bytes(os.urandom(20 << 20))
    interrupt_sync(first, lambda: cluster.run_command("cat", "--json", "lab/run/.sync-marker").stdout.count(b"\n") >= 2)
    first = first.rename(cluster.root + "/previous")
    (first / "first-report").write_text("report")
    interrupt_sync(first, lambda: b"/first-report" in cluster.run_command("ls", "lab/run/").stdout)
    result = cluster.run_command("sync", create_run("second", 100), *flags)
    listing = cluster.run_command("ls", "lab/run/").stdout
    print("run 2:", harness.describe_result(result), listing.decode(), sep="\n")
    sys.exit(int(b"/first-" in listing and b"/second-" in listing))
