"""`sync` merges two runs whose markers have equal paths, bytes and modification times. --control makes the times differ."""
import os, pathlib, sys

import harness

with harness.Cluster(27000, "--chains", "1") as cluster:

    def sync_run(run_name, marker_time):
        run = pathlib.Path(cluster.root, run_name)
        run.mkdir()
        (run / f"{run_name}.raw").write_bytes(b"ACGT")
        (run / "done").touch()
        os.utime(run / "done", (marker_time, marker_time))
        return cluster.run_command("sync", run, "lab/run", "--marker", "done", "--settle", "0s", "--state-dir", f"{run_name}-state")

    assert sync_run("first", 1_700_000_000).returncode == 0
    result = sync_run("second", 1_700_000_001 if "--control" in sys.argv else 1_700_000_000)
    names = [entry["name"] for entry in cluster.run_json("ls", "-r", "lab/run/", "--json")]
    print(f"expected exit=5, got exit={result.returncode} names={names}")
    assert result.returncode in (0, 5)
    sys.exit(int("lab/run/second.raw" in names))
