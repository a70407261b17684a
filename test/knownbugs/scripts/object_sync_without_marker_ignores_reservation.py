"""Without --marker, `sync` adds a second run to a reserved NAME. --control passes --marker."""
import pathlib, sys

import harness

with harness.Cluster(27100, "--chains", "1") as cluster:
    for path in ("first/done", "second/reads"):
        pathlib.Path(cluster.root, path).parent.mkdir()
        pathlib.Path(cluster.root, path).write_bytes(b"ACGT")
    cluster.environment["CHAINSTORE_STATE_DIR"] = cluster.root + "/state"
    assert cluster.run_command("sync", cluster.root + "/first", "lab/run", "--marker", "done", "--settle", "0s").returncode == 0
    flags = ["--marker", "done"] if "--control" in sys.argv else []
    result = cluster.run_command("sync", cluster.root + "/second", "lab/run", "--settle", "0s", *flags)
    print(f"expected exit=5, got {harness.describe_result(result)}")
    assert result.returncode in (0, 5)
    sys.exit(int(result.returncode == 0))
