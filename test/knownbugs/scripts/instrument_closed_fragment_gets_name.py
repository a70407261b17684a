"""Without --marker, `sync` names a half-written file that stays closed for the settle time. --control adds a marker."""
import pathlib, sys

import harness

with harness.Cluster(14200, "--chains", "1") as cluster:
    run = pathlib.Path(cluster.root, "run")
    run.mkdir()
    command = ["sync", run, "lab/run", "--settle", "1s", "--state-dir", "state", *(["--marker", "done"] if "--control" in sys.argv else [])]
    (run / "reads").write_bytes(b"AC")
    assert cluster.run_command(*command).returncode in (0, 4)
    with (run / "reads").open("ab") as file:
        file.write(b"GT")
    (run / "done").touch()
    assert cluster.run_command(*command).returncode == 0
    result = cluster.run_command("get", "lab/run/reads", "-")
    print(f"expected b'ACGT', got {harness.describe_result(result)}")
    assert result.returncode == 0
    sys.exit(int(result.stdout != b"ACGT"))
