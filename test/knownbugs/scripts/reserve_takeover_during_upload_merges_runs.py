"""A `sync --marker` that is uploading while another run takes over its NAME still names its files. --control starts it after the takeover."""
import os, pathlib, subprocess, sys

import harness

with harness.Cluster(27100, "--chains", "1") as cluster:
    root = pathlib.Path(cluster.root)
    flags = ["lab/run", "--marker", "done", "--settle", "0s", "--assume-closed", "--state-dir", "state"]

    def write_run(file_name):
        (root / "run").mkdir()
        (root / "run" / file_name).write_bytes(os.urandom(4 << 20))
        (root / "run/done").write_bytes(b"")

    def start_sync(directory):
        return subprocess.Popen([harness.BINARY, "sync", directory, *flags, "--bwlimit", "512K"], env=cluster.environment, cwd=root)

    def wait_for_attempts(attempt_count):
        """The reservation has one blob for the marker's path, and two per attempt."""
        harness.wait_until(lambda: cluster.run_command("cat", "--json", "lab/run/.sync-marker").stdout.count(b"\n") > 2 * attempt_count)

    write_run("first.bam")
    process = start_sync("run")
    wait_for_attempts(1)
    process.kill()
    process.wait()
    (root / "run").rename(root / "moved")
    write_run("second.bam")
    if "--control" not in sys.argv:
        process = start_sync("moved")
        wait_for_attempts(2)
    assert cluster.run_command("sync", "run", *flags).returncode == 0
    if "--control" in sys.argv:
        process = start_sync("moved")
    exit_code = process.wait()
    is_merged = cluster.run_command("get", "lab/run/first.bam", "-").returncode == 0
    print(f"expected exit=5 and no first.bam, got exit={exit_code} is_merged={is_merged}")
    sys.exit(int(is_merged))
